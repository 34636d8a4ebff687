# Values that nobody had asked for

**Where it was found.** In commit `fd46961`.

**How it showed.** A `DeleteRange` of 200,000 articles of 15 kB timed out at every attempt, and made other keys unreadable for up to 15 s. Once
[loads were bounded](unbounded-loads.md), so did a deletion or an overwrite of some hundreds of values of 4 MiB.

**The cause.** A version's metadata and its value are one row, and the store could only give a row whole. So each replica read every value to count its
key, again to validate it, and again to copy it into history, mostly on the node's thread.

**The fix.** The pointer to a large value also holds its first 32 bytes, and the store gives such *heads* without the value. A new change, `Retire`, has the
checkpoint hand a pointer from `Current` to `History`. [Storage](../../docs/design/storage.md) has the details. The deletion now commits in 8 s, with five
nodes on three cores. A limit on the bytes that a commit replaces would have been simpler, but would have lowered a documented limit.

The tests are `testing/sim/tests/unread_values.rs`, which counts the bytes that replicas ask for, and `crates/storage/tests/heads.rs`. The simulator's
store gives only the 32 bytes, so every seed checks that no reader takes a head for a value.

**The cost.** The disk format has changed: a pointer is 32 bytes longer, and the WAL has one more action. A read that races with the overwrite of a key that
was not in memory may have to fetch the old value on the node's thread.
