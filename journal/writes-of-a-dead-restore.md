# A restore that had ended still replaced and deleted keys

**Who found it.** Two models at 363cd6d6, one testing suspected losses and one testing backups.

**How it showed.** A node hung during `--overwrite`, and the command got SIGHUP or lost its machine. When the node went on, keys that a client had written since went back to the backup's values. And after Ctrl-C, a batch that a proxy had held deleted 20 keys, even 450 s later.

**The causes.** Since c5872ccd a busy key was written with a name and no guard. The name's lease lasted 420 s, and only SIGINT and SIGTERM revoked it. Batches that only replaced or deleted had no name, and nor had drops.

**The fix.**
- Every write has a guard again. For a busy key it admits the version that was seen and those within a leeway after it. The leeway begins at 1 ms and doubles until the write gets in, up to 2 s. However late that write runs, it replaces nothing newer.
- Every batch and drop has a name. Only when the ring has no room for one does an exactly guarded write go without.
- SIGHUP and SIGQUIT revoke the lease too, unless they are ignored, as under `nohup`.
- The lease lasts 2 s, and is renewed over connections of its own. A command that loses it takes one four times as long, and repeats the write, which its guard allows.

A restore that only adds keys keeps the lease of 420 s. With the short one, a model testing this fix cut the link for 4 s, and a batch ran again and brought back a key that a client had deleted.

**What was rejected.** The exact guard alone cannot restore a key that is written more than once in a round trip. To have both, the ring would have to hold the key's writers back while it waits for a client, which nothing in the protocol does.

**What remains.** No node can tell a command that was killed just now from a live one. So a write that is under way at `kill -9` may run until the lease has ended, as any client's may.
It can then add an absent key, delete an unchanged one, or replace a write within the leeway.

**The tests** are `a_restore_that_is_killed_over_a_busy_key_replaces_no_later_write`, `a_deletion_that_arrives_after_its_command_has_ended_does_nothing` and `a_restore_that_loses_its_lease_goes_on`.

**The cost.** Overwrites and `torc delete-range` now write receipts, and need the segments of their lease to be in service. A busy key takes some twenty attempts more.
