# Sick machines

One machine of 36 with a slow disk or a lossy link took the whole ring [below its target](shortfalls.md#a-sick-machine-and-a-lost-site).
[The simulator showed why](harder-days.md#a-lossy-peer-stays-the-nearest): readers rank replicas by their fastest round trips, which
loss does not change, and each reader sees too few losses to learn better. The sick node sees them all. So it should judge itself, and
say so. [Tuning](../../docs/design/load.md) has the rules that came of this.

## What to measure

| option | for | against |
|---|---|---|
| The kernel's counters: retransmissions and scheduling delay | They name the cause. | Each kind of trouble needs its own source and threshold. A sender's retransmissions miss the loss of what it receives, and include those to dead peers. The simulator would have to make the figures up. |
| The round trips of calls or probes | Nothing is added to packets. | Replies also wait for writers, and probes are too few. |
| The delay of every packet, against the fastest from the same sender | Loss in either direction, a starved processor and pauses all show in it, and the simulator runs the real code. | It adds about eight bytes to a packet, and cannot tell those causes apart. |

We chose the third, with the disk's times as the only other symptom.

## Results

In the simulator, on 36 nodes for 20 s with seed 0 and no churn, a lossy machine left 99.396% of the other nodes' requests on time. With
this change alone it left 99.890%, against 99.963% on a calm day. Together with the sequencer and the earlier hedges it left 99.962%.
Avoiding a node with a slow disk made no difference there (99.954% before and 99.946% after), since the simulator's days have every row in memory.

On 108 nodes on 36 virtual machines, a replica of the tail was given each trouble for a minute, in one run.

| trouble | its three nodes called themselves slow after | and were well again after its end |
|---|---|---|
| 5% of its packets lost | 2 s | 13 to 14 s |
| a disk of 100 operations a second | 3 to 5 s | 11 to 34 s |
| 40 busy processes on its three cores | 2 to 4 s | 16 to 19 s |
| paused for half a second in every five | 1 s | 8 to 10 s |

That run has no on-time shares, because the clients' records were lost. The machines were also short of CPU, and two were slow by themselves.
It showed two mistakes, which are described below. Their fixes make detection up to a second later, and have not been tried on those machines.

## What went wrong

- **Bursts.** Opening many connections at once, or one hiccup, makes a handful of packets late. On the real machines about 30 healthy nodes a minute
  called themselves slow for a few seconds. The trouble now has to go on for three ticks.
- **One peer's fault.** A paused node reports everybody's packets as late, which made four of 15 healthy nodes slow. Capping each peer's part was not enough
  under light traffic. A node now leaves its worst few peers out.
- **A pause passed for a slow disk**, since a sync spanned it.
- **Two minutes without a break never came.** The two machines that were slow by themselves were so for over four minutes, and did not fall sick. The count began
  anew whenever it was interrupted for a moment, so it now runs backwards instead.

## Sending clients away

A GOAWAY alone does nothing, since a gRPC client connects again at once. Closing the port would take the metrics and the health check with it.
So a sick node hangs up on HTTP/2 before the handshake, and goes on serving HTTP/1. It cannot tell a client with other endpoints from one without,
which is why there is a flag to keep them.

## Still open

- A ring of three nodes can hardly find a lossy one, since each node leaves out one of its two peers.
- A disk that is slow only under load recovers once it is empty, gets seats, and falls sick again. The doubling probation only makes that rarer.
