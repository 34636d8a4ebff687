# Delay and admission

## The problem

Nine nodes with links of 100 Mbit/s served the site's mix on a third of that. Clients then read one article of 300 KB 300 times a second, for 15 s. A minute later nothing was on time, and every `/health` answered 503.

**How it was found.** A stress run shaped each node's traffic with `tc`. No benchmark and no simulated day had had a limit on links.

- An outbox held 32 MiB of any age, and the kernel some megabytes more. Replies came after their callers had given up, and probes waited behind them.
- A late read asked all five members, and then again every second. Each repeat was answered with the value.
- [The window](windows.md) watched only the processor.

Most figures below are single runs on a machine with a load of 100 to 500 on 32 cores, so those of real processes are rough. The *large article* is the run above, with a median article of 15 KB and a queue of 100 ms. The *rush* offers that ring nine times its 900 operations a second for 20 s, which is about three times what its links carry.

## Step by step

| real processes | large article: on time during it | normal again after | rush: on time during it | normal again after |
|---|--:|--:|--:|--:|
| before | 27% | never | | never |
| packets expire, and liveness has a lane | 20% | 25 s | 0% | over 30 s |
| also windows for the link and the disk, a budget, pings, and reads end with their clients | 77% | under 3 s | 25% | under 2 s |

So a bound on age ends the collapse, but serves nothing during the overload. All that leaves a queue that is half a second long is late.

The simulated story in `testing/sim/tests/full_links.rs` has expiring packets throughout. Without the link's window, the budget and the pings, 0.1% were on time during its rush and none 3 to 5 s after it.

| what was added | what it gained by itself |
|---|---|
| the link's window | On a simulated day at the links' capacity, 99.4% were on time with it. Without it 66% were, and under 36% in each of the ten seconds after the load had halved. |
| the window for syncs | At the disks' capacity it changed little: 99.0% against 96.7%. |
| the window for loads | At 2,560 operations a second on disks that could not quite load them, 95% were on time with it and 85% without. Just below capacity it costs: 98.2% against 99.2%. |
| a ping before values are asked for again | One value on a line that took over a second for it was sent 8 times instead of 18. The reader had a stale view, and with a fresh one it is sent 3 times. |
| the budget | A thousand reads whose replies were all lost made 8,200 requests instead of 28,000. |

Dropping stale reads at a replica, bounding the queue of loads by age and slowing copies on a full link were not measured by themselves.

## The choices

**Where liveness goes.** A third connection to every peer would cost a handshake just when a probe asks whether the peer is alive, and heartbeats would no longer share packets. Jumping the queue of the main connection still waits for a frame of megabytes. So the third connection is dialled only once the main one is backed up, and a calm ring is as it was.

**What expires.** The packets of one turn leave together, and only waiting behind others counts. Otherwise a slow handshake would lose the first packets, and a wide answer would be thinned out on every try.

**How the link is measured.** The outbox's own wait is blind to a router's queue of two seconds, and to the inbound direction. A call's time includes locks and disks, and only coordinators have it. One-way delays need a baseline that forgets, since clocks drift, and it then forgets a standing queue too. The sum of two one-way delays has none of those faults, for six bytes in a packet. Those three were only reasoned about.

The median over peers keeps a few slow ones from counting. A mean that was capped at six times the median gave the same: 34.0% against 34.5% of a real run's reads, and 23% against 27% in the story.

**How a replica knows that a reply is still queued.** It does not. The caller already sent a ping behind a large request, and now does so behind any that asks for values. The pong travels behind the reply, so it proves a loss. That needs no table of replies, and costs a lost read one more round trip.

## What was wrong at first

