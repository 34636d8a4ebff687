# A transaction was refused for going over the same rows too often

**How it showed.** A transaction that compared, counted or deleted one range of more than 32,000 keys in each of its 1,024 operations was refused as too large, although it was within every documented limit.

**The cause.** Each operation went through all the rows of its range, and [to keep the node from freezing](txn-freeze.md) the evaluation gave up after 33 million.

**The fix.** No operation goes over the same rows again, so the limit is gone. Conditions on one range share the least and greatest value of each field, and a set of its values if one of them needs that
(`request/column.rs`). The transaction's own writes are kept as a few disjoint spans, and the stored rows between those are found by binary search (`request/draft.rs`).
Spreading the old work over many turns would not have done, since it took longer than a request's deadline.

**The tests.** `a_thousand_deletes_of_one_large_range_are_answered` and the three beside it in `request/evaluate.rs`. Both new files have a test against a plain model.

**The cost.** The coordinator keeps one more copy of each deleted key while it evaluates, and two more entries in trees for each put.
