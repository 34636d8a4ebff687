# A rival's commit was sent to the recovered group

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**Replicas that differed for good.** A coordinator still sent a commit's writes to a recovered group if the commit seemed older than the recovery, as that of a paused majority does. That group had never had its locks, so nothing held its
resolved timestamps back. Members that had passed the commit skipped the writes, the others stored them, and reads through different nodes disagreed. The writes are now never sent to a line that has given up writes since they were locked.
If a survivor had the locks, the new members have inherited them, and the commit is finished as before. Otherwise it is among the writes that were given up.
A fork therefore needs no time any more, and nodes no longer store their clocks' jumps. The test is `a_commit_that_seems_older_than_the_recovery_is_not_given_to_it_either`.
The line that a ruling keeps still has its locks, and needs no writes (`a_commit_that_is_still_being_announced_survives_a_ruling_for_its_own_line`).