- **The link's window went to its floor.** A queue of 600 ms shows the effect of a narrower window only 600 ms later. The window fell from 2 to 0.03 meanwhile, and refused nearly everything for three seconds. The story had 27% on time during its rush. Never narrowing faster than at twice the aim gave 52%.
- **The budget was too large.** 256 hedges of a large value are seconds of a link, and their answers take no place in any window. With eight under overload as well, the story passed 70%.
- **Lower aims did harm.** With 8 and 16 ms the story had 10%, and real processes used only 55% of their links when a narrow window aimed at 15 ms.
- **A slow sync closed the window at once.** On a disk that other programs shared, a calm ring refused a third of its edits for two seconds. Waiting 500 ms before closing let a backlog form, and a simulated rush had 152 edits a second on time of a possible 300. With 150 ms it had 249, and with none 279. It is now 100 ms. Two calm rings then still refused half of their edits in the same five seconds, so a disk now counts as busy only while it writes at least half as fast as it lately could.
- **The driver's rests looked like a full link.** On crowded cores they added 10 to 20 ms to every round trip, so they are now taken off.
- **A full link also slowed the copying of rows,** which count as 600 bytes each for the processor's sake. A seat of seed 21 was still thin after two minutes. The link now limits only bytes.
- **Capping a simulated disk began to slow its loads too.** An older ordeal gives syncs half a second, which then meant six loads a second, and seed 175 kept its locks for more than ten seconds. That ordeal has its slow syncs back, and narrow disks are a fault of their own.

## The simulated rushes

`torc-sim days rush --bottleneck NAME --nodes 12 --seconds 16 --warm-up 2 --churn 0`. The capacity is about the highest rate at which 95% were on time when nothing was refused for that resource. The links' 5,100 is generous, since they collapsed after some seconds at that rate, and bore 3,800.

| a second | offered | capacity | on time | edits on time, of their share of the capacity |
|---|--:|--:|--:|--:|
| `processor` | 19,100 | 6,400 | 7,700 | 103 of 375 |
| `link`, with a queue of 40 ms | 15,300 | 5,100 | 10,700 | 287 of 300 |
| `link`, with one of 2 s | 15,300 | 5,100 | 10,400 | 326 of 300 |
| `disk-reads` | 19,100 | 6,400 | 14,600 | 415 of 375 |
| `disk-writes` | 15,300 | 5,100 | 14,600 | 261 of 300 |

Each had at least 99.6% on time from the second second after the rush. The capacities for the processor and for reads are lower bounds, since no higher rate was tried without windows.

More is served than the capacity, since the first thing to fill is the end of recent changes, and other segments go on. So the total flatters, and on full processors edits get far less than their share.

## On real processes

| trial | on time during it | afterwards |
|---|---|---|
| the large article, with queues of 40 ms, 100 ms and 2 s | 79, 77 and 78% of the mix | 99% in the next 5 s |
| three times the mix, which about fills the links, with the same queues | 53, 83 and 51%. In the first and the last, the generator fell behind by over 100 ms. | 85, 100 and 99% in the next 5 s |
| eight times the mix, with a queue of 400 ms | 2,100 a second, where the links carry about 2,400 to 2,700 | 98% in the next 5 s |
| the audit's `full-links` | 109% of the capacity that it measures. It had 21% before, and 59% with expiry alone. | 100% |
| `torc-lab day rush --cold --disk-operations 150 --nodes 9 --articles 40000 --rate 400 --overload 8` | 450 a second, and 360 more late. The disks were full, and their capacity is between 500 and 1,000. | 100% after 3 s |
| 30 nodes on two cores, offered 12,000 a second | 21%, against 26% before. The generator fell behind in both. | 94% in the next 5 s |

**So the aim of 80% is not shown on real processes for the disk or the processor.** Many nodes on few cores do no better than before: over half of what they served was late. [A quiet machine](cost-of-eras-and-admission.md) showed no gain for the processor either.

A calm ring of nine at 5,000 a second refused nothing. It had 99.3 and 99.96% on time, at 296 and 322 µs an operation, and nearly all its misses arose outside the nodes. The release before had 100 and 100% at 302 and 290 µs. That was a release build and this was not, so a loss of a few percent of throughput would not have shown.
