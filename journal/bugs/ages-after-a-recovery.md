# After a recovery, a backup of seconds ago was called years old

**Who found it.** A model testing the operator's tools at 3df282f5.

**How it showed.** After a recovery that may lose writes, `torc status` and the metrics gave the last backup and the oldest hold an age of almost two years, which would raise two alerts.

**The cause.** Such a recovery makes the ring's time leap. There were two functions for the age of a revision, and the one on `Report` did not leave the leaps out.

**The fix.** That function is gone. The metrics and the ring page use their node's leaps, and `torc status` fetches them with `GET /leaps`. A field in `Report` would have changed a packet.

**The cost.** One more call in `torc status`. Through a node of 0.2.0 it still shows the wrong ages.

**The test** is `a_recovery_that_may_lose_writes_does_not_age_the_last_backup`.
