# Damage at the end of a timeline

**Where it was found.** In commit `fd46961`.

**How it showed.** With a flipped bit in the last block of `History`, `ChangeIndex`, `Deletions` or `TxnRecords`, a node exited at every start, and set nothing aside.

**The cause.** The store read the ends of those tables after its recovery had returned, and only recovery sets a damaged store aside.

**The fix.** Recovery reads them. The test is `a_flipped_bit_at_the_end_of_a_timeline_sets_the_store_aside`, in `crates/storage/tests/damage.rs`. It cost nothing.
