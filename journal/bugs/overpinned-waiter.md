# A waiter's key was kept although nobody was shown it

**How it showed.** It showed on real processes. The holder of a lock sent a `Txn` that put its own key and asked for the first key of the queue with `min_mod_revision` 1, and was shown its own key.
The waiter behind it then cancelled its call, but stayed in the queue. That breaks promise 49.

**The cause.** It came with [the pins for reads with filters](filtered-first-key.md). A key that the transaction has written has no revision yet, so any filter was taken as one that might hide it, and the next key was pinned.

**The fix.** A commit is never earlier than what it has read. So a minimum that is no higher than the latest revision among the queue's keys surely admits it. A higher one hides all the other keys.

**The test** is `no_waiter_is_pinned_behind_a_key_that_the_commit_is_sure_to_show` in `request/evaluate.rs`.

## What stays open

With `max_mod_revision`, the answer can depend on the commit's timestamp. That is chosen after the pins have been written, and to pin too little could give a lock two holders. So the next key is still pinned, and stays until it is unlocked or its lease ends.
`no_waiter_is_pinned_behind_a_key_that_a_distant_maximum_admits` is expected to fail.

## A maximum that is out of reach

A maximum that lies over a hundred leaps or years beyond the queue's newest revision now counts as admitting the commit. That covers what clients send for "no limit", such as 2^53 - 1, and the test above passes.
A maximum in the nearer future is as undecided as before: `no_waiter_is_pinned_behind_a_key_that_a_maximum_an_hour_ahead_admits` was expected to fail.

## Any maximum

The evaluation now takes the commit to come at once, and notes up to which timestamp its choice holds. The coordinator checks that under the locks, and tries again if the maximum has passed meanwhile. That replaces the rule of a hundred leaps.

The test above passes, and `a_waiter_is_pinned_exactly_if_a_maximum_ahead_hides_the_holders_write` moves the maximum across the commit. The cost is that such a transaction takes neither a stamp nor direct votes.
