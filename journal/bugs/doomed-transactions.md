# Transactions that needed a lost range kept a healthy key locked

**How it was found.** It showed on real processes.

**How it showed.** One segment had no majority. Four clients kept sending a transaction that put one key there and one in a healthy segment. Plain puts of the healthy key then took seconds, or were refused.

**The cause.** A transaction of puts locks its keys without reading them first. It held the healthy key for 1.6 s before it gave up on the other, and the next such transaction was older than any plain put.

**The fix.** A transaction with several segments reads first if a majority of one of them is doubtful to its coordinator. It then waits without any lock. The doubt only chooses between two correct ways.
A coordinator that has not heard of the loss still locks at first, and learns of it from that attempt. A transaction that [is in doubt](locks-of-a-commit-in-doubt.md#what-stays-open) keeps its locks as before.

**The tests** are `transactions_that_need_a_lost_range_do_not_keep_a_healthy_key_locked` and `direct_votes_that_need_a_lost_range_do_not_keep_a_healthy_key_locked` in `holes/commit.rs`.

**The cost.** If the doubt is wrong, the transaction takes one more round trip, and has no direct votes.
