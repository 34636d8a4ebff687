# A recovery that may lose writes ends the history

**How it showed.** After such a recovery, a read at any earlier revision of the range is refused as compacted, however recent it is and whatever holds it. A full backup that is under way fails, and
a following one has a gap. That breaks promises 32, 54 and 55. It was found by comparing the documents with their earlier state.

**The cause.** It is the price of [an earlier fix](given-up-history.md), without which a revision could read differently the second time, and a restore could give a state that never was.

**Why the promises cannot be kept in full.** Take two runs in which two members are cut off, the other three serve a read at some revision, and are then lost. In one run they have acknowledged a write below that revision,
and in the other they have not. The survivors' disks and all that they hear are the same in both. If they answer a read at that revision, the answer is wrong in the first run, so they must refuse it in both.
A hold cannot help, since it keeps versions only on disks that have them. A follower that has saved the lost write cannot go on without a gap either, because no series of changes in the ring undoes that write.
The test is `a_revision_that_only_the_lost_majority_has_served_outlasts_the_recovery`.

**What could be kept.** Up to their resolved timestamp, survivors with full copies on sound disks have every write, so they could serve those revisions. The test is `a_held_revision_outlasts_a_recovery_that_may_lose_writes`.

**An attempt that gave a wrong answer.** A view's forks already note that timestamp. So replicas were made to serve reads up to the lowest one among their forks, while watches stayed refused. The held revision was then read.
But a view keeps only its last eight forks. After the ninth recovery, the revision of a lost write was served, without that write. `no_later_recovery_brings_back_a_revision_that_was_given_up` shows that, and stays as a guard.
Writes can also be given up without any fork, as by consent to the loss of older data. A sound fix needs a second bound in every view, which each kind of loss, each merge and each catch-up would have to keep. The attempt was undone.

The first two tests are in `testing/sim/tests/holes/given_up_history.rs`, and were expected to fail. A recovery that loses nothing keeps the history (`a_recovery_that_loses_nothing_keeps_the_history`), and so do
all the segments that were not recovered.

## The part that could be kept

A model listing the bugs at 363cd6d6 counted the second test as merely unfixed. Views have since got the second bound, as the start of their gap, which every plan and merge widens. A lossy range's gap now starts at its best full copy's
resolved timestamp. It still starts at zero if older data is lost, a disk is distrusted, a copy lacks history, or another line of views is suspected, since that line may have shown any revision differently.

A gap from zero had also told the leases that rows were lost. That is now a bit of its own, in disk format 13. `a_held_revision_outlasts_a_recovery_that_may_lose_writes` passes, and random seeds judge each read below a gap against the old line's history.
An idle segment's resolved timestamp stands still soon after its last write, so later revisions of it are still refused.
