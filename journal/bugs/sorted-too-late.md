# Small answers were refused as too large

**Who found it.** Two models at 363cd6d6, one testing reads and one checking a record of calls.

**How it showed.** A `Txn` that asked four times for one key of a range of 70 MB, each by another order, was refused as over 256 MiB. A named write that read the newest key of 6 MB was refused as over 4 MiB.

**The cause.** Sorting, filters and their limit were applied only when the answer was translated. The evaluation counted, and a receipt held, the whole range for each operation.

**The fix.** A read carries its `Selection`, and the evaluation drops all that this is sure to leave out. The transaction's own revision is not known then, so entries that it has written stay, and the same code runs again on the answer.
Entries that are dropped still count for the work that they take, which keeps a turn short.

**The tests** are `a_named_write_reads_the_newest_key_of_a_large_range`, `a_range_that_many_operations_sort_counts_once` and `pruning_before_the_commit_changes_no_answer`.
