# A follower that was stopped in its first full backup reported success

**Found** by a model testing the operator's tools at 9c0982de.

**How it showed.** It said that the changes were saved, and exited with 0. Nothing could be restored from its folder.

**Cause.** Its ending looked only at the changes.

**Fix.** It fails if no full backup leads up to them. That goes for the full backup after a gap too.

**Test.** `a_follower_that_is_stopped_in_its_first_full_backup_fails`.
