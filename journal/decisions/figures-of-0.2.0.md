# The figures of release 0.2.0

## The questions

Which days meet their targets on real processes? Does a ring of 25 hold peak again, and how does it compare with `5a8072a8` and the first version? At what rate do 1,000 processes have 99.9% on time?

A model measured this on three virtual machines of 32 cores that ran nothing else, one after another. All builds had thin LTO, 16 code units and no profile guidance. Every run that was made is below. No answer was wrong, and every audit that ran was clean.

**The ordinary day and peak both miss 99.9%, and of the harder days only that of broken pairs met its target. With 2% of all packets lost, only 5% are on time.**

## The days

The command was `torc-lab day DAY --articles 200000 --warm-up 15 --seed 4127 --keep ring`, with 24 nodes. Each machine loaded one ring for the newer code, and the first also one for `5a8072a8`. So the runs of a commit share their data and their seed, and node 8 died in every ordinary one. The first six rows ran in turn.

*Waiting* is the share of time for which the mean node waited for a core, and *withheld* the share of the cores that the host kept. A star marks a run in which the bench said that it had fallen behind.

| day | commit | seconds | on time | read | page | newest page | edit | worst 10 s | failed | floor | waiting, withheld | commonest causes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| ordinary | `ba9b2b15` | 120 | 99.872 | 99.905 | 99.754 | 99.121 | 99.852 | 99.56 | 0 | 99.996 | 9, 0 | `read/round_trip` 203, `read/behind_writer` 183, `shared_page/peer_working` 126 |
| ordinary | `5a8072a8` | 120 | 81.01 | 82.76 | 93.45 | 94.26 | 35.29 | 71.70 | 26,497 | 99.996 | 8, 1 | `read/peer_overloaded` 81,307, refused edits 21,075 |
| ordinary | `ba9b2b15` | 120 | 99.818 | 99.889 | 99.682 | 98.528 | 99.474 | 99.59 | 0 | 99.996 | 10, 0 | the three of the first row: 253, 195, 211 |
| ordinary | `5a8072a8` | 120 | 78.25 | 79.57 | 91.88 | 95.00 | 36.00 | 65.64 | 31,377 | 100 | 7, 0 | the two of the second row: 91,184, 20,035 |
| ordinary\* | `ba9b2b15` | 120 | 99.745 | 99.811 | 99.696 | 98.319 | 99.415 | 99.53 | 0 | 99.992 | 12, 3 | the three of the first row: 433, 325, 241 |
| ordinary | `5a8072a8` | 120 | 78.78 | 80.20 | 93.11 | 93.38 | 35.04 | 70.89 | 32,906 | 100 | 7, 0 | the two of the second row: 86,794, 20,675 |
| power-loss-tail\* | `ba9b2b15` | 60 | 99.46 | 99.56 | 99.67 | 98.18 | 98.20 | 99.00 | 0 | 100 | 14, 1 | `read/round_trip` 571, `read/behind_writer` 349 |
| slow-disk-tail\* | `ba9b2b15` | 60 | 98.36 | 98.48 | 99.27 | 97.12 | 96.06 | 94.78 | 0 | 99.992 | 12, 1 | `read/round_trip` 2,915, `read/behind_writer` 502 |
| bad-hour\* | `ba9b2b15` | 180 | 98.33 | 98.34 | 98.72 | 98.31 | 97.84 | 87.64 | 293 | 99.990 | 11, 1 | `read/round_trip` 6,824, `read/peer_overloaded` 2,859 |
| weak-donors\* | `ba9b2b15` | 60 | 98.79 | 98.83 | 99.33 | 98.11 | 97.77 | 98.06 | 112 | 99.836 | 11, 1 | `read/round_trip` 1,453, `read/peer_overloaded` 592 |
| broken-link-ab\* | `ba9b2b15` | 60 | 92.67 | 93.80 | 97.21 | 84.00 | 74.11 | 86.32 | 1 | 98.07 | 11, 1 | `read/round_trip` 13,567, `stamp/round_trip` 3,197 |
| broken-pairs\* | `ba9b2b15` | 60 | 82.18 | 82.20 | 90.89 | 81.41 | 71.47 | 33.24 | 2,355 | 99.936 | 25, 8 | `read/peer_overloaded` 26,120, `read/round_trip` 15,550 |
| broken-pairs | `545febbd` | 60 | 99.80 | 99.88 | 99.69 | 98.37 | 99.46 | 99.78 | 0 | 100 | 10, 0 | `read/round_trip` 148, `shared_page/peer_working` 117 |
| lost-site-a | `ba9b2b15` | a cut of 90 | 90.99 | 91.10 | 96.10 | 94.18 | 82.04 | 54.57 | 2,893 | 95.68 | 11, 2 | `read/round_trip` 11,768, `read/peer_overloaded` 11,455 |
| loss-everywhere | `ba9b2b15` | 60 | 5.24 | 5.61 | 5.34 | 1.52 | 1.30 | 0.54 | 44,432 | 99.813 | 9, 0 | `read/round_trip` 151,059, `read/behind_writer` 41,731, `read/packet_lost` 40,822 |
| loss-everywhere | `545febbd` with BBR | 40 | 77.65 | 78.12 | 89.04 | 68.08 | 60.62 | 74.27 | 0 | 99.812 | 9, 0 | `read/round_trip` 29,699, `read/peer_silent` 4,271 |
| rush\* | `ba9b2b15` | 60 | 27.12 | 26.70 | 33.69 | 25.76 | 25.79 | 0.10 | 218,365 | 98.13 | 44, 22 | refused reads 192,093, `read/peer_overloaded` 72,530 |
| rush\* | `b80fa9b8` | 60 | 65.68 | 64.42 | 80.19 | 92.47 | 55.71 | 32.61 | 79,427 | 100 | 18, 1 | refused reads 72,261, `read/peer_overloaded` 50,868 |

