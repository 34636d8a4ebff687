# A guarded transaction dropped a later write

**Who found it.** Three models that tested transactions, clients and a recorded load at 3df282f5, each by itself.

**How it showed.** A `Txn` with `unchanged_since` dropped a range, and named a later revision or none in the drop's own field. It succeeded, and deleted a key that had been written after its guard's revision.

**The cause.** Replicas check a guard along with the reads that a commit validates, and a drop reads nothing. [The last fix](guard-of-unread-keys.md) listed the operations that may leave keys unread, and ended in a wildcard. The simulator's clients never guarded a drop.

**The fix.** `types/guard.rs` now says of every operation what it names and whether the replicas check that, without a wildcard. When a guard takes effect, the evaluator lowers the revision of its transaction's drops to its own, which needs no read. It does not do so in the translation, because the drop's own revision must still be refused if it lies in the future.

**The tests** are `a_guard_covers_the_range_that_its_transaction_drops` and the random runs, whose clients now guard drops.
