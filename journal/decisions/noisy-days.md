# Days on machines that stall

## The problem

Both benches played their days on machines that never stalled, over links without jitter, and so both had 99.99% on time where real machines had far less. A model testing at 5a8072a8 measured 45 virtual machines for 460 s. It then replayed their stalls on 24 processes, which had 98% on time, while an ideal read had 99.98%.

## What was measured, and the fit

One sleeping thread on each machine noted every stall of 5 ms or more, 74,439 in all. A small program sent datagrams between the machines.

| | measured |
|---|---|
| a machine's time in stalls | 0.03% at the best, 0.85% at the median, 24% at the worst, and 3.3% on average |
| a stall's length | 7 ms at the median, 15 at 90%, 36 at 99%, 75 at 99.9%, and at most 200 |
| a round trip beyond its distance | 4 ms at the median, 15 to 18 at 90%, 50 at 99%, and 110 to 120 at 99.9% |

`crates/workload/src/noise.rs` draws from tables of these quantiles, and its tests hold it to within a quarter of them. Stalls came in bursts: a machine with 2% overall had 0.3% in its median 10 s, and 18% in its worst. So each machine's share is drawn anew every 10 s. With fixed shares, a ring could pick a steady machine once and never regret it.

The stalls explain little of the round trips: a random moment lies more than 50 ms before the end of a stall only 0.03% of the time. The rest is modelled as *holds*, in which a machine's link passes nothing while its processes run. That is a guess at the cause, fitted to the effect.

- **A delay drawn for each packet** was rejected unbuilt. TCP keeps the order, so a connection with 1,000 packets a second would always be as late as the worst of them, and a quiet one would not.
- **Pausing the process for the jitter too** is what the first trial did. A node can notice its own pause, and cannot notice its link's, so holds are the harder case for whatever judges a machine's health.
- **Giving each end half of the delay** was my first fit, on the guess that the measured round trips had a donor at either end. The simulator then had 99.98% on time on 45 nodes at 5a8072a8, and showed none of the real fleet's causes. Its floor was also better than the measured one. The present fit gives a donor the whole delay as a steady machine sees it, so a round trip between two donors has it twice. The same 45 nodes now have 97.86%, mostly as `read/round_trip` and `read/peer_overloaded`, which were the real fleet's causes too. The measurement allows either reading, and I chose the one that shows the failure. `--noise 0.5` is about the first fit.

## The floor

An *ideal read* asks five random nodes at once, two at each of two sites and one at the third, and is on time if three reply within 90 ms. The simulator computes one beside each read, from the same stalls and holds. The test bench sends real datagrams, which a thread on each node's machine echoes. That thread also stops and continues the node, so the echo and the node stall together by construction. The floor takes no detour round a broken link, and gives up on a lost datagram, so on those days torc could in principle beat it.

## The test bench's choices

| question | options | chosen, and why |
|---|---|---|
| stalls | SIGSTOP; the freezer cgroup | SIGSTOP through a pidfd. A frozen process of version 1 cannot be killed, so a bench that was killed would leave nodes behind. The price is that a day's own pause has to be declared first, or the end of a stall would wake the node. |
| jitter | only between sites; everywhere | Everywhere but between steady machines, so a site's own packets now pass a delay thread too. |
| one budget for a disk | a FUSE device with one queue; dividing the kernel's two caps | Dividing them every second, by the device's own count: each side gets what the other left, and can claim half. It needs no process in the path of every read. A disk can exceed its budget for a second, and FUSE was not built. |
| the data | 200,000 articles; 100,000 | With 62 revisions each, 200,000 take 25 GB and 165 s to load, and as much disk again to keep. The default is 100,000, and the revisions shrink if more articles are asked for, so that an old command line still fits its disk. |
| nodes | 15; 24; 30 | With 15, no node can have more than three times its share of anything. With 30 the cores were 66% busy in two runs, and the bench said that it had fallen behind. |

## Does it show the harm?

These are single runs of the `ordinary` day of 5a8072a8, on a virtual machine of 32 cores that ran nothing else. The ring had 30 nodes and 6,375 operations a second through gateways, and one node died. A star marks a run in which the bench fell behind.

