# Copies on the link

## The problem

At Tallgrass a repair begins every 90 s. On 15 machines with links of 100 Mbit/s, about 30% of the operations were on time while one ran.

We suspected the routers' queues, and checked that before changing anything. In `torc-lab day calm --nodes 9 --articles 60000 --rate 600 --link-mbit 30 --deaths 1`,
each node was pinged from its own site 20 times a second. A kernel answers pings, so they show the queues and nothing else.

| queue in ms, over all nodes | p90 | p99 | longest | misses in the first 10 s of copying, of 6,000 |
|---|--:|--:|--:|--:|
| no copies | 3.7 | 26 | 168 | about 100 |
| copies at the old pace | 101 | 225 | 314 | 4,284 |
| copies paced by the kernel | 5.1 | 26 | 45 | 157 |

Each row is one run on crowded cores, which account for the first row's misses.

The old pace had two faults. It never went below 8 MiB/s. And it only spaced the chunks: each of those, of up to 3 MiB, left as fast as TCP could send it, and up to 32 arrived at once.

## The options

| option | why it was or was not chosen |
|---|---|
| A lower floor for the old pace | One chunk of 256 KiB is 21 ms of the link, and a read at the farthest site has 30 to spare. Not built. |
| Small chunks, in a window that the receiver steers | Each chunk says where the next begins, so a copy has one in flight. And the protocol's times include both nodes' turns, which take longer than the queue that we want to see. Not built. |
| A yielding congestion control of the kernel, such as `lp` or `vegas` | It needs a module and a permission that a donor's machine need not have. |
| A ceiling for the socket's pacing, steered by the kernel's round trips | Chosen. It works on top of CUBIC and BBR, and sees every queue on the path, so neither the receiver nor a link between sites needs a rule of its own. |

The simulator's lines have no TCP, so the controller was designed against a small model of one link, in `transport/scavenger.rs`. Simulated copies just take what others leave.

## What went wrong

- **A busy receiver looked like a queue.** On an idle link, copies settled at 600 KB/s, with round trips 8 ms above the shortest. Linux holds back an acknowledgement that would
  shrink the window until the process reads, and a busy node reads only every 5 to 10 ms. With two plain sockets at 8 MB/s and a reader that slept for 14 ms, the median round trip was 7.9 ms. With a
  buffer larger than the window it was 0.2 ms. Clamping the window once did nothing, since the kernel works it out anew when the packets' size changes. The busiest
  link of the repair above then rose from 25 to between 28 and 30 of its 30 Mbit/s.
- **One gain did not suit all distances.** In the model, a lone copy over 60 ms swung between no queue and 17 ms. The gain now falls with the root of the distance.

## What was removed

The timing of clients' replies, the guess whether a node has clients, and the two accounts that slowed moves for balance. The protocol keeps one number, which halves the
ceiling while admission control finds the node overloaded, since a fast link can bring more than a processor or a disk can take.

## What is not shown

**No run has shown 99.9% on time during a repair.** These are single runs of `scripts/repair-days`, four at a time on a virtual machine of 32 cores, with 15 nodes at their share of peak and
links of 100 Mbit/s. The bench reported of every one that it had fallen behind, and a day without a death had only 98.2%.

| | MB a node | on time while copies ran | the fastest receiver's data, Mbit/s | whole after |
|---|--:|--:|--:|--:|
| `a4cb15ee`, a death | 275 | 90.8% | 41 | over 45 s |
| the same with 13 segments a node | 283 | 92.7% | 39 | 38 s |
| a death: CUBIC, BBR | 550 | 68.8, 63.5% | 87, 89 | 25, 24 s |
| the same with queues of 40 ms | 550 | 61.7, 68.5% | 80, 70 | 27, 40 s |
| with 50 Mbit/s between sites | 550 | 64.2% | 82 | 31 s |
| with no cap on the links | 552 | 78.1% | 120 | 21 s |
| three joins | 456 | 80.4% | 102 | |
| a bad hour | 516 | 84.7% | 141 | 35 s |

The first two rows had half the data, freshly loaded, so they cannot be compared with the others. But they leave open that copies which are twice as fast harm a ring more if it is short of processors.
Most misses remain without any cap on the links. In a run of nine nodes on four cores, no queue exceeded 12 ms, and the misses fell in the two seconds in which the nodes waited for a core half of the time.
We also found that admission control took a copy's long reads for a backlog of the disk, and mended that after these runs. Only separate machines can say what is left.

After that mend, six nodes on four cores, at 500 operations a second, missed nothing before a death and two operations after its repair, but a quarter during the eight seconds of copying. The busiest link carried 63 to 91 of its 100 Mbit/s, and no queue
exceeded 14 ms. The nodes' wait for a core rose from a tenth of the time to nearly half. So copies yield to the processor too late: only once admission control finds an overload. That is the next thing to change.