Broken pairs and the rush were run again because the host had withheld so much in their first runs. There was no time for breaking news, bots or poor disks, and no ring was whole again by the end of its run.

- **The ordinary day** missed 780 to 1,560 of 610,000 operations, where 610 are allowed. The sequencer changed seven to nine times in each run, and never at `5a8072a8`. An answered operation took 1.9 to 2.0 ms at the nodes and 0.56 at the gateways. At `5a8072a8` it took 1.3 and 0.26, but that commit refused most edits.
- **The bench has too few cores for 24 nodes that repair.** Most starred runs are just over its limit for waiting, with the cores 61 to 68% busy.
- **The bad hour had only one death**, and so was an ordinary day of 180 s. Its worst 10 s began 94 s after the death, which is later than the ordinary runs end. That was not traced. If it is the repair and not the host, runs of 120 s flatter the ordinary day.
- **A broken link** left the site b with 83% on time, and 38% of its edits.
- **The lost site's** worst 10 s began 3 s after its return. A node had died during the cut, and 466 seats were taken from live nodes. The share during the cut alone was not recorded.
- **In the rush,** the worst 10 s had about 5,000 operations a second on time, of 15,300. The ring's capacity was not measured, so this does not say whether 80% of it was on time.

## Packet loss everywhere

The simulator has 97% on this day, and real processes had 5%, with a median read of 725 ms. The guess was that a connection with CUBIC cannot carry more than about 2.5 Mbit/s at that loss and a round trip of 40 ms, while each of the three gateways has only one connection to each node.

`crates/node/src/listener.rs` asks for CUBIC on every socket, so the bench's `--tcp bbr` does not reach torc's connections. A build with `"bbr"` in that line had 78% on time, a median read of 65 ms and no failure. That is one shorter run on another machine, but it supports the guess. It still misses 99%, mostly at the far site, which had 57%.

**The line was not changed.** There was no time to run BBR on an ordinary day, and it once [did worse during copies](test-bench.md). More gateways, which would spread the traffic over more connections, were not tried either.

## Peak on 25 nodes

