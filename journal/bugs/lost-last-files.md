# A folder that had lost its last files restored an earlier moment without a word

**Found** by a model that read the journal for admitted faults at 363cd6d6.

**How it showed.** A restore of the latest moment succeeded, and `--overwrite` deleted the newer keys.

**Cause.** Only a later file showed that one was missing.

**Fix.** The follower keeps an empty file whose name says how far it has saved. A restore that cannot get there refuses, and names the revision to settle for. The revision is in the name, so that a tool which lists a folder before it copies gets a note that fits the files. A copy that is old as a whole is simply an older backup.

**Test.** `a_folder_that_has_lost_its_last_files_does_not_pass_for_the_latest`.
