# A gateway beside the application

## The problem

The ring rode out failures that an application with etcd's Go client did not. With three endpoints, 36% of its calls failed
while one was paused, and 15% while one had lost its peers. All three were gone after a median of 16 hours. With auto-sync,
`MemberList` led it to distant and departed nodes, and 28% of the calls were late.

## What was chosen

`torc gateway` is the ordinary node with one flag. The other option was a proxy that forwards calls to nodes. It was not built:
it needs its own discovery, hedging and names for writes, adds a hop, and a write still waits for a paused coordinator.

- **It never enrols.** Contacts already admit only enrolled nodes, and seats, witnesses, relays, founders and a recovery's
  signers are all chosen among contacts. So one rule keeps it out of nearly everything. Three jobs are taken by oneself or given
  to callers, and needed a condition each: the sequencer, a parent in a feed's tree, and the callers that a sealed node reports. The
  simulator panics if a gateway is sent a request or a job.
- **It is a new node in each run.** Nothing rests on its disk, so cloned machine images make no twins, and a rollback does no harm.
- **Its rows are in memory**, and are copied to one small file. It keeps its era there, so that a restart cannot take it back to
  the losing side of a recovery. It remembers 48 members where a node remembers 8, because nobody ever looks for a gateway.

## Windows

A replica's first narrowing allows each coordinator as few as four requests in a segment. A gateway may have 150 at the hot tail.
A fixed weight was rejected on paper, since a flood through the gateway would have it too. The weight is now each segment's usual
load at that gateway, learned only while the segment is calm. In the story of one busy second at 1,500 reads a second, a node
refuses more than 1,000, and a gateway fewer than a quarter as many.

## Threads

One gateway on two cores was offered 20,000 operations a second of the mix, with TLS, on loopback and a quiet machine, in three
runs of 15 s. On one thread it took 53 to 56 µs an operation before 9 nodes, and 80 to 93% were on time. Before 60 nodes it took 70 to
82 µs, and 59 to 69% were on time. Most of the rest were refused for a full window.

So each port of a gateway now has a thread. The protocol's thread is left with about 52% of the CPU time, the clients' has 35% and
the peers' 12%. A quarter of the first goes into unpacking values.

| nodes | on time, one thread | on time, three threads | CPU an operation, three threads |
|--:|---|---|---|
| 9 | 79.6, 93.0, 80.1% | 94.7, 91.4, 92.5% | 65 to 66 µs |
| 60 | 61.5, 68.7, 59.2% | 96.5, 96.3, 96.8% | 76 to 77 µs |

The second build also has other changes, and its 60 nodes had 15 cores in place of 11. **The aim is still missed.** The gateway uses
1.2 to 1.5 cores, yet 54 to 80% of the edits are refused for a full window. Whose window that is has not been found. The traffic begins
at its full rate, so the hot tail may never be calm for long enough to have a usual load. All nodes also shared one disk.

## A node that is cut off

It is cut off if it hears no majority of any segment that it knows, for 0.6 s if it hears nobody, and otherwise for ten seconds. A trial read was rejected, since one
lost segment would then close every node. A gateway always waits for ten, because its clients have nowhere to go. The nodes of a
site that is cut off as a whole refuse, but keep their connections, for the same reason.

| 900 calls of the Go client, three endpoints | failed | late |
|---|--:|--:|
| one endpoint loses its peers, before | 139 | 144 |
| the same, with a verdict after 1 s | 5, 5 | 9, 15 |
| the same, after 0.6 s | 1, 1, 4 | 7, 10, 7 |
| auto-sync on a healthy ring, now | 0 | 0 |

`MemberList` asks each candidate's `/health` at its client port, at most every five seconds. Gossip alone cannot tell that a donor
has forwarded only the peer port.

## With stock clients

Nine nodes at three sites, 20 to 60 ms apart, ran for 100 s with wrong suspicion. One was killed, one paused and one cut off, and
then all nine were replaced, three of them by `kill -9`. Each client had one gateway as its only endpoint. There were two runs on a
crowded machine, the second with threads for the ports. In that, 34 of the 39 late calls came one or two seconds after the pause
began. Whether the pause or the machine caused them is not known.

| client | calls | failed | late |
|---|--:|--:|--:|
| etcd 3.4's Go client | 10,000 | 0, 0 | 4, 35 |
| Python's aetcd | 6,000 | 0, 0 | 2, 4 |

A watch had every change once, and a lease and a lock with a TTL of 10 s lasted throughout. In the audit, the keys of a gateway
that was killed, paused or cut off in mid-commit were free after 0.53, 0.56 and 0.65 s.

## A hitch on an idle ring

That trial was repeated five times, for 130 s each, with everything on two cores of a machine whose load average was 60 to 280. Go's client was at the site that is 20 and 60 ms from the others, and Python's at the farthest.

| client | calls | failed | late |
|---|--:|--:|--:|
| Go | 13,000 | 4, 0, 0, 0, 0 | 19, 5, 6, 3, 5 |
| Python | 7,800 | 1, 0, 0, 0, 0 | 12, 12, 12, 10, 9 |

So Python's client missed 99.9% each time. In the last three runs its gateway logged only 2, 3 and 5 of those calls as late.

The failed calls were edits that both gateways refused in the same second, at 20 and 12 edits a second. That run kept no slow log. A stall of the shared disk fits it, and slow syncs do the same in the simulator.
A window that was not busy narrowed below 4, widened to 4 and narrowed again, and a gateway learns nothing below 4. These are the puts refused in three seconds of 10 disk operations a second:

| change | at 20 a second | at 100 |
|---|--:|--:|
| none | 43 | 221 |
| a gateway's requests wait for 1 s in place of 0.2 | 37 | 221 |
| a window that is not busy stops at 4 | 34 | 220 |
| from 4 on, a gateway has at once the load that it could learn | 38 | 143 |
| **the last two together**, which was taken | 0 | 0 |

The longer wait was the first guess, and only put the refusals off. The last three real runs above have the change. Simulated rushes on 12 nodes moved by less than one point at each of the four bottlenecks (one seed).
The aim of 20,000 a second could not be judged on that machine: three runs had under 2% on time, with the generator itself up to 1.3 s behind.

## Wrong guesses

- A gateway gossiped like any node. In the audit it reached both sides of a partition, so `torc status` found all nodes running,
  and did not call for a person. It now passes on no contacts, and the status follows them only if it begins there.
- A lone node closed its connections after a second, so that watches would move. But a watch is promised to wait out the loss
  of a majority, and a test said so.
- One second was the rule for every node. When three of five paused for four seconds, the other two refused calls that had
  been answered late before.
- It left that state only at its next round. A client that called in the 200 ms after the peers' return was turned away.
- One thread was expected to carry 20,000 operations a second.
