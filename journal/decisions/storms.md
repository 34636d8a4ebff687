# Storms after a change of the sequencer

## The problem

[On 396 nodes](capped-fleet.md) a live sequencer was deposed about once a minute, often by several rivals, and most edits were then late for 5 to 20 s.
That run's counters show how it began. In the worst 5 s, a fifth of the nodes counted 1,700 clashes of residues a second, and only a seventh of their commits had a stamp.

Stamps have two residues, chosen by the term's parity. Rivals have the same term, and a sequencer that corrected its remoteness took its predecessor's parity. A writer that clashed **went on without a stamp at once**.
One such writer in a range made a reader fence, and fences held up all other writers. After a failed fence the reader's next attempt met whoever had written meanwhile, so it fenced again.

## What was changed

1. **Writers.** One that clashes tries the other residue, and just after a change it keeps its stamp through ten clashes. A correction keeps the parity.
2. **Readers.** A few unstamped writers among many stamped ones no longer call for a fence at once. Just after a change a reader tries for 1.5 s without one, and after a failed fence it tries twice.
   A replica also asks a former sequencer for its writers' outcomes. When the office and a seat of the tail moved together, that and going straight to the next cut took the worst page from 820 ms to 415, in two seeds.
3. **Succession.** A witness waits 130 ms beyond a round trip, not 25, and up to 70 more by lot. Less central sites wait longer. Gossip of a silence starts the same check, where it used to depose at once.
   A caller gives a silent or new sequencer twice as long before it does without.

## In the simulator

Three rivals took over at once among 30 nodes with 1,000 edits, 1,000 pages and 400 newest pages a second. Each row is one run of a calm day, patched to do that.

| | commits without a stamp | prepares deferred | fences dropped |
|---|--:|--:|--:|
| neither of the first two changes | 69 | 3,253 | 60 |
| the readers' alone | 70 | 3,476 | 21 |
| the writers' alone, or both | 0 | 0 | 0 |

So the writers' change does the work there. The readers' showed when the central site returned, where three of four seeds had deferred 1,700 to 3,600 prepares although every writer had a stamp. Now none does.

These are the operations missed on 45 nodes with 5,000 edits, 4,000 pages and 2,000 newest pages a second, and processors that take 13 µs a message. Each is one run of 6 s.

| | before | after |
|---|--:|--:|
| three rivals | 1,054, with 15,700 prepares deferred | 134, with none |
| the sequencer dies | 661, with none refused | 3,204, with 991 refused |
| it pauses for 150 ms | not run | 1,036 |

**So a real death costs more than it did.** With a patience of 225 ms, the first choice, it cost 5,975. The 1,700 commits that had piled up were recovered at once, and the tail narrowed its window. The patience was therefore cut to 130 ms.
The day `power-loss-sequencer` on 30 nodes misses 72 operations, where it missed 19.
A pause of 150 ms on the 45 nodes deposed nobody and set no fence, but 578 requests for stamps got no reply. The likely cause is that the simulator drops what overflows a paused node's inbox.
One machine in 400 dies every few hours, and the hiccups came every minute. A broken connection could tell the two apart for a killed process, and was not tried.

**The simulator's storms ended within two seconds, so the long ones were not reproduced, and none of this has run on real machines.** The stories are in `testing/sim/tests/succession.rs`.

## One overloaded member

Any overloaded member used to end all early hedges in its view. Now a reserve is asked unless it, the coordinator or too many members to leave a majority are overloaded.
With one member taking 60 ms a turn, 47 of 500 reads were late, and now none is. The five rushes hold as before.

## Busy gateways

A gateway learned its usual load only while no member was overloaded. It now learns while the window is at least 4, which holds no ordinary node back, but only up to 64 requests unless the window is open.
Only unit tests show that.

## Not mended

[A later entry](members-of-the-tail.md) found other causes for both.

- **The newest pages after site a's return.** By the run's samples, a's node was back at the tail's load only after a minute, while the office had returned at once and a member at b was starved. Snapshots also kept meeting changed views.
  That suggests distance and not a storm, but was not reproduced.
- **The slow replica** called itself slow in about three of five samples. Its thread was near the 60% of a core above which no node does. Time spent well takes as much from the count as time spent slow adds, so two minutes become eight or more.
