# Judging runs in which an operator gives writes up

**The problem.** Random seeds never had a recovery that could lose a write, and the stories that had one switched the invariants off. So the
bugs of [the old recovery](eras.md) were found one at a time, by reading. The checker cannot simply be given such a history: a lost write is a wrong
answer to it, and the two sides of a mistaken recovery are two stores.

## The options

These were weighed on paper. Only the last was built.

| option | why it lost |
|---|---|
| Stop judging at the first loss | The bugs to be found all come after it. |
| Turn every earlier write into one of unknown outcome | An unknown delete then excuses any key that vanishes later, and healthy ranges could lose writes unnoticed. |
| Read every key just after the recovery, as the new beginning | That read races with the clients, and would settle the orphans before they meet one. |
| **Divide the history at the leap** | |

The leap keeps the revisions of two lines apart. So a new line gets only the earlier *puts* as writes of unknown outcome, and each entry that it
shows from below the leap is also added to the old line's history, as a read at the leap. The exceptions are the lossy ranges, and the keys whose
intents a node has said it dropped. That also checks the log. A transaction's outcome is compared across all eras, and the other invariants within one.

## What the models showed first

| model | what it tries | states in the tests | the largest run |
|---|---|--:|--:|
| `era/orphan` | one transaction, across one or two recoveries | 1,927,882 | 20,838,385 with five members |
| `era/seals` | three commands, and a signer that is rolled back | 748,414 | the same |
| `era/plan` | handoffs, thin seats, splits, merges and an old disk | 94,605 | 13,835,024 |

They refute 27 weaker rules. The first version of `era/orphan` failed with no flaw planted. It counted reads from before the seal, which the
argument on paper had not: a healthy segment can drop a write that a client has already read from a member that stays silent. Such a segment now ends its history too.

## Wrong guesses

- A page with a limit was taken to have read its whole span, and so to have served a lossy range's history. It reads only as far as it gets.
- Every lease was to end after a loss. A key stays if its lease's row was lost, so leases are judged only up to the first loss.
- A disaster could strike before the ring had been founded.

## What is not judged

A recovery gives up the silent disks whatever they hold. Together with an old disk that no witness gives away, that exceeds the promise, so the
faults begin no recovery while an old disk has yet to catch up. The healing does recover beside old disks, since nothing is silent then but what is destroyed.

## A newcomer that nobody living knew

In seed 91000175 a second disaster destroyed the last member, 0.6 s after a newcomer had joined through it and before that had met anybody else. No node could find the newcomer, so `torc recover` rightly asked for one more node.
The simulated operator only repeated the command, 110 times. After such a refusal beyond the budget it now restarts, with living seeds, a node whose seeds and contacts are all dead, as it does with gateways. What is demanded of the ring is the same.
The first guess, that a disaster just after the founding had left no record of the ring, was wrong.

## Judging the flags

Runs checked the announced ranges and revisions, but not whether a flag was due. At every plan, the simulator now looks for acknowledged puts that no signer has. If one is older than its range's last put by two history windows and ten seconds, the plan must have
asked for a flag. Only puts count from while some signer still got packets from a majority's worth of the silent nodes, since nobody can know what went on beyond a cut.

`a_recovery_announces_all_that_it_loses_and_leaves_equal_copies` has no such allowance. Its disasters now also follow cuts, and come with a survivor on an old disk or a restart of every node, and it fails unless it has met each of those.
