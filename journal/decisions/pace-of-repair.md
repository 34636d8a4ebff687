# The pace of repair

## The problem

After thin voters, a recorder of client traffic found that two repairs which had once taken 4 and 6 s took 67 and 144 s, on a ring with
`--segment-kib 32 --copy-mib-per-second 1`. Three of 100,032 seeds failed too, and two of those were about copies that never ended. The
model of durability knew of none of this, so its figures could not be trusted.

We suspected the pacing of offers and the pace that copies keep for the sake of clients. The first was one of several causes. The second was
innocent, since it never goes below 8 MiB/s.

## The three seeds

| seed | what happened | the mend |
|---|---|---|
| 28649 | A node that had just left its place on the ring got announcements for that place, and passed them back to the sender, for up to 24 hops. The network doubled a fifth of the packets, and a relay made two packets of each hop, so they multiplied. | An announcement says where its sender is, and ends at a node that is no nearer to the seat. It needs no count of hops. |
| 51118 | A node was copying a segment slowly for balance, and so declined the steward's offer of another seat in it, for more than two minutes. | A more urgent offer takes the copy over, since every seat needs the same data. |
| 59621 | A group with three survivors needed a copy of half a minute. Each wrong suspicion of the candidate or of a survivor sent the offer to another node, and the copy began again. | See below. |

**A wrong guess.** The first seed looked like a fault of the relays, since the trace showed only their packets. They merely carried it.

**The third seed was no curiosity.** It has a detector that is wrong on a fifth of its probes. But a steward probes its candidate at every tick, so
the ordinary 0.5% is enough to hit a copy that takes a minute. These are 24 simulated deaths on 15 nodes, with a minute's wait for a reboot and a minute's copy:

| | copies that began again | bytes copied, over the segment's size | mean time to five full copies | longest |
|---|--:|--:|--:|--:|
| before | 10 | 1.32 | 140 s | 260 s |
| after | at most 1 | 1.04 | 125 s | 126 s |

A steward now remembers an offer for as long as its candidate would go on without a renewal, which is five ticks. The candidate keeps the offer unless
it has been suspected for as long. And a member that is suspected but still sends a voter's heartbeats counts towards the majority that an offer needs.
We also thought of letting a candidate resume a copy that had lapsed. That would have needed a new argument about tombstones, and was not built.

**A later one.** When sources began to charge a move for balance for its searches of the history, 10 of 17,000 seeds failed. The charge went to the account that all copies share,
so at a low bandwidth a source asked for pauses of minutes, and every repair from it got one chunk in five seconds. What is charged beyond the bytes now has an account of its own, which only moves for balance wait for.

## Hundreds of small segments

`scripts/repair-time 7 300 3000 --segment-kib 32` gives most nodes about 700 segments and 15 MiB. It pauses one node for five seconds, and then kills two, one after
the other. It showed four more causes.

1. **The pace of offers fell with the backlog.** A steward made a 24th of its waiting offers at each tick, so the last few waited longest, and a holder
   needed 92 s to get 695 seats back. The steward now keeps the pace with which it began, so any backlog takes at most 12 s, and no tick is busier than the first was before.
   Seatings for a lost site had a second limit of one for each tick, which is gone. So a steward without clients now makes all its offers at once.
2. **A candidate with 32 copies declined the next**, and a node that has declined gets no offer for two seconds. That allowed about 26 segments a second at any
   bandwidth. It now ignores the invitation, which comes again at the next tick. It still declines when it has 16 seconds' worth of bytes to copy.
3. **Every reply passed every job, and the garbage collector of every segment.** One node that had become thin in 500 segments at once stayed at 100% of a core for
   more than five minutes, long after the clients had stopped, and the ring did not become whole. A reply now runs only the job that asked for it. A first
   version, which passed only the segments that have a job, would not have helped, because there nearly all had one.
4. **The collector never reached the last segments.** This came to light only when the others were mended, and wipes had become a task of the collector. It takes its steps in key
   order, and 700 busy segments always had a step to take. A thin member that still had a copy from an earlier stay waited for its wipe, and its seat had no vote for 45 s and
   more. Wipes that a job waits for now go first.

