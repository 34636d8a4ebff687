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

## Keeping the pile from forming

That limit still answered only a third of capacity on time. A trace of one node's decisions showed why. These runs have eight nodes on nine
cores and the benchmark on eleven others, 30,000 operations a second and then 135,000 to 180,000; one run a row, on a machine that others used too.

| | on time a second, under overload | its onset |
|---|--:|---|
| before | 10,000 to 18,000 | two seconds with nothing on time |
| the 80th percentile of all rounds, corrected by a third each time | 56,000 to 77,000 | the same; and two later runs never recovered while it lasted |
| also imposed at 512 requests in progress, with a short wait for room (`e30d495`) | 76,000 to 90,000 | 71,000 on time in its first second |

- **The measure was blind.** It took the median of the first sixteen rounds to end, which are the fastest. One busy replica never showed, and the limit swung between 300 and 3,400.
- **The onset did the harm.** Strain takes 300 ms to be reported, and by then each node had let in 5,000 requests. The tail held thousands of intents, every
  reader walked them all, and that alone kept it overloaded. A crowd of requests, together with slow rounds, is known at once and locally.
- **An earlier trigger would refuse bursts**, and clients that simply keep a thousand calls open. So a request that finds no room waits up to 100 ms (`node/lobby.rs`).
  Only after such a wait has been in vain are requests refused at once.

What failed: taking half a second of slow rounds as a third sign, for 60 nodes that fill a machine while none is strained. It changed nothing, and was
not kept. There the benchmark itself sent 277 ms late, so much of the queue was probably in the client.

## Leaving the machine some air

With the benchmark on the same cores, the ring answered 110,000 a second but a third of them late. A round shows neither the wait before a request is read nor the one
after it is answered, and on a full machine those are as long. So once a limit is imposed, it aims at 6 ms of queueing instead of 18.

Eighteen nodes and the load shared 22 cores, which hold about 70,000 a second, and 210,000 were offered for 16 s. On time a second, on average: 60,000 and 64,000 before,
73,000 and 85,000 after. Giving compactions a lower priority showed nothing: 18,000 in one run and 67,000 in another.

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

## Many nodes on one machine

Sixty nodes on twenty cores are each a fifth busy, so each waited under 2 ms, and together they filled the machine: nine packets and
two thirds of a sync for each operation. Forcing the period, within one run:

| period | cores at 30,000 a second | at 48,000 | waiting for a core, over running, at 48,000 |
|--:|--:|--:|--:|
| by each node's own load | 14.3 | 16.3 | 0.51 |
| 5 ms | 10.1 | 13.5 | 0.05 |
| 10 ms | 9.5 | 10.9 | 0.00 |
| 15 ms | | 10.5 | 0.00 |

Longer periods for all would spend milliseconds that the newest page lacks between sites. The machine's idle time knows nothing of
CPU sets or quotas. So a node now reads how long its own thread has waited for a core, and gathers for up to 10 ms as that grows (`e0bf758`).
A machine with room behaves as before. One run each, at 48,000, 62,000 and then 75,000 a second: **62% on time before, and 99.998% after**.
