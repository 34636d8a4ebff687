# On btrfs the reserve was gone at a start, or freed nothing

**Found** by `nodes_serve_and_open_when_another_program_has_used_their_quotas_up_on_btrfs`, which was then [eased](hidden-quotas.md). A model testing the storage at 3df282f5 also saw a full btrfs without a quota serve no read for 25 s, once in 24 rounds.

**At a quota.** A node that was killed could not start if another program then took the free room. Any loan that the ballast could not cover deleted the WAL's kept files too, even for a checkpoint that could wait. So there was often nothing left to free.

Now only a write of the WAL or a start deletes kept files, and only as many as it lacks. Btrfs gets sixteen of at least 256 KiB, since a start may use one up. The test is as it was before, and `nodes_open_although_the_room_that_they_had_lent_was_taken_on_btrfs` is an ordinary test. To divide the ballast into files, as was proposed, turned out not to be needed.

The ballast was also deleted and grown anew under the quotas of other file systems, which can shorten it. That is now done only on btrfs, or after a refusal. It is untested, since no such quota was at hand.

**Without a quota.** A trial on a full btrfs showed two causes. To cut 4 MiB off a file that had been allocated in one call freed nothing, since an extent goes only as a whole. And whatever was freed showed in `statvfs` only after the next commit, so the store took its own probe for lost to a rival, and let checkpoints wait. The ballast now grows and shrinks in extents of 256 KiB there, and a loan that has shortened it syncs the file system. `as_root_the_ballast_frees_its_room_at_once_on_btrfs` shows that. The rare stall itself was not reproduced.

**What stays open.** A program that keeps taking every byte of a quota gets whatever is freed. Files with the attribute `NOCOW` were tried as a way to write without freeing anything. At a used-up quota, btrfs refused even to overwrite one block of such a file with `EDQUOT`, whether it had been only allocated or already written, and with or without direct I/O. It did the same under a lowered quota.

**Cost.** A small store on btrfs keeps 4.75 MiB more.
