# The combiner

## The problem

One key took one commit at a time, which is ten a second between sites ([a crowd at one key](contention.md)). Wide transactions fared no better: on the
simulated bots' day a fifth of them were late. [Atomic adds](../../docs/use/api.md#atomic-operations) would have been useless at that rate.

Shared write locks, and letting a writer lock behind an undecided one, were rejected unbuilt. A key's `version` and `create_revision` depend on the write before, which may still abort, so a
recovery would have to follow chains. Instead one node evaluates the colliding writes in a row, and commits them as one ordinary transaction. Replicas, recovery and catch-up hardly know of it.

## Who combines

| option | verdict |
|---|---|
| The sequencer | It needs no naming and no succession. But all the bots' keys would leave one node five times over, at more than 100 Mbit/s by arithmetic. |
| A node that the replicas name in their refusals | Five replicas would have to agree, and keep state for it. |
| **A member of the segment, which each coordinator picks by the same hash** | Chosen. It is never a gateway, and an appointment now carries one byte for its site. |

A refusal names the key in the way. The coordinator forwards that write, and its next ones for as long as the combiner says that they meet others. Hints are by key, since in a
small ring one segment has all keys. Writers of eight keys or more collide somewhere else each time, so theirs are by range. A compare-and-swap is not forwarded for its own key: only one can win.

## A revision for each write

A batch is always stamped, so its revisions can be 4 µs apart. With the residues of other commits they would be 256 µs apart, which allows under 4,000 a second.
The commit timestamp is the **last** revision, so every mark, cursor and confirmation stayed right as it was. Only the two places where a reader passes a stamp need the first, which nine bits of the id give.

The obvious way to reserve revisions is to read the sequencer's clock once for each. That would push the ring's time ahead by up to 4 µs a write, since peers hear the clock before it
has paid that back. So a batch reaches back, as far as the last stamp, cut or passed reader.

## When the combiner dies

| option | verdict |
|---|---|
| The outcome is unknown | It would be so for hundreds of clients whose own nodes are well. |
| Callers confirm the batch's id before it is proposed | Every batch waits for the most distant caller, and for dead ones. |
| The members are listed in the Paxos value, and callers search the managers | It needs a new record, a new request, a fence, and rules for handing all that to new members. |
| **A ticket: an ordinary tombstone for each write** | Chosen. Locks, views, eras and garbage collection treat it as any row. |

No result is stored. A caller that finds its revision reads its keys just below it, and evaluates its own transaction again. The price is one more row for each write, and one more segment in each batch.
If that segment is down, writers take turns as before. If the combiner dies as well, the writes that it held stay unknown.

## Planning on guesses

A read before each batch would add a round trip, and would lose to any blind writer for ever. So a batch is planned on what the last one left, and on the guess that conditions hold and unknown keys are absent.
It locks blindly, and is evaluated again on what the locks found. If that needs a value it reads under the locks. If it then writes something else, its abort and its new prepares share a packet.

A transaction that names a range or is large cannot join, and its read of a busy counter would never hold. It uses the same exchange by itself, with read locks (`request/reservation.rs`), and stops the others meanwhile.

## What the first version got wrong

- **The next batch overtook the last one's decision.** The combiner yielded once so that the decision would leave first, but any reply ran it again sooner. The simulator has few inputs in a turn, and hid it.
  On real processes 176 of 397 attempts aborted, and the median was 198 ms. Now the decision leaves in the same step: no abort in 251, and 150 ms.
- **A doubt chose another combiner.** A slow batch had its combiner probed, the probe made it doubtful, and its rivals slowed it further. Four combiners fought over one key, and adds took 750 ms. Now only a probe that stays unanswered counts.
- **Combiners followed a stand-in sequencer to its site**, and the old one kept the key locked for members whose segment was dead. Adds took 1.3 s.
- **Two atomic operations on one key raised its `version` by two**, whereas replicas add one for each later write of a batch. So writers were told versions that were never stored. It was found by reading, since no
  random run commits such a transaction. Now a transaction raises a version once, which also fits its one event. Keeping such writers out of batches would have left them ten commits a second.

Nothing could be deleted. Wait-die is what orders two batches, and a batch among other writers.

## Measured

`torc-lab day calm --nodes 9 --rate N --bench-flag=--mix=KIND=1`, at three sites with donors' limits. All nine nodes shared four cores, on a machine with a load of 100 to 600, where a batch took about 80 ms
in place of the simulator's 50. Each row is one run, and every count was exact, with no write in doubt.

