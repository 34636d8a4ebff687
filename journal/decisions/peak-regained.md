# Why peak on 25 nodes had fallen to two thirds

## The problem

At `db6cb6a3`, 25 nodes that shared 32 cores with their load had 66 to 69% of peak on time, where `5a8072a8` had 92 to 97%. The suspects were the new admission control and the new reads. **The runs now have 89 to 99.7%, so the target of 99.9% is still missed.**

All runs are of release builds on virtual machines of 32 cores that ran nothing else. Their hosts withheld between none and two cores on average, and once seven. That often mattered more than the variant did.

## The result

The command was `SETTLE=12 DURATION=12 scripts/cost 25 85000`. The first two rows ran in turn on one machine, and the last two on another. Every audit was clean.

| nodes | generator | on time | µs an operation | 99% sent within, ms |
|---|---|--:|--:|--:|
| `94379e2c` | old | 85.5, 70.9, 62.4% | 290, 285, 300 | 62, 78, 153 |
| `afb4a24f`, a draft of the new | old | 92.6, 96.8, 98.3% | 275, 275, 271 | 35, 23, 18 |
| `94379e2c` | new | 82.2, 92.6, 95.4% | 259, 259, 284 | 31, 11, 7 |
| **`8ddf7660`** | new | 94.8, 97.3, 98.3% | 275, 268, 271 | 8, 6, 6 |

The two runs at 259 µs were cheap because they refused three fifths of the edits, and their host withheld the most. The last row still refused 10 to 35% of the edits, and had 1.3 to 3.4% of the reads late.

## The causes

**The generator stalled itself.** Its nine threads took one lock twice for each operation. A `parking_lot` lock yields the processor while it waits, and on a full machine that gives a whole time slice away. I did not trace this, but with the standard library's locks its own lag fell several times over. The misses put down to `outside/client_or_network` fell from 95,000 to 265,000 in a run to 9,000 to 35,000, with the same nodes. So figures from a full machine compare only if they have the same generator.

**The tail's replicas were full, and the machine was not.** Five or six cores were idle. The busiest node used 93 to 98% of one, and the mean node 76%. With fewer than about five idle cores, the nodes' waits for one doubled. My guess is that Linux then stops looking for an idle core when it wakes a thread.

**The suspects explain little.** One ring had switches changed while it ran, with 8 s for each (`add345c1`).

| | on time |
|---|--:|
| unchanged: just after the load, and last | 91.0, 96.8% |
| no site ever counts as distant, which none did anyway | 95.7% |
| 200 ms more patience before a value is asked for again | 95.9% |
| no wider window for writes | 96.2% |
| that, with no braking and no test for a standing queue | 96.7% |
| nothing is ever refused | 78.6% |

## The changes

Few were measured alone, since the hosts' noise was as large as their effects.

- **Turns of 9 ms, and a sync in every other one,** at a node that is over 70% busy and waits for cores at all. With turns of 5, 8 and 13 ms on warm rings, an operation took about 270, 262 and 251 µs, and the median read 25, 28 and 35 ms. The last two had 99.99% on time, once each. Turns of 14 to 17 ms were worse just after a load: a read passes three of them, so its median rose to 40 to 53 ms, and any stall made it late.
- **A larger batch is no lag** while the node has time to rest. Otherwise the windows take the longer turns for a queue.
- **Busy members are asked last.** With this the fourth busiest node used 87% of a core and the median one 74%, against 91 and 78% without, in one run each. Three times the penalty showed no clear gain.
- **A busy node takes a seat only from a far busier one.** As soon as no node was overloaded, 25 to 39 seats moved in a run, and their copies and cold caches overloaded the ring again. Now up to 13 moved in the first traffic after a load. One pair of runs had 286 and 273 µs.
- **An intent's locks share its earliest timestamp.** Each cut raised that for every writer without a stamp, with several searches of trees for each. That was 2.2% of a simulated ring's work with peak's edits and pages, and 3% of a tail replica's on real processes. Now it is one pass without a search.

Ordinary simulated runs are unchanged, since no node is busy in them. So only stories reach the two rules for busy nodes. `0a618b7e` has a fault that makes nodes busy in random runs.

## What failed

- **A byte for the processor's share in every packet** made each node differ from `Health::default()`, which is how a fit sequencer was recognised. The second row above has that fault. The share now lies beside "slow", and costs a byte only at a busy node.
- **Fewer searches for jobs while garbage is collected** (`59513e71`). Those searches were 8% of a profile of ten nodes between sites, with 57 segments each. But a story had 35 looks a second at each segment with the change and 37 without, so the collector may not be what causes them. Two other stories failed with it.
- **Letting the generator rest** for 1.5 or 2 ms saved 1 to 5 of its 40 µs, and gained no share on time.

## Profile guidance had no counts from nodes

Three more runs of `0ccaf589` had 97.5, 89.0 and 99.65% on time, for 266, 247 and 268 µs. In turn with them, the build of `scripts/build-guided` with thin LTO had 94.9, 97.1 and 96.0%, for 254, 277 and 275 µs. Only its generator was cheaper, at 31 to 35 µs against 37 to 41. A node ends without exit handlers, and those are what writes the counts. They are now kept in a mapped file, and one run of that build had 99.35% for 254 µs.

## What is left

**The aim of 170 µs is far off.** An operation takes about 220 µs on the node's thread, 8 on the disk's, 10 to 16 in loads and 5 to 10 in RocksDB's. The generator adds 39. No roofline was computed. A profile of eight nodes has serving as a replica at 19%, coordinating at 19%, the client port at 12%, the peers' sockets and encoding at 11%, unpacking values at 4.5% and fresh pages at 4%. No function has over 5%.

The windows of the processor, the link and the loads are each narrowed at a tenth to a half of the nodes' ticks. Once narrowed they aim lower for 20 s, and edits pay most of that. On the profile between sites, reading the process's memory with `sysinfo` took 2.5%.
