# `--until` restored a much older moment after a follower had lagged

**Who found it.** A model testing bulk files and followers at 363cd6d6.

**How it showed.** A time just after a lagging follower's merge gave 1 of 40 keys, and the command printed the time that was asked for.

**The cause.** A merged backup had the last saved revision and the present date, and a restore took that pair for a reading of both clocks.

**The fix.** A merge now chooses the ring's present revision, and waits until that is saved, so its date is true. Folders have false dates already. So a time is placed by the real readings, also those in files before the full backup.
Its date counts only if there are none, and is refused if the next reading is far more revisions away than microseconds. Printed times go by the readings too.

Computing an earlier date from the revision was rejected. `--keep` relies on the date as a second clock, and a leap of the ring's time would have moved both.

**The test** is `the_date_of_a_backup_that_was_merged_in_a_lag_places_no_time`.

**The cost.** A follower that lags merges later by as much. A restore reads a file of changes or two more.
