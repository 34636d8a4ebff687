# A late write of a restore

**Where it was found.** It was already known at commit `fd46961`.

**How it showed.** The documents stated it as a limit. A node that hung with a batch of `torc restore` or `torc import` could run it long after the command had
sent it elsewhere and ended. If the batch's keys had been deleted since, they came back.

**The cause.** A batch was guarded by its keys' `mod_revision`. For a key that is to be added that means absence, which can become true again.

**The fix.** A batch that adds a key is a named request, under a lease that the command revokes at its end. Other batches compare revisions that never return,
and need no name. So `torc delete-range` writes no receipts, and still works on a ring that is full.

**The test** is `a_late_copy_of_a_write_does_not_bring_a_deleted_key_back` in `crates/torc/tests/copy/restore.rs`. It records what the command sends, and sends it again.

**The cost.** Each such batch reads its lease and writes a receipt, so it takes more round trips, and needs the segments of those rows to be in service and to have room.
A restore of 150,000 keys into five nodes on three cores took 7.2 and 9.5 s, where it had taken 4.1 and 4.6 s. The machine was busy, so those figures are rough.

**An interrupted command** at first left its lease behind, so a batch that was under way could still run for seven minutes. It now catches SIGINT and SIGTERM, and may take
up to 30 s to revoke the lease. The test is `a_write_that_is_under_way_when_a_restore_is_interrupted_does_nothing`.

After `kill -9`, a batch that has never run can still run once within those seven minutes, and add keys that are absent then, even if they were deleted meanwhile. It is not a copy of a write that has run,
but a write of unknown outcome, which any client that is killed may leave behind. Revoking the lease ends it sooner.

**A key that a client keeps writing** is now written by `--overwrite` with a name and no guard on its revision, once five guards have failed. So that write too can
run once after `kill -9`, over a later value. To be sure to get in, it must replace values that it has not seen.