| scene | seconds | on time | edits | floor | median read | commonest causes |
|---|--:|--:|--:|--:|--:|---|
| the earlier default: 15 nodes, no gateways, no noise, warm | 60 | 99.86% | 99.8% | 99.96% | 30 ms | requests to the dead node |
| real proportions and small caches, no noise* | 60 | 98.6% | 96.9% | 100% | 51 ms | `read/peer_overloaded` |
| with `--noise 0.5`* | 60 | 78.9% | 71.7% | 100% | 67 ms | that, and `read/round_trip` |
| with the measured noise | 150 | 72.4% | 17.9% | 99.82% | 68 ms | that, and `refused/window_full` |
| the same with 200,000 articles* | 60 | 47.9% | 13.1% | 99.72% | 95 ms | the same |
| [399 real machines](whole-site.md), for comparison | 360 | 49% | 3% | | | the same |

The last two rows agree better than the method deserves, but the causes are the same ones. The fullest node had 3.9 to 4.7 times its share of a twelfth of the data, and the busiest disk read 620 to 850 times a second where the mean read 190 to 270. The host withheld up to 8% of the cores in the runs with the lower floors.

Real processes suffer far more from this noise than simulated ones, which had 97.9%. The simulator has no cold rows, no TCP windows and no rests between turns, and [the rests](no-rests-between-sites.md) later proved to cost much.

The new days show their faults too. On 12 simulated nodes for 15 s, with the protocol of 5a8072a8:

| day | on time | failed | floor |
|---|--:|--:|--:|
| calm | 99.93% | 0 | 100% |
| broken-link-ab, broken-link-bc | 89.0%, 90.8% | 5.7%, 6.0% | 99.3%, 99.7% |
| broken-pairs | 99.08% | 0 | 100% |
| weak-donors | 97.9% | 0 | 99.997% |
| loss-everywhere | 95.2% | 0 | 99.91% |

The floor shows that some targets are out of reach under this noise without a detour. With the central site lost, the ideal read had 97.9% in one simulated run of 15 s, since it then mostly needs every reply that is left, over 60 ms.

## Before and after

The same bench played `5a8072a8` and `1ed9bb8f` in turn, on 32 cores that ran nothing else. Both were release builds with thin LTO, and each loaded its own ring from the same seed. The day was the default one with 24 nodes, for 116 s. [A later entry](figures-of-0.2.0.md#figures-that-left-the-manual) has the later commit's operations.

| | 5a8072a8 | 1ed9bb8f |
|---|--:|--:|
| on time | 42.4, 58.6, 61.3% | 99.56, 99.76, 99.71% |
| edits on time | 12.3, 15.9, 12.4% | 99.78, 99.63, 99.60% |
| floor | 99.69, 99.996, 100% | 99.99, 100, 100% |
| operations that failed, of 591,000 | 163,000, 107,000, 100,000 | 0 |
| µs of the nodes' CPU for an answered operation | 1,658, 1,264, 1,002 | 1,796, 1,766, 1,746 |
| the same at the gateways | 315, 277, 247 | 551, 539, 533 |
| the fullest node's share of a twelfth | 4.38 | 1.35 |
| the busiest disk's reads a second | 748, 836, 829 | 584, 558, 569 |
| seats repaired in the 87 s after the death | 6, 2, 3 | 11, 13, 15 |
| takeovers of the sequencer | 0 | 3, 8, 7 |

In the first run of `5a8072a8` the host withheld 13% of the cores, and the bench fell behind. That commit refused most edits, so its CPU is for a cheaper mix. No ring was whole by the end, so the runs were too short to time a repair. In two runs of `1ed9bb8f` the worst 10 s began at second 98, which I take to be the repair, and did not trace. The ring has 100,000 articles, which is half of what a reported figure should have.

## Peak on 25 nodes

`scripts/cost 25 85000` ran for 20 s on the same kind of machine, with no distance between the sites. Each pair was played in turn.

| | on time | µs for an operation | median read, ms | edits on time |
|---|--:|--:|--:|--:|
| 5a8072a8 | 92.2, 97.0, 93.1% | 295, 279, 284 | 33, 28, 35 | 75, 63, 62% |
| 9ce3b091, which narrows windows only for standing queues and asks all five | 43.7, 61.9, 49.5% | 328, 316, 296 | 112, 76, 99 | 68, 81, 66% |
| 5a8072a8 again | 94.7, 92.5% | 281, 284 | 28, 35 | |
| 1ed9bb8f, which also sheds when the cores are full | 65.7, 68.8% | 292, 302 | 70, 67 | |

**This is a loss, and it is not mended.** Most misses of `9ce3b091` were reads under `outside/client_or_network`, so their queue stood where no node's trace sees it. I did not separate the changes, and did not record the causes at `1ed9bb8f`.
