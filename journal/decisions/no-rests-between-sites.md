# No rests between sites

## The problem

With [standing queues](standing-queues.md) and [reads that ask five](asking-all-five.md), the simulator had 99.8% on time under [the fitted noise](noisy-days.md), and real processes had 93%. The median read at the central site took 60 ms, of which the distance explains 20. The misses were put down to `read/round_trip`, although the floor was 99.98%.

The simulator has no rests. A real thread sleeps for up to 5 ms between turns when it is busy, and for up to 10 when it waits for a core, so that each turn carries more. A gateway has three such threads, and a read passes them five times. Its two port threads did not even know that a site was distant, since only the driver's thread was told. By the code, a stall in mid-turn also counts as being busy, and so lengthens the rests that follow.

## The options

The test bench played its `ordinary` day on a virtual machine of 32 cores that ran nothing else: 24 nodes, gateways, 5,100 operations a second for 56 s, and one death. One release build took the longest turn from its environment. It had crowding, standing queues, reads that ask five and the faster copies. There were two runs of each, in turn, and the floor was 99.99 to 100%.

| the longest turn | on time | median read, ms | a node's µs for an operation | a gateway's | a node's disk writes a second |
|---|--:|--:|--:|--:|--:|
| no cap | 89.24%, 92.96% | 67, 65 | 1,574, 1,359 | 281, 256 | 160, 151 |
| 1 ms | 99.844%, 99.840% | 46, 46 | 1,639, 1,694 | 414, 420 | 256, 257 |
| **no rests** | 99.884%, 99.905% | 42, 43 | 1,714, 1,706 | 549, 551 | 278, 271 |

The first row also lacks the older rule that capped a crowded node's rests at those of a busy one. An earlier trial had called a cap of 2 ms optional, since it gained nothing alone. I guess that the windows' misses hid its gain, and that trial's noise was milder.

No rests won, and is the simplest rule. Its price is about a sixth more CPU at the nodes, twice as much at these lightly loaded gateways, and three quarters more disk writes, since fewer commits share a sync. A ring at one site rests as before, and so does a node of a large ring that gets less than an eighth of a core.

## What is not shown

A gateway near its capacity was not run between sites. Its turns should grow by themselves as work piles up, but its highest rate may be lower now. Nor was a day of poor disks run, on which the further syncs should hurt.
