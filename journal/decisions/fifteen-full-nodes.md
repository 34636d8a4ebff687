# Fifteen nodes of full size

## The question

At `1fdf7a96`, 15 machines with ten million articles had about 30% on time while a dead node's data was copied over links of 100 Mbit/s, and 17% on disks of 300 operations a second.
Since then copies yield, syncs are paced by the disk, caches follow the memory, and values are compressed. Does that keep 99.9% on time at full size, and 99% on poor disks?

One machine cannot say. Its disk does not hold 15 full nodes, so their data fits in memory and a repair ends in seconds. Fifteen machines and three generators are the fewest that repeat the old run.

## The answer

**No. Repairs and poor disks do far less harm than they did, but no row meets its target.** None of 3.45 million operations had a wrong answer.
`torc verify` found no difference in the 140 of 143 segments that it had compared when time ran out. The benchmark's audit was not run.

This is one run of `80755544`, built for release without link-time optimisation. The rows follow one another in 18 minutes of unbroken traffic, with BBR.
The nodes held 14 to 21 GB in folders of 9 to 12. Unlike the old run, this one had TLS and 2 GiB of memory, page cache included, in place of 4. A few moves for balance ran throughout.
Such machines differ in speed by up to a factor of two, and the tunnels between them take a third of a core.

| | seconds | on time | worst 10 s | `1fdf7a96` | commonest causes of misses |
|---|--:|--:|--:|--:|---|
| the first minute after the load | 0–60 | 95.22% | 79.7% | | `refused/window_full` 85%, mostly at the farthest site |
| fast links and disks | 60–140 | 99.87% | 99.6% | 99.98% | `outside/client_or_network` 39%, `read/round_trip` 37% |
| links of 100 Mbit/s | 145–220 | 99.72% | 98.6% | 99.60% | `read/round_trip` 82% |
| and disks of 1,000 operations a second | 225–320 | 99.15% | 98.0% | | `read/round_trip` 55%, `read/peer_overloaded` 30% |
| a node of 18.9 GB is killed, and the ring waits for it | 320–380 | 97.39% | 89.6% | 99.7% | `read/peer_overloaded` 53%, `read/round_trip` 28% |
| copies, in packets of 60,000 bytes | 380–440 | 97.70% | 92.6% | about 30% | the same, 53 and 29% |
| | 440–500 | 99.82% | 99.7% | about 30% | `read/round_trip` 39% |
| | 500–555 | 99.77% | 99.2% | | `read/round_trip` 42% |
| that repair ends over fast links and disks | 560–710 | 97.23% | 93.3% | 96.96% | `read/round_trip` 40%, `read/peer_overloaded` 35% |
| 14 nodes, disks of 300 operations a second | 725–780 | 45.84% | 43.5% | 17.4% | `read/peer_overloaded` 59%, `refused/window_full` 35% |
| donors' links and disks again, and a node of 19.2 GB is killed | 860–920 | 99.18% | 97.3% | | `read/round_trip` 46%, `read/peer_overloaded` 33% |
| copies among 13 nodes, in packets of 1,500 bytes | 920–980 | 88.83% | 84.9% | | `read/peer_overloaded` 57%, `read/round_trip` 35% |
| | 980–1,040 | 90.13% | 84.8% | | the same, 62 and 28% |
| | 1,040–1,080 | 91.93% | 89.7% | | the same, 52 and 38% |

The old repair had no cap on its disks. Nearly all misses are reads, except on poor disks, where only 1.8% of the edits were on time.

| the mean node, and the busiest | cores | GB resident | syncs a second | reads of the disk a second | MB/s read | MB/s written | Mbit/s of copies sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| fast links and disks | 0.40, 0.54 | 1.47, 1.58 | 169, 296 | 375, 616 | 13, 45 | 5, 31 | 0.7, 7 |
| donors' links and disks | 0.40, 0.52 | 1.48, 1.56 | 162, 272 | 373, 676 | 7, 11 | 2, 11 | 0.7, 4 |
| repair, large packets, 440–500 | 0.41, 0.54 | 1.48, 1.53 | 164, 299 | 369, 700 | 7, 22 | 3, 19 | 3, 9 |
| repair, fast links | 0.60, 0.90 | 1.55, 1.74 | 147, 276 | 536, 1,040 | 37, 97 | 28, 82 | 38, 118 |
| poor disks | 0.34, 0.44 | 1.48, 1.58 | 56, 94 | 261, 286 | 6, 9 | 1, 3 | 0.6, 5 |
| repair, small packets, 920–980 | 0.52, 0.65 | 1.10, 1.27 | 95, 180 | 424, 704 | 16, 30 | 18, 34 | 27, 61 |

No node ran out of memory.

## What there is to mend

**Large packets look like a queue.** With packets of 60,000 bytes, copies moved 1.8 GB in 175 s, so the repair would have taken half an hour. They used a ninth of what clients left of the busiest link, and the two good minutes owe much to that.
`ss` showed round trips of 16 ms within a site, where the shortest was 1 to 3, and each connection paced at 2 Mbit/s. One such packet takes 4.8 ms at each end, which `transport/scavenger.rs` counts as delay.
To test that, all nodes were restarted at second 795 with `TCP_MAXSEG` set to 1,460 on their sockets. Copies then moved 12.1 GB in 155 s, with 65 to 84% of what clients left of the busiest link.
That makes four minutes for a node, and the traffic ended first. **Those last rows are the ones that resemble a donor's network.**

**Copies that do run make a tenth of the reads late.** Most of those name an overloaded peer, and fast links have such misses too. So the likely cause is the processor or the disk, to which copies yield late. The two were not tested apart,
and small packets doubled what the tunnels took of the two cores. Over fast links, each byte copied cost 0.53 sent and about 3 written, and a GB about 21 s of CPU beyond the calm ring's. The aims are 0.5, 1.2 and 10.
Receivers wrote up to 140 MB/s, with up to 2.4 GB waiting for compaction.

**Poor disks are short of reads.** Syncs fell to a third, as designed. But a node reads its disk 375 times a second for 213 operations, and gets 300. No pacing mends that: it takes fewer reads for each operation, or more hits in the cache.
The reads are uneven too, from 160 to 690 a second. `torc status` now said that many requests were failing, and the ring was back at 99% about 20 s after lifting the cap.

**A load at full speed can leave one node with far too much.** A first load, at `4bbd66bc` with 96 requests in flight, was given up at 37%. One node then held 15.8 GB, and the others 4.6 to 7.0. It set the pace for all, and kept fetching writes that it had missed.
Moves for balance mostly ran at 0.2 MB/s by then. By the code, a node that was lately overloaded also takes no seats, and only a calm segment moves. We guessed that a pause would let it balance, but two of 45 s did not.
The second load began with 9 requests in flight for half a minute and a pause as long, and stayed even. With 120 in flight it took 14 minutes, against 22, and wrote 2.8 bytes for each that it stored.

**The machines account for some of the misses.** Their hosts withheld a tenth of a core on average. From second 60 to 555, spans of 5 s in which some node lost over 0.6 of a core had 98.4% on time, and the other three fifths had 99.6%.
So this run cannot say whether a calm ring would reach 99.9% on steady machines.
