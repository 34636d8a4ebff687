# Which paths are missed

Reads and commits had gathered many special paths. Each had come with a measurement, but none had been measured again after later
ones arrived. So a temporary build of `c1587b6` switched them off one at a time, and played four of the harder days without each.

The runs were `torc-sim days --nodes 24 --seconds 8 --warm-up 6 --churn 0`, with seed 0. A day has about 40,000 operations, so its target
allows 40 misses. Any change sends a run along another schedule, and differences below about 30 are noise. The messages and the
bytes of values are those of all four days, as multiples of the first row.

| switched off | misses: bots | breaking news | the tail loses power | the tail loses packets | messages | bytes | verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| nothing | 8 | 17 | 10 | 28 | 1.00 | 1.00 |  |
| stamps and cuts | 8,609 | 7,468 | 2,552 | 2,055 | 1.45 | 1.02 | Kept. |
| passing a writer on the sequencer's word | 67 | 1,151 | 94 | 18 | 0.98 | 0.99 | Kept. |
| the short path for one key, which is also the one that passes writers | 39 | 1,712 | 30 | 22 | 1.00 | 1.04 | Kept. |
| sending a value that is younger than the read | 12 | 87 | 10 | 14 | 1.00 | 0.99 | Kept. |
| going to the sequencer on the first reply | 116 | 20 | 27 | 21 | 1.00 | 1.01 | Kept. |
| keeping a snapshot's timestamp when a view changes | 98 | 15 | 9 | 10 | 1.00 | 1.01 | Kept. |
| asking another member in the place of a newcomer | 54 | 25 | 15 | 22 | 1.01 | 1.02 | Kept. |
| replies without values, and with them the refetch | 8 | 28 | 14 | 13 | 1.01 | 1.33 | Kept for its bytes. |
| locking without reading first | 30 | 6 | 29 | 3 | 1.12 | 1.02 | Kept. The p99 of an edit rose by 60 to 100 ms. |
| preparing again in a later view | 19 | 29 | 12 | 11 | 1.04 | 1.04 | Kept for its messages, and for wide transactions. |
| shared pages | 12 | 18 | 7 | 25 | 1.01 | 0.95 | Kept. This ring has 120 newest pages a second and [peak](peak.md) has 2,000, and the simulator has no CPU. |
| beginning a shared page with its cut | 24 | 35 | 11 | 18 | 1.01 | 0.99 | Kept. It is one flag, and saves the tail a round. |
| sharing a read among the requests of one turn | 8 | 6 | 10 | 28 | 1.00 | 0.99 | Kept. A simulated turn takes no time, so it hardly ever happens here. |
| waiting for a junior's locks | 11 | 24 | 10 | 28 | 0.99 | 1.00 | Kept. No day has [a crowd at one key](contention.md). |
| asking a coordinator whether it is done | 7 | 13 | 12 | 42 | 1.00 | 0.99 | Kept. No day loses an unstamped decision, and a reader would then wait 3 s. |
| probing a silent coordinator | 13 | 9 | 10 | 5 | 1.00 | 0.99 | Kept, for the same reason: the days' writers are all stamped. |
| asking all five members for a shared page | 15 | 1 | 17 | 7 | 0.99 | 0.97 | **Deleted.** |
| reading a parked page again after half a page of commits | 18 | 25 | 11 | 20 | 1.00 | 1.00 | **Deleted.** |

Asking all five members was meant for faults, so it got six more runs on three seeds, in which a replica of the tail was paused or lost
packets. They had 100 misses with it and 86 without.

Some paths were not switched off, because an answer or a promise depends on them: quiet and fenced snapshots and the sharing of fences, the
round that settles a doubt about a tombstone, asking the time, holds, the relayed commit and recovery. Skipping runs of tombstones saves only
CPU, which the simulator does not have. [Its own entry](tombstones.md) has the figures.

## The count

| gone | new |
|---|---|
| the chain | the sequencer, and its succession |
| stamping in two rounds | passing a writer |
| the takeover ballot | direct votes |
| seconding | keeping a snapshot's timestamp when a view changes |
| the frontier and its write-back | asking another member in the place of a newcomer |
| the probing round of a shared page | sending a value that is younger than the read |
| the contest of segments to be the stamper | asking all members for a hot key, if one is slow |
| asking all five members for a shared page | |
| reading a parked page again | |

[Covers](../../docs/design/overview.md) came at the same time, and are not in either table.
