# A recovery hid a committed key from scans

**Who found it.** Seed 320001944, one of 5,300 fresh ones shortly after 6ae10142.

**How it showed.** At a node's start after a recovery, the invariant "a saved run of tombstones hides" a key failed.

**The cause.** A plan is installed in one batch, whose writes cannot be read until it ends. The commits that the plan names were applied inside it, and storing a version reads the store.
So a deletion that looked around for a run of tombstones did not see a key that an earlier commit of the plan had created, and saved a run over it. Scans hop over such runs.
By reading, two versions of one key went wrong too: the second did not see the first, which was then missing from the history.

**The fix.** The commits are applied before the batch. They have committed whatever becomes of the plan, so a crash in between only leaves a node that has heard their outcome.
A batch that can be read would have needed a second implementation of every kind of change.

**The test** is `a_key_that_a_plan_creates_among_deleted_ones_is_listed`.

**What is left.** A run that an earlier recovery has saved stays until one of its keys is written, or the replica is replaced.
