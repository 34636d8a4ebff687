# Overload and pacing

## Refusing early

**The problem.** In the [baseline](baseline.md), overload fed itself. Late replies brought hedges, retries and recoveries
of commits whose coordinators were alive. Those doubled the packets for the same number of answers, and the ring did not
come back.

**What did not suffice** was a bound on each node's open requests. The node that is short of time is a replica of a busy
range, and the requests come in at all the others.

**What was chosen.** A node measures how long its turns take. Under lasting strain it names, in every packet, a share of
work that it wants to be spared, and its peers refuse that share of *new* requests, before they have any effect. Readers
prefer the replica that asks for less. Work that has begun is finished, since it may hold locks. One long turn is sat out,
so a pause does not count as overload.

At first that refused a lone client too: a few values of 4 MiB on a busy machine make long turns, and its next request got
"too many requests". Now a request that finds no other open at its node waits and draws again, until its deadline.

At 25,000 operations a second on too few cores, 3.7% were on time before and 69.8% after: one run each, on a busy machine.
On a quiet one, 34,000 a second is just past capacity, and 93.9% are on time. Three times capacity has not been run.

## Bounding what is in progress

Three times capacity was then run, on six nodes, and **under 5% of it was on time**, though the nodes answered at full speed.
The queue was in two places where no turn's length shows it.

- *In the clients' sockets.* Tokio lets a task do 128 things and then sends it to the back, so a connection fed the node 128
  requests a turn and the turns stayed short. Now all that has arrived is handed over.
- *In the peers' sockets.* A turn gets at most one TCP window from each. With a share of requests refused, but no bound on the
  rest, thousands were in progress at each node, and the share swung between none and all. Changing its gains did not help.

So there is now a second control, `runtime/admission.rs`. Once any node reports strain, each limits the requests that it has in
progress, and moves that limit so that the median round takes 18 ms more than it used to. That bounds every queue at once,
wherever it is. It does nothing without a report of strain, since rounds also get longer when a site is lost. The share is
still what protects one hot range. The same run then answered 13,000 to 54,000 a second on time, of a capacity of about 35,000.

## Working in batches

**The problem.** With many nodes on a machine, each is woken for one packet, answers it and sleeps again. Wake-ups and
system calls then cost more than the protocol does.

**What was chosen.** A node that is busy sleeps a moment before it looks at its sockets again, so that packets, replies and
syncs gather. An idle node does not wait.

| longest period | CPU an operation, µs | median read, ms |
|--:|--:|--:|
| none | 907 | 1.7 |
| **2 ms** | 831 | 5.2 |
| 4 ms | 742 | 7.5 |

These are single runs at 8,500 a second on a noisy machine, so only the trend counts. A read has 90 ms and spends 20 or more
between sites, so a few were given for CPU. **It is a real cost on one machine:** timed alternately, the median read is 5.6
to 6.4 ms, against the baseline's 2.6 to 3.1.

An operation gets cheaper as batches fill: about 1,000 µs at 8,500 a second, 676 at 17,000 and 548 at 25,000. A ring of five
needs about 260 µs. So much of the cost on 25 nodes still goes with the number of packets and turns, not with the work in them.
The longest period has since become 5 ms, for a node that is half busy: see [the way to peak](peak.md).
