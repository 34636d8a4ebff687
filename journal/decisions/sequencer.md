# One sequencer for the writers of hot ranges

[Stamps from named replicas](named-replicas.md) made the newest page of a busy listing possible without stopping its writers.
[The harder days](harder-days.md) then showed three things that they could not do. A read of an article waited out every
commit that was editing it. Pages stalled for a second when a tail split. And on the bots' day most pages were late, and many
were never served. This entry says why, and what [replaced them](../../docs/design/commits.md#the-sequencer). The last commit with the chain is
`b6674dd`, and `3fae113` is the first without it.

## Where the time went

The days' traces name the stage in which a request waited. The reasons for the splits and the bots were then read from the code, and are
borne out by the stalls having gone with them.

| what was seen | why |
|---|---|
| A ninth of the far site's reads were late on the day of breaking news. | A lock stands for 80 ms if the editor is at the far site, and the reader has only 50 ms to spare. Three quarters of the late reads then paid another round as well, since the nearest replica had sent its value before the write and a farther one had answered after it. |
| Pages stalled when the tail split or a seat of it moved. | The stamper was a *view*, so every change of view made a new one. Each coordinator named the old view once more before it knew better, and readers met two stampers until the last had done so. |
| The bots' day collapsed. | A bot writes only in a category, and took its stamp there. An edit writes in the same category, and took its stamp from recent changes. So every reader of the category met two stampers and fenced, and the fences held up the edits that every other page was waiting for. |
| Pages stalled when traffic first came to a range. | A coordinator takes stamps only once it has heard that the segment is hot, so its first write there has none. |
| A lone reader of a popular page waited 8 ms. | The replica always waited for company before it read. |

## The options

**For a read of one key, ask the managers.** If a majority of them has not accepted the commit, the old value seems to be right
still. The model in `testing/models/src/sequencer` refutes this (`--flaw managers-vouch`). A stamped writer takes effect before it
is accepted, since a snapshot may already be cut above its stamp. With stamps from a majority, no one round shows that this has not
happened. It would also have cost the far site a second trip of 40 ms, and sent a quarter of all reads to the replicas of the tail.

**A sequencer that each view names.** A prototype had shown that one process makes pages faster. But it would still have changed with
every view, the bots would still have had another than the edits, and its failover would have been a change of view.

**A sequencer that belongs to no view.** Nothing in the argument needs it to be a replica. It only has to be one process with one
clock, which intents can name. The whole ring can then use the same one, a split does not concern it, and replacing it needs no
agreement. It also answers the first question: one process knows whether a writer has taken effect, so a replica can ask it once for
all its readers. This was built.

## In the simulator

These are runs of `torc-sim days --nodes 36 --seconds 10 --warm-up 8 --churn 0`, with seed 0, at `b6674dd` and at `cf85442`. The bots' day
had 24 nodes for 8 s. The splits are `old-ring --old-segments 2` for 20 s. Covers and faster news of a death came in between the two commits, so the
rows for splits and faults do not show the sequencer alone.

| | chain | sequencer |
|---|--:|--:|
| calm: on time | 99.93% | 100.00% |
| calm: the newest page at sites a, b and c, p50 in ms | 49, 66, 93 | 43, 43, 83 |
| calm: an edit at sites a, b and c, p50 in ms | **67, 67, 126** | 66, 86, 146 |
| breaking news: reads on time at sites a, b and c | 98.93, 98.15, 88.75% | 99.99, 99.99, 99.99% |
| splits: the newest page at sites a, b and c, p99 in ms | 236, 276, 370 | 51, 51, 94 |
| bots: all operations on time | 79.7% | 99.97% |
| bots: pages on time at sites a, b and c | 39, 39, 30% | 100, 100, 99.6% |
| the first second of traffic on a cold ring | 98.65% | 99.27% |
| a replica of the tail is paused, or loses power: the worst second | 98.78, 98.67% | 99.71, 99.71% |
| the sequencer is paused, or loses power: the worst second | | 99.72, 99.69% |

An edit is 20 ms slower at two sites, because the managers answer only the sequencer, which then tells the coordinator. They could
answer both, but the replicas of the tail would then send five packets for every edit where the sequencer sends one.

Two days were also run on 100 nodes, at `7291ed3`.

- **Breaking news** for 30 s, with one machine lost for good, had 99.91, 99.97 and 99.98% of its reads on time at the three sites. Most misses at
  the first site were sent to the lost machine.
- **The bots' day** for 8 s had 99.72% of all operations on time, and 99.36, 99.27 and 98.13% of its pages. That misses the target. Half of
  the late pages came from one burst of fences in the first second. Most of the others were at the far site, which has time for only
  four trips, while 29 seats moved every second. Only about half of the bots' own transactions were on time.

## On real processes

These runs had 54 nodes on 27 machines of four cores, at three sites 20, 40 and 60 ms apart, with 30,000 articles. They used
the dev profile, and `--segment-kib 2048`, so that the tail kept splitting. The load was 11,500 operations a second, which is those
nodes' share of peak. Each figure is one run of 15 to 28 s. The chain's load had not finished when some of its clients began, so only those of
one or two sites ran, and it had a third or two thirds of the sequencer's traffic.

| at sites a, b and c | chain, `b6674dd` | sequencer, `7291ed3` |
|---|--:|--:|
| the ordinary mix: the newest page, p99 in ms | -, -, 219 | 100, 130, 145 |
| the ordinary mix: an edit, p50 in ms | -, -, 142 | 94, 109, 165 |
| 5,000 writes and 2,000 newest pages a second at the tail: those pages on time | -, 95.3, 89.2% | 99.99, 99.94, 99.94% |
| the same: their p50 in ms | -, 79, 125 | 108, 109, 142 |
| the same: their p99 in ms | -, 417, 396 | 146, 159, 175 |
| `--hot-reads 0.25 --hot-edits 0.02`: reads on time | -, -, 94.4% | 95.5, 93.8, 99.92% |
| the same on a second ring | | 99.98, 99.998, 99.94% |

With 5,000 stamps a second, the sequencer's process used a third of a core. The busiest other nodes used nearly 60%.

The first ring missed the target for a much-edited article by far, and the second met it, with the same binary. The first had a p99 of 109 and
125 ms at the two near sites, which is what a read takes if it needs a replica at the far site and that has to ask the sequencer. Readers go
there when a near member has judged itself slow, and on the second ring five nodes did so for a while although nothing had been done to them. The
first ring's logs were not kept. In the simulator, calling a fifth of the nodes slow gave the same picture, with 96.7 to 97.1% at site b on three seeds. A
read of a hot key now asks all the members if one of them is slow, which brought those runs to 99.92% or more at every site. That change has not
been tried on real machines.

The sequencer was also paused for six seconds, and its successor was then killed. Leaving out what was sent to those two nodes, the seconds of the two faults had
98.4% and 98.8% on time, and all others between 99.4 and 100%. So on real machines its failure **still misses** the 99% that every second should have.

## What it took besides

The sequencer alone brought the bots' day from 80% to 99.2%. The rest came from these, which [the table of paths](paths.md) measures
one by one.

- A snapshot whose view has changed asks the later view at the same timestamp, and does not go back to the sequencer.
- A member that has just caught up has to assume that everything was written. The reader asks another in its place.
- Every answer to a read says whether the segment is hot, so a purge or an edit that reads first is stamped the first time.
- A replica sends its value unasked if that is younger than the read.
- A replica begins a shared read at once, unless it has just begun another.

When the sequencer died, the worst second was first between 99.16 and 99.50% in six runs. Pages waited for the transactions that
named the dead node, which their coordinators recovered only once they were overdue. Now everybody does that as soon as they hear of the
successor, and the same runs had 99.33 to 99.75%.

## Wrong guesses

- We expected to fix the read of one key first, and the sequencer afterwards. The first needs the second.
- A node was at first taken to be central if its round trips added up to little. A node that has timed only two sites then beats
  all others. So did one that had just restarted, which showed an old mistake in the failure detector: the reply to a probe of an
  earlier run counted as a round trip of no time at all.

## Still open

[Later trials](three-sites.md) have newer figures for the second and third of these.

- All stamps pass through one node, even those of listings that have nothing to do with each other. It has been driven as far as
  the figures above, and its limit has not been found.
- The first traffic to a range still makes its pages late for about 0.4 s. A fresh ring of 36 real nodes that was given 5,000 edits and
  2,000 newest pages a second all at once had a third of them on time for 45 s, and kept up when the same load came over 50 s. That has not been traced.
- The bots' day on 100 nodes, and the second in which the sequencer fails on real machines, miss their targets as described above. The bots' day has
  not been run on real processes, since `torc bench` has no such traffic.
- While a seat of a much-read key moves, a reader may need the most distant replica. With a writer there, that takes 100 ms. In three
  other seeds of breaking news on 36 nodes, in which about three seats moved every second, the worst site had 99.87, 99.91 and 99.93%.