| a second | within 350 ms | p50, p99.9 |
|---|--:|--:|
| 1,000 adds to one key | 100% | 158, 289 |
| 1,000 puts to one key, two runs | 98.95%, 100% | 157, 455 and 163, 315 |
| 1,000 adds, the combiner killed or paused every 8 s | 77.2% | 213, 1,494 |
| the same for the sequencer | 93.0% | 201, 952 |
| 1,000 numbered keys; the pollers missed none of 110,000 | 99.33% | 186 |
| 4,000 adds, of which 2% were refused | 58.6% | 256 |
| 200 edits with one counter in each | 93.7% | 255, 753 |
| 500 of those, of which about 340 commit | 0% | 881 |
| 400 edits with one of 1,024 counters, and with none | 96.9%, 99.94% | 221 and 176 |

Nearly all the misses of numbered keys were refusals by a window. A forwarded write now gives up its place there; that run was not repeated.

**One counter in every edit cannot reach peak.** Every edit then leaves one node four times, in batches of 256 KiB, one at a time. Sixteen counters do not help, since they lie in one segment and have the same one or two combiners.
There must be several counters for each edit in progress, or the add must be a request of its own. Neither was run at peak.

| bots that are on time, in `torc-sim days bots` | before | after |
|---|--:|--:|
| 60 nodes with their share, which is 75 a second | 73 to 85% by site | 99.6 to 100% |
| 150 nodes, all 500 a second, links of 100 Mbit/s, 4 s after the start | not run | 7% at first |

## Beyond its capacity

In the second row the bots write 20 Mbit/s, and four combiners each sent 57 to 90, mostly as prepares that did not commit.
My first guess was that writers disagreed on the segment at the start of a range, and that batches were given up for segments which were only behind on the link.
So a range's combiner is now chosen at the common prefix of its keys, and a batch waits three times as long for a segment inside its range. At 250 bots a second that raised 71% to 92%.
At 500 it gave over 99% on 45 and on 90 nodes, but still 6% on 150.

A trace of every batch showed a circle. At the start no node has a hint, so hundreds of writers try alone, and a queue builds up. Batches of 256 KiB from several combiners then share one link.
Writers that wait too long are revoked or given back, and try alone again. They are senior, so the batches abort and are sent again. Half of all writers or more were revoked, and few batches committed.

1. **Batches fit the link.** One that waits for its locks 50 ms longer than the farthest site's round trip makes the next a third smaller, down to 32 KiB. A quick one adds an eighth.
2. **A surplus is refused early.** The oldest writer is refused once it has waited 50 ms, if at least 16 later ones fill a batch.
3. **Fewer write alone.** A range's hint lasts 15 s, not 5, and a wide writer is also forwarded after a conflict that names no key.

These are the bots on time a second, of 500, on 30 nodes with links of only 30 Mbit/s (`--seconds 6 --warm-up 3 --churn 0 --mix bot=500,busy=50,edit=30,read=50`). Each is one run.

| variant | on time |
|---|--:|
| none of the three | 0 |
| a first version, which went by the present round trip and shrank only after large batches | 53 |
| that without the first change, or without the second | 0, 0 |
| by the shortest round trip, with a wait of 100 ms | 142 |
| the same, down to 16 KiB, which would leave little room for small writes on slow machines | 160 |
| with 100 ms for the locks as well, and that without the third change | 90, 37 |
| as chosen, but down to 48 KiB | 80 |
| **as chosen** | 153 |

On the 150 nodes, **68 to 75% are now on time** by site. A wait of 100 ms gave 80 to 84% there, and 100 ms for the locks as well 88 to 92%, so the choice refuses some writes that could have been served. It holds up better in a real overload.
The site's own requests were 90% on time in that run, in which the categories were split 124 times and 231 seats moved. When a seat moves, the old and the new combiner still fight for a moment.
None of this has run on real processes, and one counter in every edit was not measured again. Smaller batches may lower its limit.

## Other days

These are the site's misses among 170,000 operations, with `--nodes 40 --seconds 20 --warm-up 6`. Each is one run, in which over 200 got no answer from their own node.

| day | before the combiner and other changes | now | now, with no forwarding |
|---|--:|--:|--:|
| ordinary | 221 | 231 | not run |
| bots, whose own share on time rose from 88 to 94% by site to over 99.6% | 281 | 310 | not run |
| breaking news, two seeds | 256, 358 | 327, 753 | 351, 746 |

So breaking news may have got worse, but not through the combiner. More reads wait behind a writer, and the cause is not known.

## An overloaded combiner

The story of a full link first had 119 of 500 writes on time, where 150 were hoped for. After later changes to the clock, the windows and repeats it has 91, and 395 refused, so its limit of 100 is missed too.
Both limits stand as tests that are expected to fail. What holds is that few writes are late: the rest are refused at once.
