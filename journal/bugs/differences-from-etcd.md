# Corners in which torc answers otherwise than etcd

These had been added to the list of differences in [the client API](../../docs/use/api.md), which made promise 37 weaker. That was found by comparing the documents with their earlier state.
They are bugs again. The tests are in `crates/torc/tests/watch/unlike_etcd.rs`, and each asks a real etcd too.

**A negative revision inside a `Txn`** was taken for the present, as it is outside one. etcd answers "compacted" if the branch that runs reads below -1, and torc now does so too.
The test is `a_negative_revision_is_refused_only_in_the_branch_that_runs`. The cost is that a client which has relied on the old answer is refused.

**Revision -1 inside a `Txn`** means the present in etcd until its first compaction, and is refused from then on. In torc it always meant the present. Such a read is now marked, and is refused once any client has compacted the ring.
The node learns of that from the replies to the read itself. History that expires by itself does not count. The test is `revision_minus_one_in_a_transaction_is_refused_after_a_compaction`.
The cost is that such a read is refused where it once worked, and shares no page with other readers.

**A transaction with several faults** could get the error of another one than etcd names. etcd checks the puts first, and then the revisions of the reads in their order. torc looked for a compacted revision first, then for one in the future,
and at the puts last. It now reads what a put needs before it looks at any revision, and a compacted revision no longer outranks an earlier one in the future.
The tests are `a_request_with_two_faults_gets_etcds_error` and `faults_are_named_in_etcds_order`, which sends every pair of eight steps to both. The cost is that a transaction which puts with a lease, `ignore_value` or `ignore_lease`
reads the present before it is refused for a revision.

**A fault behind a nested compare** could lose to a revision in the future, although etcd names it first. That showed in 6 of 4,200 random transactions. `Planner::plan` refused the revision while the condition was still a guess.
It now reads the present first, but only if it would otherwise refuse, so sound transactions read as before. The test is `a_fault_behind_a_nested_compare_is_named_in_etcds_order`.

**Four more** were found by a model testing the clients at 363cd6d6. `Resign` with `rev` 0 failed, `Proclaim` ignored the leader's `lease`, a negative `watch_id` was refused, and `Lock` with a missing lease had the code `NotFound` where etcd has `Unknown`.
All now answer as etcd does (`odd_calls_of_locks_and_elections_end_as_in_etcd`, `a_watch_may_have_a_negative_id`). The id -1 stays refused, since it marks a response for all of a stream's watches.
The fifth, that the header of a read of the past has that revision, is what the manual has always said of a read's revision, and programs may rely on it.

## What stays open

The tests of these are expected to fail.

**A key that one transaction writes twice has one event**, where etcd has two. etcd's rule against that has gaps, such as a put and a delete without an end, and torc lets the same transactions through.
The one event gives the right state (`a_key_that_a_transaction_writes_twice_has_two_events`). Three ways to a second event were worked through, and none was built:

- To make it up when the watch is served needs the value that was put. A version is stored under its key and its commit's timestamp, so that value is overwritten in the coordinator's draft and reaches no replica.
- To store both takes a second version under one timestamp. Merging by timestamp, catching up, comparing replicas and backups all rest on there being one.
- To commit in two steps would show readers the state between them, and to refuse the transaction would differ from etcd more.

**A transaction's events come in key order**, where etcd's follow its operations (`the_events_of_a_transaction_come_in_the_order_of_its_operations`). A watch is put together from the versions in several segments, so each version would have to store its place in its transaction.
That changes every stored row, bulk file and backup, and the rows that exist have no place to give. The events of one revision come in one response and have no key twice, so every order gives the same state. It was not built.

**Keys that tie in a sort** by version, revision or value come in key order. In etcd they do so only in lists of up to twelve. Beyond that their order is whatever Go's unstable sort leaves, which Go does not specify,
so it belongs to the compiler with which etcd was built and not to etcd 3.4 (`many_keys_that_tie_come_in_etcds_order`).

Rust's unstable sort was tried against etcd 3.4.23, built with Go 1.19, on lists of 13, 14, 40 and 41 keys, and matched on none. etcd does not agree with itself either: of thirteen keys it gave the tied ones as 6, 3, 0, 9, 12, and with a fourteenth key of another value
as 6, 0, 12, 3, 9. Only a copy of that release's sort, swap for swap, could match it.
