# A lock's key was withdrawn after it was read beside a write

This is one of [several bugs](withdrawn-holders.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** A recipe got its key by name in a `Txn` that also wrote some other key. The key was withdrawn afterwards, although the README advised to get it by name.

**The cause.** A read is pinned afterwards, and is repeated if the key has gone meanwhile. A write cannot be repeated, so such transactions had been left out.

**The fix.** The name of a waiter's key tells its lease, and so its row. The branch that asks for such a key now begins by pinning it, if the key has that lease.
The test is `a_key_that_a_recipe_has_read_beside_a_write_is_not_withdrawn`.

**The cost.** Such a branch checks the lease of each key that it gets and whose name ends in a slash and a hexadecimal number, even in a nested branch that does not run. Only a real waiter's key takes a further round, and the leases' rows.
