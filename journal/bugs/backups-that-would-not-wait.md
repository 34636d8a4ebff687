# Backups gave up where they could have gone on

**Found by** a model checking a record against the promises at 6ae10142. Both also show at 363cd6d6.

**A backup that began while no node heard another failed at once**, although it is to wait five minutes for a range. The command leaves out the nodes that are cut off, and refused when that left none. It now begins with the nodes that it was given, and looks for more.
The test is `a_backup_waits_although_no_node_hears_another_when_it_begins`. The cost is that a ring which stays cut off is reported after five minutes.

**A folder could not be finished after a recovery that had lost nothing.** The command compared the eras' terms for equality. It now goes on if the ring's era descends from the manifest's, no writes to its keys have been given up since its revision, and that revision can be held.
The test is `a_folder_is_finished_after_a_recovery_that_has_lost_nothing`, and its control is `a_folder_is_not_finished_after_a_recovery_that_may_have_lost_writes`.
