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

## Writes that ran twice, and commands that waited for a lease

A model testing that fix found three gaps. After an outage of over two seconds, `--overwrite` took its own committed batch for a client's write, and repeated it over a later one. A restore that only adds
was safe from that by its long lease, so its writes could run for seven minutes after `kill -9`. And `delete-range` of healthy keys hung while the leases' range had no majority.

One lease cannot be both a short fence and a long memory. So every command now has the short one, and the ring's history is the memory. If an attempt got no answer and its receipt is gone, the command
watches one of the write's keys from a revision before the attempt, and reads all of them at each change. If they were once just as wanted, the write is done, and whoever wrote later wins. If the history no longer reaches back, the command fails.

A write whose guard can never hold again goes without a name if the ring refuses the lease or the named write for lack of a majority, as it already did for lack of room. A command that is stopped repeats such a write until it is answered, after which no copy can do anything.

A compare that sees tombstones would make every guard final. That is a new field of the API and a new rule of commits, and would still need the lease to stop a first copy.

No fix can close the last two seconds, since a node cannot tell a command that has just been killed from one that is about to read its answer.

The tests are `a_write_whose_answer_is_lost_with_its_lease_undoes_no_later_write`, `an_addition_that_arrives_after_its_command_was_killed_does_nothing` and
`healthy_keys_are_deleted_in_bulk_while_the_leases_have_no_majority`. The cost is one more read of one key for each page of a megabyte.

A model testing this found a price. If a client calls `Compact` while the command's link is down for seconds, the history cannot answer, and the command fails where the long lease let it go on. [That is mended](restore-beside-a-compaction.md).
