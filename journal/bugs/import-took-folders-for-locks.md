# An import took any folder called `read` for a lock

**Who found it.** A model testing [the final comparison](../decisions/import-ends-by-comparing.md), which had caused it.

**How it showed.** Servers put their keys `db/read/HOST` again and again under new leases. Every import failed, because one of those "would be further ahead in the queue of its lock".

**The cause.** Any leased key in a folder called `read` or `write` counted as a waiter of a read-write lock. A key that has left an ended lease is written late, and so behind younger ones.

**The fix.** etcd's read-write lock puts each key once, and a key that has changed its lease was put at least twice. So the comparison checks the order of such a key only if its version is 1, or if its name ends in its lease's id. All of them are still written in order where that is possible.

**The cost.** If a home-made lock uses such folders and updates its keys, a resumed import no longer notices that it has changed their order.

**The test** is `keys_that_change_their_leases_in_a_folder_called_read_are_no_lock`.
