# One transaction froze a node

**How it showed.** One read-only transaction with 1,024 reads of a range of 500,000 keys kept a node's only thread busy for 35 s.

**The cause.** The evaluation copied the whole range for each operation, even after the answer had passed its limit. Counts and deletes did the same without adding to the answer.

**The fix.** The evaluation copies only the rows that it gives out or deletes, and stops once the transaction is sure to be refused. It also counts the rows that it goes through, and
refuses the transaction as too large after 33 million. Large evaluations of different transactions run in separate turns. The node now stands still for 0.3 s in that case.

**The tests.** The three in `crates/protocol/src/request/evaluate.rs`.

**The cost.** A transaction that compares or deletes one range of more than 32,000 keys in each of 1,024 operations is now refused. That is more than ten times
the 256 MiB that a node may have to read for an answer, if each operation's rows are counted. It was not a limit before, so it counts as an open bug, and
`a_thousand_deletes_of_one_large_range_are_answered` is expected to fail. Spreading one evaluation over several turns would mend it, and has not been tried.

**Two more cases.** A delete of 1.5 million keys made all its writes before it was refused as too large, which took the node to 1,349 MiB and stopped it for 1.8 s. It is now refused
first, with 840 MiB and 0.4 s. And the comparisons of one long written key with many long rows were not counted. Each has a test in the same file.
