# Replicas that had missed a bulk file could not be put right

**Found** by the models that showed [the nested files](nested-files.md) and [the race in the store](half-ingested-file.md) at 363cd6d6.

**How it showed.** `torc verify` named the keys, and the manual said to have the odd node leave and join again. But a newcomer may copy the very replica that has the gap, and each member may lack other keys.

**Fix.** `torc verify --repair`. Where a page's digests differ, the node gathers that page's rows from all members, as of the compared revision, and gives each the newest versions. A member stores them only while that revision is readable.
It then still has every later tombstone, so no later write or deletion is undone. Revisions, versions and leases stay as they were.

To have the command put the values again was rejected. The guard of such a put is evaluated by replicas that disagree, and cannot tell a gap from a deletion that has just happened.

**Test.** `verify_finds_and_repairs_the_bulk_files_that_replicas_of_format_11_have_missed`. Its folders were recorded with the release build of 363cd6d6, on five nodes with `--history-secs 5`. Three times, a file with two keys was loaded, two nodes were cut off for 12 s,
and a second file was loaded into the gap within the same second. Each time other nodes were cut off, so every node lacks something.

**Cost.** Two requests in the protocol. A key that only some replicas have counts as present, so one returns whose deletion had answered that it did not exist. Watchers and following backups are not told of a repair. Two values of one revision are only reported.
