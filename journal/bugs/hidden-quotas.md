# Quotas that `statvfs` does not show

A model testing 5a8072a8 put five nodes on btrfs subvolumes with a limit of 200 MiB each, and filled them. Five nodes exited in one run and three in
the other, with `Disk quota exceeded`, and they exited again when restarted. That breaks promise 71. There were two causes. From RocksDB only the text
"No space left on device" counted as a lack of room, and `statvfs` shows the whole disk, so no node ever counted itself full.

## The options

- **Only recognise the second error.** This was not built by itself, because of a trial on btrfs with a quota of 50 MiB, filled by a plain writer.
  `ftruncate`, `rename` and making a file all failed with `EDQUOT`. Only `unlink` worked, and gave the file's 10 MiB back. The ballast was released by
  shortening it, and the kept files of the WAL by renaming them, so neither would have helped. The store has to stay away from the limit.
- **Ask for the quota.** That takes `quotactl` for users and groups, an ioctl that needs root for btrfs, and something else for each further file system. Not built.
- **Hold the whole reserve in the ballast.** RocksDB's compactions borrow nothing from it, and would fail. Not built.
- **Probe by allocating.** Every kind of quota refuses `fallocate`. This was chosen.

## What a probe costs

These are single timings of a Python copy of the loop, on a shared machine with little else running.

| file system | asked for | got | time |
|---|--:|--:|--:|
| ext4 | 16 MiB | all | 2.2 ms |
| ext4 | 512 MiB | all | 5.5 ms |
| ext4 | 4.5 GiB | all | 125 ms, then 15 ms |
| btrfs with a quota of 50 MiB | 500 MiB | 47.7 MiB | 7 to 9 ms |

The syncs that followed took under a millisecond, although ext4 was mounted with `discard`. The first plan was to probe inside the measurement at each
sync, once the store had grown enough. The 125 ms ruled that out, so probes run on the checkpoint's thread and on the one that measures every five
seconds, and hold no lock that a sync needs. A start probes only 256 MiB. A store that does not grow, and has met no quota, never probes again.

## Giving up the ballast

Under a quota the ballast is deleted instead of shortened. The first version left it to the next measurement to grow it again. A test that kills the
nodes and then takes every free byte showed that to be wrong: one node of five was killed without any ballast, and could not start. The remainder is now
allocated at once, and the kept files of the WAL are deleted when it has run out.

## What is left

- A program that keeps taking every byte of a btrfs quota gets the whole reserve. The node then waits for room, and cannot start without some. A test shows that. In its first run some nodes also stopped on a refused write and started again.
- A probe near the limit takes all that is left for some milliseconds. The store's own checkpoints and compactions are kept apart from it, but another
  program under the same quota can have a write refused in that moment.
- A quota that is lowered, or used up by others, shows only at the next refused write.
- A quota that is lowered to less than the store takes without its ballast leaves no room for any write.
- Only btrfs was tried. A user's quota on ext4 or XFS should behave alike.

## Open: a node that is killed while its ballast is lent

`nodes_serve_and_open_when_another_program_has_used_their_quotas_up_on_btrfs` failed in a check of the release, and then in at least 8 of 28 runs on crowded cores. A node could not start. To pause the nodes during the first filling did not mend that. The sizes at each kill then showed that about one node in five had less than 1 MiB of its ballast, which we take to have been lent to a checkpoint or a start. A kill between deleting the ballast and allocating its remainder would look the same. The test took the free room before the restart, and so the reserve.

That is the first point of the list above, which is wider than it said: the other program need only write at the wrong moment. It is not fixed. The test now pauses the nodes during the first filling, takes every byte only from a node that had 1 MiB of ballast, and demands that in one round a majority had. Before that last demand was added, it passed 30 runs of 30 on crowded cores. **It is milder than it was, as a second reader confirmed.** `nodes_open_although_the_room_that_they_had_lent_was_taken_on_btrfs` imitates the loan by deleting the ballast, and failed as expected in 12 runs of 12.

That was [fixed after 0.2.0](reserve-on-btrfs.md), and the test is as it was before.
