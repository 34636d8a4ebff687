# A killed restore's late write brought a deleted key back

**Who found it.** A model that tested the promises at 5a8072a8, in three of three runs on real processes.

**How it showed.** The network held one write of `torc restore` for a second, and the command was killed. A client created that key and deleted it. The write then arrived within the two seconds of the
command's lease, and the key came back. By reading, the leeway for busy keys could likewise replace a client's later write.

**The cause.** An addition was guarded by the key's absence, and a bulk file by its range being empty. Both can become true again. [The last fix](../bugs/writes-of-a-dead-restore.md) had bounded that by the lease, which is a timer.

**The fix.** A `Txn` takes `unchanged_since`. Its prepares carry that revision, and the walk that validates its reads also objects to any later version, tombstones included. It also objects if a range tombstone is later, or if
the replica has collected tombstones beyond that revision. A committed write has been locked by a majority, so every majority has a replica with its intent or its version.

Restores, imports and undos guard every addition and every file by it. Overwrites and deletes compare a `mod_revision`, which never returns, and drops had the guard already. So every guard is now final, and the leeway
and the second kind of guard are deleted. Additions may now also go without a name while the leases' range is down.

A command that is still running reads a new revision and tries again, halving its batch to find the key. It first asks the history whether an attempt without an answer had run.

**What was rejected**, all by reading.
- The check of drops, which searches the change index, gives up after about a minute's worth. A file may take two minutes on a slow link, and would then never get in.
- A compare that the coordinator evaluates would need its reads to show every tombstone, and validation to notice new ones. Pages leave tombstones out, and all transactions would pay.
- A field in each observation would be part of the intent, and so change the disk format. The guard is needed only until the lock is granted, so it is in the prepare.

**The cost.** A prepare has one byte more. A file takes one more read. `--overwrite` fails on a key that is rewritten in every round trip, as `torc delete-range` does.
A write that is under way for longer than `--history-secs` may be refused, and is tried again.

**The tests** are `the_late_write_of_a_killed_command_brings_no_deleted_key_back` and `a_running_command_adds_a_key_that_has_come_and_gone`. A model and the random runs [came later](../bugs/testing-guards-and-long-keys.md).
