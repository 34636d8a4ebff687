# A killed restore left its values in a scratch folder for good

**Found** by a model that read the journal for admitted faults at 363cd6d6.

**How it showed.** After `kill -9` of a restore from a follower's folder, a folder of sorted values stayed in `TMPDIR`. Each further try added one.

**Cause.** Only the command that had made a folder removed it.

**Fix.** A folder has a locked file. A command that makes a new one first removes its user's folders whose lock is free. A killed process cannot clean up, and RocksDB needs named files, so the folder does stay until the restore is run again. Only its user can read it.

**Test.** `the_folder_of_a_killed_command_is_removed_and_no_other`.
