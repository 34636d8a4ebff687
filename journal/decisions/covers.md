# Covers

## The problem

A page with a limit asked a majority of every segment of its range. On fifteen real nodes, the newest 50 entries of a listing
took 5 ms of CPU at 24 segments and 260 ms at 1,000, and any unavailable segment of the past blocked them. A site's list of
recent changes grows all day, so the ring would have become slower for as long as it ran. Later pages needed only their own
segments, but they too waited for the views of the whole range and walked through all of them in every round.

## The options

A first page fixes the instant of the later ones, so it has to be ordered against every write in its range.

| option | why not |
|---|---|
| Trust the clocks, and take the reader's as the snapshot | A write to the past with a fast clock would be missed. No answer of torc's rests on a clock. |
| Check the rest of the range only when a later page gets there | After a write, that page could only be refused. |
| Let clients ask for a weaker first page | Plain etcd clients would not ask. |
| Keep a listing's past in few, huge segments | Repairs and balance need small ones. |
| Keep the covers as replicated state beside the intents | Opening would take one round for each segment and no change of view. But every kind of catch-up would have to carry that state, and coordinators would learn of it only by being refused. |
| **Keep the covers in the views** | This was chosen. Inheritance, sealing and stale caches are solved problems there. |

[The protocol](../../docs/design/reads.md#covers) has the rules. Three decisions kept it small.

- An intention lock is an ordinary lock to whatever chooses a snapshot. So the three ways to a snapshot did not change, and
  when the sequencer replaced the frontiers, the covers needed no new rule.
- Any node may propose a view, so one node drives the opening of all segments. Nothing had to be added to the stewards' duties
  but a look at whether the root still lists the cover.
- The opening waits for *all* pending writers, and not only for those without the lock. Intents then need not record
  which roots they have locked.

## What it costs now

`scripts/scale pages 15 1000 4` ran fifteen real nodes, built with the dev profile, with a listing of 1,118 segments. It compared
pages of 50 rows from the whole listing with pages from its first 60 rows. The machine was busy with other work, so the latencies are
mostly waits for a core, which makes them look more alike than they are. They were taken side by side, in two rounds. The CPU is that of
all nodes less the idle ring's, in three rounds.

| page | p50, one segment | p50, all segments | CPU, one segment | CPU, all segments |
|---|--:|--:|--:|--:|
| newest | 8.8 and 9.8 ms | 8.9 and 5.0 ms | 612, 684 and 809 µs | 797, 675 and 753 µs |
| first | 8.5 and 5.9 ms | 8.7 and 6.1 ms | 1,689, 661 and 755 µs | 1,224, 911 and 990 µs |

On a machine of its own, with an earlier build and one reader, the medians of two rounds were 0.83 and 0.92 ms against 1.07 and
0.77 ms for the newest page, and 0.94 and 2.42 ms against 1.47 and 2.36 ms for the first. Those were not taken side by side. The first page has
the higher ratio, since it asks two segments where the newest asks one.

[A later trial](three-sites.md#a-listing-of-1100-segments) ran on a quiet machine.

Three members of a segment in the middle were then killed, and both pages were served without a refusal. In the run on a machine of its
own, they were not: the three took the majorities of 176 ranges with them, one of them near the first rows, and the newest page was slow and
once refused while the ring began its repairs.

The simulator's `old-ring` day, which had never finished, took eleven minutes of CPU. With recent changes in 1,232 segments, its newest page had a
p99 of 104, 129 and 133 ms at the three sites. The day had 99.89% on time, and 218 of its 227 misses were requests whose own node did not answer.
It moved 825 seats in its ten seconds. In a smaller run of that day, every such move was for balance, and none for a merge under the cover.

## Scans that no cover can help

The simulator had fifteen nodes at three sites, 283 segments, and 200 single writes a second all over them, which take 52 ms
at the median when nobody scans. Counts of the whole range had a deadline of 3 s.

| | counts a second | counts answered | writes, p50 | writes, p99 |
|---|--:|--:|--:|--:|
| Before | 1 | 2 of 10 | 155 ms | 761 ms |
| Before | 10 | 29 of 100 | 138 ms | 573 ms |
| After, with segments splitting all the time | 2 | 12 of 12 | 73 ms | 240 ms |
| After | 10 | 46 of 60 | 143 ms | 1,116 ms |

Before, not one fence ever stood, and the counts that were answered had found a quiet moment. A node allowed 256 fences in all, which
two wide attempts exceeded. An attempt that was declined somewhere kept its other fences until they ran out. A replica whose fence has
run out sets none for a while, so it declined the next attempt, and so on for ever. The limit is now for each segment, and a declined
attempt lets go at once.

There is still no bound on the share of the time for which one segment is fenced by readers whose ranges end in different segments.
Such a bound would have each replica decline by its own budget, and a wide attempt fails if any segment declines. Writers cannot
starve even so, since a prepare waits only for the fences that it found.

## What failed, and wrong guesses

- **A page that needs only its own segments still waited for others.** A round asks some segments ahead, and waited for all of
  them. The test of a broken past found that, when the first page came to cross a border.
- **A coordinator with stale views never found the cover.** It began a wide round, and waited in it for the dead segment, although
  the first replies had brought the views that made that unnecessary.
- **A merge could bring a closed cover back.** The merged view would have listed it and held its root, which is how a cover looks
  that is being opened. This was found on paper.
- **We expected the wide round to be dear for its messages.** Much of its time went on polling all 1,000 calls at each of
  3,000 replies. Maintenance did the like, and considered a new job for every segment of the node at each reply.
- **The root cannot be placed by counting writes.** A purge writes at the old end, and a listing may be idle when it is first read.
  The ages of the keys at its borders show which way it grows in both cases.
- **A purge left its segments for ever.** Tiny segments were merged only on nodes that had hardly any others. Of 25 emptied
  segments, all were still in the first page's way after ten minutes. Under a cover, two are left after four.
- **Marking a floor of zero is not nothing.** It cost one more write at a node's start, which was enough to change the course of
  unrelated simulations.