These are the seconds until every segment had five full copies, for victims that held about 700 segments, on a virtual machine of eight cores. "Before" is `22531ea`, and "after" has all four mends.
Victims that held fewer are left out, and so is a run of the old code on a crowded machine, whose deaths took 56 and 129 s. No audit found a lost write.

| | before | after |
|---|---|---|
| a pause of five seconds | 92 | 13, 13 |
| a death | 41, 42, 46, 52, and once not within five minutes | 35, 37, 45, 52 |
| a restart of all nodes at once | 26, 26 | 6, 6 |
| the same, one after another within five seconds, counted from the last | 13, 24 | 0, 0 |

So an ordinary death is repaired no sooner than before. The last two rows explain [a restart that once took 23 s](boot-token.md), very probably by the third cause, since every seat then has a job. With 140
segments both versions took 2 s at most. The shares on time were poor in both: 97.2% before, and 96.6 to 99.0% after, counting the paused node's requests. Seven hundred changes of view at once still overload a node for
seconds.

What remains after a death is the wait for a reboot, which is as long as one node's data takes to send, and then the copy itself. Both take 15 s here. The wait is
[meant](thin-voters.md#how-long-to-wait-before-the-bulk-copy), but it follows the steward's load and not the holder's, so it is too long after the death of a node that held little.

A new steward used to begin that wait anew. The view now says when the holder was evicted, which also made the reconciler's own record of that, and its handing on through splits, unnecessary.

## What a large copy achieves

Five nodes held 994 MiB in seven segments, and served the rate of peak for each node with 0.5% of wrong suspicions. One was killed, and a new one had to copy everything. All
ran on one virtual machine of eight cores, so the round trips were short. Each row is one run, in which 100.00% of the requests to the other nodes were on time.

| | limit | the copy began after | its rate | share of the limit | whole after |
|---|--:|--:|--:|--:|--:|
| before | 12 MiB/s | 61 s | 10.2 MiB/s | 85% | 162 s |
| after | 12 MiB/s | 62 s | 10.6 MiB/s | 88% | 159 s |
| after | 8 MiB/s | 61 s | 7.4 MiB/s | 92% | 201 s |

## The model

The model used to give copies their whole link. It now assumes the worst that clients can do to them: they never get above the gentle pace of 8 MiB/s, and reach 87% of that,
which is a little less than we measured, or of a slower link. That is 58 Mbit/s on a link of 100. The pacing of offers is not in it, since that concerns only a lost site, which the model does not have, and holders that
come home, whose seats vote meanwhile and whose copies exist. All figures are times a year, when every departure is a crash, and ± is two standard errors.

| copies get | months | calls | with no full copy left | half of the copies are back within |
|---|--:|--:|--:|--:|
| all of 100 Mbit/s, as we had assumed | 96 | 0.79 ± 0.03 | 0.034 ± 0.008 | 3 min |
| 87% of it | 96 | 0.78 ± 0.03 | 0.027 ± 0.007 | 180 s |
| 87% of the gentle pace | 192 | 0.83 ± 0.02 | 0.047 ± 0.006 | 209 s |
| the same, without thin voters | 8 | 2,077 ± 37 | | 161 s |

The calls hardly change, because they depend on how soon a seat votes again. Losses of a whole range depend on the copies, and may be half as frequent again as we had thought.
The rates are summed from near misses. In the 192 months, nine calls and three such losses really happened, where the sums expect 13 and 0.8. Three is more than chance easily explains, so the last column may be too low.

```sh
cargo run --release -p torc-durability -- --months 192 --link-mbit 100 --mix 0/0/100
```

## A copy queued at a crowded source

In seed 93000436 a lone survivor fed four learners after a recovery. A puller pauses for 5 s at most, so the source ran up over 30 s of debt. A thin member's fill had begun there, and took one chunk every 5 s long after
three other members had become full and idle. A copy that is asked for a longer pause now goes on from the source that its next invitation names, as it already did when its source had failed. That change alone lets the seed pass.
