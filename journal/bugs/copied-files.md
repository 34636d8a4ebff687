# A majority of folders that were copied file by file

**How it showed.** Most members of a group were restored from copies of their files, and passed their roll call as after a power cut. In a ring without spares, or cut off from all their witnesses, they then
answered without an acknowledged write. Likewise, most folders of a group could be carried to new machines at once and take writes there, of which [the folders that were left behind](restored-tokens.md) knew nothing.

**How it was found.** The old answers showed on real processes. That file copies could be told from a power cut came to light during the fix.

**The cause.** Only witnesses could tell an old disk from one that had lost power.

**The fix.** A disk records when its store's lock file was created, which no tool for copying files can set. If that time has changed, all the earlier runs wrote to other files. A member whose seat names such a run is
not vouched for in a roll call, like one whose disk is older than its seat. A minority of those rejoins as before. A majority waits, and `torc status` says that most disks are too old or are copies, until an operator runs `torc recover`.
The node touches that file after a sync, at most every ten seconds, so that `rsync` replaces it when it restores a folder in place.

**Why it is safe.** It only withholds a vote that was counted before. The time is believed only on ext4 and XFS, which keep it through a power cut. It stays the same when a container is made anew, when a
volume is mounted elsewhere, and when the folder is renamed within its file system.

**What was tried and dropped.** At first a group refused even if all its members were copies. Then a ring could not be moved or unpacked as a whole without an operator, which `folders_can_be_recorded_and_opened_elsewhere` demands.
So a group that consists only of copies is left to its witnesses, as before.

**What it cannot see** is a copy of a whole volume, a lock file that was kept or overwritten in place, and any copy on another file system. And once an operator has let the copies go on, the folders that were left behind are as dangerous as ever.

**The tests.** `a_whole_former_ring_that_is_restored_from_files_and_cut_off`, `a_majority_that_is_restored_from_files_waits_for_its_operator` and `a_majority_that_is_moved_at_once_acknowledges_nothing_without_its_operator` failed before.
Their controls are beside them in `holes/copied_files.rs`. `a_majority_of_copied_folders_waits_for_its_operator` uses real processes and `cp`.

**The cost.** To move most of a group's folders at once, but not all, now takes `torc recover`, although nothing is lost if they are the latest. A move of a whole ring can take it too, if some of its folders are copied and others are not, or if the
witnesses of one member stay away. The disk's lineage and a promise have changed their formats.
