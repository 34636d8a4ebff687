# After a power cut the newest tables had empty parity

**Found** by a model testing storage at 363cd6d6.

**How it showed.** After a power cut under writes, about 60 files of parity were empty, and many still were 20 s after the start. One flipped bit in such a table of `Meta` set the store aside.

**Cause.** Parity was written under its final name and never synced. Any file of that name counted as protection, until the scrub came by, up to 21 hours later.

**Fix.** Parity is written to a draft, synced and renamed, so it also covers the time for which the machine is off. Each start deletes parity that is too short for its file, as earlier releases may have left it, and makes it again.

**Test.** `a_start_replaces_parity_that_a_power_cut_has_left_empty`. The sync has no test of its own, since only a real file system's shutdown shows it.

**Cost.** One more sync for each table, manifest and file of values, and one of the folder, on the threads of the checkpoint and the scrub. That about doubles a checkpoint's syncs.
