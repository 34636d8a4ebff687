# One transaction froze a node

**Where it was found.** In commit `fd46961`.

**How it showed.** One read-only transaction with 1,024 reads of a range of 500,000 keys kept a node's only thread busy for 35 s.

**The cause.** The evaluation copied the whole range for each operation, even after the answer had passed its limit. Counts and deletes did the same without adding to the answer.

**The fix.** The evaluation copies only the rows that it gives out or deletes, and stops once the transaction is sure to be refused. Large evaluations of different transactions run in
separate turns. The node now stands still for 0.3 s in that case.

**The tests.** Those in `crates/protocol/src/request/evaluate.rs`.

**The cost.** At first the fix also refused a transaction once it had gone through 33 million rows. That was a new limit, and [it is gone again](repetitive-transactions.md).

**One more case.** A delete of 1.5 million keys made all its writes before it was refused as too large, which took the node to 1,349 MiB and stopped it for 1.8 s. It is now refused
first, with 840 MiB and 0.4 s. It has a test in the same file.
