# 396 nodes behind donors' links

## The question

The simulator says that 396 nodes with links of 100 Mbit/s have 96.2% of peak on time, with half of the newest pages late. Is that so on real processes, and which nodes and messages cause the misses?
What happens at twice peak, when a site is lost, and through gateways? Is today's code better or worse than `1fdf7a96` on the same machines?

One machine cannot say: 400 nodes on 32 cores had 3% on time at under a third of peak. Nor can a smaller ring, because its messages share packets, and the tail's load grows with the number of callers.
Three nodes to a machine is the most that the machines' networks have carried.

## The answer

**97.9% of peak was on time, where `1fdf7a96` had 66.2%. The links are no longer the limit. Uneven machines and changes of the sequencer are.** No row meets its target.
None of 78.6 million operations had a wrong answer, and all nine audits were clean. `torc verify` found no difference, though it left out replicas on four nodes.
A second one, with 160 segments at once and a third of the usual patience, found none either, but could not compare 15 ranges.

This is one run of `26564efb`, built with thin link-time optimisation and a patch that counted bytes by kind in one packet of 31. [The manual](../../docs/performance.md#on-400-nodes) has the method.
The rows follow one another in unbroken traffic, with BBR, and a node was killed every 90 s. The rows of a lost site count only the other two.

| | seconds | on time | worst 10 s | read | page | newest page | edit | at a, b, c |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| peak begins at once, 30 s after the load | 0–60 | 94.71% | 88.3% | 95.2% | 97.1% | 81.1% | 90.5% | 96.8, 97.0, 90.4% |
| **peak** | 60–210 | **97.94%** | 96.8% | 98.1% | 98.9% | 90.2% | 98.0% | 98.5, 98.4, 96.9% |
| packets of 1,500 bytes | 210–250 | 88.52% | 79.8% | 91.9% | 88.9% | 36.8% | 60.7% | 90.4, 87.4, 87.8% |
| through gateways | 260–320 | 94.65% | 94.3% | 94.9% | 97.9% | 85.5% | 91.2% | 94.3, 94.8, 94.9% |
| without caps | 325–380 | 92.32% | 88.6% | 96.0% | 92.9% | 44.9% | 58.2% | 93.6, 90.0, 93.4% |
| site a cut off | 406–521 | 93.10% | 84.9% | 93.3% | 96.9% | 76.9% | 91.7% | 93.1, 93.1% |
| it returns | 521–590 | 90.05% | 72.2% | 92.4% | 94.4% | 29.5% | 75.8% | 91.1, 91.1, 87.9% |
| cut off, through gateways | 616–671 | 83.45% | 75.9% | 83.8% | 93.0% | 65.5% | 74.7% | 78.9, 88.0% |
| it returns | 671–720 | 85.70% | 61.9% | 88.2% | 91.5% | 47.5% | 58.2% | 86.1, 84.4, 86.7% |
| twice peak, through gateways | 720–755 | 72.16% | 67.1% | 74.7% | 87.3% | 36.7% | 32.4% | 68.3, 76.1, 72.1% |
| twice peak | 790–830 | 61.41% | 57.0% | 63.7% | 80.9% | 15.0% | 24.4% | 64.1, 58.9, 61.2% |
| `1fdf7a96` on a new ring, at peak | 60–180 | 66.22% | 28.0% | 72.0% | 74.2% | 0% | 0.1% | 69.3, 62.1, 67.2% |
| and then without caps | 190–250 | 90.23% | 87.9% | 95.0% | 95.6% | 24.6% | 41.3% | 91.0, 88.9, 90.8% |

The third and fifth rows say little about packets or caps, since the storms described below filled two thirds of them. Each machine had a gateway with 580 operations a second, and three more had a machine each and 2,900.

**The machines were uneven.** The median one used 2.5 of its six cores, of which torc took 0.85 and the tunnels between machines most of the rest. Its host withheld another 0.3, and over 2 from the worst.
A ping within a site took 4 ms at the median and 32 at the 99th percentile, and 14 and 79 at twice peak. So those two rows largely measure the tunnels. Whether steady machines would reach 99.9% is not known.

| at peak | cores | Mbit/s received | sent | most of it, in Mbit/s |
|---|--:|--:|--:|---|
| the median node | 0.28 | 15 | 25 | each way: `Readout` 3.8, `Newest` 3.1, `Prepare` 1.2 |
| the tail's replicas | 0.61 to 0.76 | 43 to 45 | 26 to 30 | received: `UnstampedVotes` 9, `Prepare` 7.5, `TxnFinished` 3.5, `Decide` 2.7; sent: `Chunk` 2 to 21 |
| the sequencer | 0.3 to 0.55 | 26 | 39 | `Stamp` and `AcceptStamps` |
| the busiest relays of shared pages | 0.26 to 0.35 | 14 to 23 | 25 to 35 | `SharedPage` only 2 |
| the busiest replicas of other pages | 0.24 | 14 | 41 | sent: `Readout` 22 |
| `1fdf7a96`: the median node, and the busiest | 0.21, 0.70 | 28, 100 | 35, 100 | |

That is 1,320 µs an operation, against 1,050 for `1fdf7a96` without caps, which refused half of the edits. Two replicas of the tail spent 23% in the kernel, 7% moving memory, 6% allocating it and 4% in `Locks::take`. The rest of their profiles was flat.

## What there is to mend

The shares overlap, since the first is by machine, the second by time and the next two by cause.

1. **Requests that are sent to a starved machine: 53% of peak's misses.** Machines that lost a core or more got 13% of the operations, and had 91.5% on time. With site a lost they had 74%, or 42% through their gateways.
   Those that lost under 0.3 had 99.5, 99.2 and 99.0% by site outside storms, and 97 to 98% with a lost. A slow node keeps its clients for two minutes. The commonest cause of all, with 46%, was `read/round_trip`.
2. **Storms after a change of the sequencer: 10% of peak's misses, and 61% from second 60 to 400.** It changed in 35 of the run's 170 spans of 5 s, twice at peak, and at each switch to or from gateways. All 62 logged appointments were for silence,
   though no sequencer was killed. Up to four rivals came within 60 ms, and a successor was often replaced within a second. Then, for 5 to 20 s, up to 830 fences a second were dropped, 36,000 prepares deferred, 4,000 transactions aborted
   and 13,000 lookups begun. As few as 4% of the edits were on time. The likely loop is that readers who meet two kinds of writers fence, and that fenced writers time out.
3. **Reads that wait for an overloaded member: 14%, and 46% at twice peak.** Of those that were logged at peak, 92% had not hedged. By the code, one overloaded member makes `Context::is_overloaded` true for its view. That ends every precaution, though the member is still asked.
4. **The newest page: 11%**, as `shared_page/peer_working`. For a minute after the site's return only 11 to 42% were on time, long after edits had recovered. That was not traced. Reads behind a writer were another 7%.
5. **Busy gateways.** The three had 86% on time, and about 500 requests a second were refused for a full window. By the code, a gateway learns its usual load only while no member is overloaded.
6. **A replica of the tail kept its seat** for over 300 s in which it mostly called itself slow.

## Wrong guesses

- The simulator had the tail's replicas receive 66 to 80 Mbit/s, and other pages' replicas send 69 to 75. Both were far less. Here the tail got 4,000 packets a second, bundled by its neighbours, and there 17,000.
- It had half of the newest pages late, and here a tenth were. Its totals were near these, but for other reasons: here four fifths of the misses were reads.
- Six cores in place of four were meant to keep the machines out of the result. They were half idle, and late all the same.
