# Holes in the first eras

**The problem.** [Eras](eras.md) had passed their models and some thousands of random seeds. But a recovery that says it has lost nothing keeps the history and makes no leap, so nobody is warned if it is wrong.

**How it was found.** A model that had not written the code read the planner, and asked of each step in its argument which other mechanism could make it false. Each suspicion got a story in the simulator, which failed before its fix. Random seeds had missed them all, since each needs three particular nodes to be lost within one view.

## A later view had served

The argument was that a newcomer votes only after a majority of the seats has adopted its view, so that some signer would report it. It had three exceptions. In each, an acknowledged write was lost and the command said that nothing was. The stories are in `testing/sim/tests/holes/unseen_views.rs`.

| exception | the fix |
|---|---|
| The successor in a vacant seat counts that seat for itself, and asks only two others. The vacant member then counted again, for the view before. | A vacant seat does not count if any signer has accepted a newcomer. |
| The predecessor had adopted the view, and had let go of its copy. As a founder or an heir without a copy, it passed for one that had never voted. | A seat does not count if its signer knows a later view, or has caught up and has no usable copy. That also covers a damaged one. |
| A restarted member answers a learner without waiting for a sync, and so could forget the view in a power cut. | It waits, unless the learner has caught up in that seat before. |

One rule would have covered all three: a seat does not count if any signer has accepted a view that replaces its member. It lost, because a proposal that was never finished would then end the history, which is the fault of [late views](late-views.md) again.

## The others

- **A revision was served without a write that had been read.** A healthy range kept its history if all its members had signed, although it dropped an orphan. But a member shows a commit before it has synced it, and a power cut is the usual reason for a recovery. The model had no such exception, and now the code has none.
- **Consent grew.** The operator confirmed the loss of a few seconds that a holder lacked. The holder then stopped, and the command gave up all the older data without asking, since the kind of loss was the same. A loss now says up to when the writes are kept.
- **A spare stayed for good in an era that had come to nothing**, if it alone had installed a dead command's plan. It now follows a rival plan that most of its fellow signers have.
- **A member that knew of a rival line with its own epoch, or the next, did not make the range lossy.** This was shown only on hand-written inventories.
