# An open commit stalls members that start on a full disk

**Found** by `the_first_start_of_a_new_release_needs_no_free_block_either`, which failed once at `33e1484b` on crowded cores, and then in 2 of 58 further runs. It stayed open in 0.2.0, and the last section has the fix.

**How it showed.** All five nodes were killed just after a commit of 256 KiB, and another program then took every byte of their disks. Three or four of them logged that the reserve was used up within a second of their start, and no delete was served.

**Cause, read from the code.** A member that restarts inherits the open intents of its sources, whatever room it has. So one member that had not yet logged the outcome makes all the others store the intent again. It is larger than any of the files that are kept for the WAL, so their syncs wait for room.

**Wrong guesses.** That the store's measure of room called itself exhausted for ever, and that members fetched writes which they had missed. A member that had missed a finished commit did not stall in 16 runs. Two that had missed an open one stalled in 8 runs of 8.

**Why it is not fixed.** A member may not vote without those intents, so to decline them would leave the range without a majority too. It would only spare the node's other segments. A real fix keeps a larger file for the WAL, or has the member ask for the outcome before it stores the intent. The second changes the rules of a catch-up, which needs its model and fresh seeds.

**Tests.** `nodes_open_without_a_free_block_although_they_were_killed_during_a_large_commit` is expected to fail. The test that found the bug is about the folder's format, and now lets the commit end before the kill.

## The fix, after 0.2.0

The last of the WAL's kept files now has at least 2 MiB, which takes any request that etcd would. A write gets the shortest file that will do, so small ones leave that file alone. If none will do, the ballast itself is renamed to be the WAL's next file, which frees no block for the other program to take. Both tests above are ordinary ones again, and the first no longer waits before its kill.

To ask for the outcome first was not built. The outcome may need the votes of the very members that would wait for it.

**Cost.** Each store keeps 1.9 MiB more. To keep room for the largest commit would take 24 MiB for each of a thousand nodes on one machine, and several commits can be open. So a small store still waits for room after a commit of over 2 MiB, as `a_small_store_keeps_room_for_the_largest_request` shows.
