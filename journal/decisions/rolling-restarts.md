# Rolling restarts

## Agreeing on a version

Connections are dialled on demand, with a request waiting, so another round trip of up to 60 ms for a greeting would make
it late. Writing in the oldest version until the answer comes fails between a release that speaks 1 to 2 and one that speaks
2 to 3. So each frame names its version, and for that first round trip the dialler writes every packet in each of its own.
The other side reads one copy. With one version, as between upgrades, this costs a byte a packet.

As a rehearsal, 15 nodes under load were replaced one by one with a build that spoke a made-up next version too. No answer
was wrong and the audit was clean.

## When is it safe?

"When the ring is whole" was the first thought, but 400 machines with 10% churn an hour are always mending somewhere.
`torc safe-to-stop` asks only about the segments that count on one node.

## What a restart cost

`scripts/restart-under-load 15 60 2000 20000` restarts a node every four seconds, under 120,000 operations in all.

| on SIGINT | errors | what they were |
|---|--:|---|
| Stop at once, and sync the disk with the sockets still open | 217 | reset connections, so unknown outcomes |
| Refuse new requests, finish those in hand, close, then sync (run beside the first) | 46 | refusals, with no effect |
| Send clients elsewhere as well | 19 | one refusal, and calls that met HTTP/2's GOAWAY |

The benchmark does not retry, so each of these is a miss. No run lost anything or gave a wrong answer.

**Lateness was not measured well**, since the cores were shared. The last run, the only one of the present code, fell in a
quieter minute and was 99.952% on time. The six before it, at a load of 60 to 130, were 86 to 99% on time, with a late load
generator too. Beside one of them that had 94.1%, a ring that was left alone had 96.4%.

The simulator has no such noise. With 25 nodes at three sites and a restart every four seconds, 0.07% of reads were late
without restarts and 0.9% with. A flag in a stopping node's packets, by which readers ask others first, made that 0.6%, or
45 late reads for each restart. The rest is probably the extra round that each new view costs. Restarts also doubled the bytes
that the balancer moved, which has not been looked into.
