# The guard missed keys that a transaction named but did not read

**How it showed.** A `Txn` with `unchanged_since` wrote although a key had changed that it named in its failure branch, beyond a read's limit, or in a read of the past. The guard is checked along with the reads that a commit validates, and those make none. [At first](testing-guards-and-long-keys.md) only the documents were changed.

**The fix.** `Transaction::guarded` adds a condition that is always true for each such range, and for all that a nested transaction names, unless the range is compared already. So the replicas and the messages are unchanged, and the checker now holds every named key to the guard.

**The cost.** A guarded write that reads a page with a limit now reads the keys of the whole range, and is refused if they do not fit into a commit. A restore pays nothing, since it compares every key that it names.

**The test** is `a_guard_covers_every_key_that_its_transaction_names`.
