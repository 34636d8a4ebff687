# A queue's first key was withdrawn after it was read beside a write

This is one of [several bugs](withdrawn-holders.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** A `Txn` ended the holder's turn and asked who was next. It was shown the key of a cancelled call, which was withdrawn afterwards.

**The cause.** Nobody knows beforehand which key will be first, so no pin could be put in front of that read.

**The fix.** The evaluation of the transaction pins the key that it finds, as it keeps a lease's other rows. The test is `a_key_that_has_been_shown_as_the_first_beside_a_write_is_not_withdrawn`.
A transaction that may join the queue pins nothing in this way (`a_cancelled_call_leaves_the_queue_although_a_joiner_has_seen_it_first`). Filters and partial rights [were dealt with later](filtered-first-key.md).

**The cost.** If the first key is named after its lease, such a transaction takes one more round, and needs the segment of the `attached` row.
