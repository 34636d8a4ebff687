# Holes in the first eras

**The problem.** [Eras](../decisions/eras.md) had passed their models and some thousands of random seeds. But a recovery that says it has lost nothing keeps the history and makes no leap, so nobody is warned if it is wrong.

**How it was found.** A model that had not written the code read the planner, and asked of each step in its argument which other mechanism could make it false. Each suspicion got a story in the simulator, which failed before its fix. Random seeds had missed them all, since each needs three particular nodes to be lost within one view.

## A later view had served

The argument was that a newcomer votes only after a majority of the seats has adopted its view, so that some signer would report it. It had three exceptions. In each, an acknowledged write was lost and the command said that nothing was. The stories are in `testing/sim/tests/holes/unseen_views.rs`.

| exception | the fix |
|---|---|
| The successor in a vacant seat counts that seat for itself, and asks only two others. The vacant member then counted again, for the view before. | A vacant seat does not count if any signer has accepted a newcomer. |
| The predecessor had adopted the view, and had let go of its copy. As a founder or an heir without a copy, it passed for one that had never voted. | A seat does not count if its signer knows a later view, or has caught up and has no usable copy. That also covers a damaged one. |
| A restarted member answers a learner without waiting for a sync, and so could forget the view in a power cut. | It waits, unless the learner has caught up in that seat before. |

One rule would have covered all three: a seat does not count if any signer has accepted a view that replaces its member. It lost, because a proposal that was never finished would then end the history, which is the fault of [late views](late-views.md) again.

## Nodes that are out

A node that heard of a later era exited and wrote nothing, so that a mistaken recovery could be undone by starting it again. That had two faults. Restarted behind a cut, a majority of such nodes served stale reads, where the old design had stayed halted. And after an undoing the real ring was still in the old era, so one forgotten node of the discarded side stopped all of it again.

A file that marks the folder, with a step to remove it, would have mended only the first. Instead the node signs the seal of the era that has left it out. It then does no work until its own side is recovered, and that begins a sibling of the discarded era, which ignores it. The command asks for `--not-a-partition` there, since it makes a second ring if the other side still runs.

## The others

- **A key that most of a group had lost to damage was filled from the rest**, without its last write and without a word. A roll call excuses founders and heirs with empty disks, and a hole counted as one. Every member is an heir until the first change of view after a recovery.
- **A revision was served without a write that had been read.** A healthy range kept its history if all its members had signed, although it dropped an orphan. But a member shows a commit before it has synced it, and a power cut is the usual reason for a recovery. The model had no such exception, and now the code has none.
- **A repeat reused the last plan's leap** if no signer of a lossy range had installed that plan, since the range could then not have served. But a disk that was copied during the pause looks the same much later, and the history then went on without the lost writes. Every plan that loses anything now leaps, which is rarely twice in one command.
- **Consent grew.** The operator confirmed the loss of a few seconds that a holder lacked. The holder then stopped, and the command gave up all the older data without asking, since the kind of loss was the same. A loss now says up to when the writes are kept.
- **A spare that had missed the release of a later seal waited for good**, since no survey found it. A random seed showed this. Nodes now remember the signers of their plan that still call.
- **A spare stayed for good in an era that had come to nothing**, if it alone had installed a dead command's plan. It now follows a rival plan that most of its fellow signers have.
- **A member that knew of a rival line with its own epoch, or the next, did not make the range lossy.** This was shown only on hand-written inventories.

## What was not changed

- **A commit that the signers of a lossy range have only accepted is dropped**, which the old design kept. Their disks are the same as in the run in which the lost managers aborted it, and its client was told so. To keep it would trade a loss that the operator has confirmed for a write that never happened.

## The second attack

Three suspicions had been left on paper, as needing several rounds and a further fault. All three were real, and reading them again gave a fourth. In each the command said that nothing was lost.
The first has a story in `seals.rs`. All have tests on hand-written inventories, and all but the second are flaws of the models `era::repeat` and `era::plan`.

| hole | the fix |
|---|---|
| A witness that had installed a plan no longer objected to an old disk that had not. The repeat counted that disk. | The plan's summary says which signers were refuted. That also outlasts the witness's death, which keeping its rows would not. |
| A spare that had installed a plan likewise forgot that it had heard of later views. | The summary lists those epochs, until the range has a higher one. |
| A repeat counted a seat that the first plan had found empty, although its node was cut off by then. There the node made a majority with the silent ones, and both sides served. | The empty seats' nodes must sign again. |
| A learner voted, went back to an older disk, and was seated again. The view then named the new run, so the witnesses' objection was spent, and the predecessor counted for the seat. Heirs and excused members passed for empty in the same way. | A stay with a gap does not count, as in a catch-up. An heir's disk must speak for the run that signed, and an excused member's for all its runs. |

The last had been put down as the trust that every rebooted disk gets. That was wrong, since that trust ends at an objection. The price of the last two fixes is that a bare majority with a learner in it is more often called lossy.

One suspicion was wrong. A survey does find a spare that has missed the release of its seal and has been forgotten, since the spare calls its old contacts.
