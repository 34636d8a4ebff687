# The first key was not kept if the read had a filter

**How it showed.** A `Txn` with a write asked for the first key of a queue, and was shown that of a `Lock` call which was then cancelled. The key was withdrawn, so a recipe that had gone on with it
was a second holder. That took a filter by revision, or a client that may write the key but not the whole range that it reads. It was found during the earlier fix, which left it as a known issue.

**The cause.** Such a transaction [pins the first key itself](first-key-beside-a-write.md). But the filters and the client's rights were known only to the API, so the evaluation could not tell which key
the client would be shown, or whether it could own it. It was told to pin nothing.

**The fix.** The read now carries the bounds of the revisions, and the ranges that the client may write. The evaluation pins the first key within the bounds, if it lies in those ranges. A key that
`max_create_revision` has hidden is no longer pinned either.

**The tests** are `a_key_that_a_filter_has_shown_as_the_first_beside_a_write_is_not_withdrawn` and `a_first_key_that_is_read_beside_a_write_is_kept_only_for_a_client_that_may_write_it`.
`a_cancelled_call_leaves_the_queue_if_the_filters_have_hidden_its_key` checks that nothing else is kept.

**The cost.** These transactions take one more round too if the key that they show is named after its lease, and then need the segment of its `attached` row. A key that the transaction has itself written has no revision yet, so
it [can be unknown](overpinned-waiter.md) whether a filter by `mod_revision` admits it. The next key is then pinned as well, although it may not be shown.
