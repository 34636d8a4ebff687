# A large delete overwhelmed the watchers' node

**How it showed.** With 4,000 watches of one range, a delete of 200,000 keys kept their node from answering for 17 s. With 100 watches of different ranges, it took the node to 1.6 GiB.

**The cause.** All the followers of a feed were answered in one turn. Each then went through all the changes on the node's thread, and one that stood in the middle of the batch got a
copy of its own. The batch was too large for the backlog, so it was read again for every few watches that found room. And a sweep counted only its rows' keys and values, which for deletions
is an eighth of the memory that they take.

**The fix.** One turn hands out about 300,000 changes, and further watches with more than 16 ask again after half a second. Other reads now wait 2.6 s at most. A backlog may keep one batch beyond its share. A sweep counts
what its rows really take, and the second case now peaks at 1.1 GiB.

**The tests.** `a_crowd_of_watchers_gets_a_transaction_of_many_keys_in_several_turns` in `testing/sim/tests/read_memory.rs`, and `small_rows_count_for_the_memory_that_they_take` in
`crates/protocol/src/watch/sweep.rs`.

**The cost.** Watches of different ranges read such a delete one after another, which takes about twice as long as before.