The command was `SETTLE=12 DURATION=15 scripts/cost 25 4000 60000 85000`, always with the benchmark of the newest commit. The first version was loaded with `--load-by-puts`, and kept 300 s of history instead of 60, since its `torc up` passes no flags on. [The manual](../../docs/performance.md#peak-on-25-nodes) has the nine runs that were made in turn. These are the details of peak, and a tenth run on another machine.

| commit | on time | read | page | newest page | edit | failed | µs an operation | cores withheld | 99% sent within, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `b80fa9b8` | 97.87 | 98.15 | 99.71 | 98.16 | 91.49 | 7,826 | 270 | 0.56 | 6.5 |
| `5a8072a8` | 95.53 | 95.90 | 99.41 | 98.92 | 84.20 | 24,757 | 291 | 0.10 | 17.5 |
| `b80fa9b8` | 97.94 | 97.66 | 99.77 | 99.27 | 99.31 | 670 | 286 | 0.10 | 7.3 |
| `5a8072a8` | 96.81 | 98.74 | 98.01 | 97.92 | 67.29 | 33,099 | 274 | 0.31 | 5.2 |
| `b80fa9b8` | 93.16 | 92.28 | 99.09 | 98.20 | 96.57 | 3,005 | 295 | 0.33 | 13.2 |
| `5a8072a8` | 94.64 | 95.52 | 98.45 | 99.18 | 75.42 | 31,411 | 294 | 0.24 | 20.1 |
| `545febbd`, on another machine | 99.81 | 99.79 | 99.98 | 99.97 | 99.90 | 163 | 255 | 0.05 | 4.1 |

The last run had 100% at 4,000 a second, and 99.995% for 328 µs at 60,000. **Whether its lead at peak is owed to its machine or to its commit is not known,** since the two commits never ran on the same one. Among the changes between them is [one that makes a busy host shed its seats at once](../bugs/tail-on-a-full-core.md). At 60,000 they cost about the same.

The rate of 4,000 was meant as one at which all three commits have 99.9%. The first version had that in only two runs of three.

## 1,000 processes

[The manual](../../docs/performance.md#1000-processes) has the three runs through gateways. In the one that had 91.4% at 4,000 a second, the benchmark itself sent its slowest hundredth 165 ms late, and 1,637 operations failed. The cause was not traced.

One more run of `545febbd` sent its traffic to all nodes. Its load took 256 s. It had 94.4% on time at 1,000 a second, which was its first traffic, and then 99.80% at 2,000, for 12.7 ms an operation. A time limit of 400 s then ended it, before its audit.

## Figures that left the manual

These are the three runs of the ordinary day at [`1ed9bb8f`](noisy-days.md#before-and-after), with 100,000 articles.

| run | on time | read | page | newest page | edit | worst 10 s | floor | CPU for an operation, at nodes and gateways |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 99.56% | 99.61% | 98.85% | 99.53% | 99.78% | 98.65% | 99.99% | 1.80 and 0.55 ms |
| 2 | 99.76% | 99.83% | 99.27% | 99.07% | 99.63% | 99.17% | 100% | 1.77 and 0.54 ms |
| 3 | 99.71% | 99.77% | 99.30% | 98.97% | 99.60% | 99.33% | 100% | 1.75 and 0.53 ms |

These are the medians of `scripts/calls` at `1c826189`: one client's wait in ms, and the calls a second of 32.

| | etcd 3.4 | five nodes | a gateway before them |
|---|--:|--:|--:|
| get | 1.1; 16,800 | 0.5; 40,700 | 0.6; 22,000 |
| range of 100 | 1.2; 13,100 | 0.6; 21,000 | 0.8; 9,200 |
| put | 1.6; 7,700 | 2.1; 8,700 | 2.1; 9,700 |
| compare-and-swap | 1.8; 5,600 | 1.8; 8,800 | 2.3; 8,500 |
| five keys | 2.0; 4,500 | 2.1; 6,200 | 2.1; 6,600 |
| put to watch event | 1.7; 7,100 | 2.2; 5,900 | 2.5; 6,100 |
| grant, put, revoke and get | 6.1; 1,590 | 8.8; 1,310 | 10.4; 1,490 |
| lock and unlock | 3.5; 3,410 | 6.2; 1,660 | 6.6; 2,240 |
| the same through the Lock service | 3.5; 3,480 | 6.6; 1,430 | 7.2; 1,910 |

## Did the tail's new rule cost anything?

One run of `545febbd` had 99.81% at peak, and three of `b80fa9b8` had 93 to 98% on another machine. `5347b1d8`, which lets busy hosts shed seats at once, lies between them. So it ran in turn with its parent, by `SETTLE=12 DURATION=15 scripts/cost 25 60000 85000`, on a third machine. Every audit was clean.

| run | commit | on time at 60,000, % | µs | on time at 85,000, % | µs | wait for the host's CPUs, s |
|--:|---|--:|--:|--:|--:|--:|
| 1 | parent | 99.997 | 347 | 98.564 | 282 | 8.2 |
| 2 | `5347b1d8` | 99.907 | 358 | 99.178 | 273 | 18.3 |
| 3 | parent | 99.670 | 353 | 95.907 | 280 | 27.6 |
| 4 | `5347b1d8` | 99.595 | 351 | 98.703 | 266 | 23.7 |
| 5 | parent | 99.801 | 345 | 99.537 | 265 | 11.0 |
| 6 | `5347b1d8` | 99.830 | 340 | 99.991 | 255 | 1.0 |
| 7 | parent | 99.999 | 337 | 99.999 | 257 | 2.9 |
| 8 | `5347b1d8` | 99.996 | 340 | 99.983 | 263 | 5.9 |

The runs show neither a loss nor a gain. The three that met the target are those that waited least for the host, which was not tested as a cause.
