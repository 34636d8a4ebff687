# A large delete kept nodes silent for seconds

**How it showed.** During a `DeleteRange` of 200,000 keys, nodes answered nobody for up to 3.5 s on crowded cores. With 4,000 watches of the range, or 1,000 quiet watches of other ranges, it was 2 to 3 s on cores to spare.

**The causes and their fixes.**

- The decisions for all of a node's segments came in one packet, and were applied in one turn. The store then got 64 MiB ahead of the disk, and held the node up for a checkpoint. Large steps of commits now wait in
  `node/commit_queue.rs`, which lets about 8,000 rows through in a turn, and waits for a sync after 16,000 have been stored. That is safe, since the network may delay any request for as long.
- The runtime looks at the sockets only when no task is ready, or after 1,024 have run. The driver and a call with many watches kept each other ready, in steps of a tenth of a second. The driver now has the sockets looked
  at every 20 ms (`driver/giving_way.rs`), and takes input for at most 100 ms of each kind in a turn. A call pauses after 50,000 changes, and after a turn that has handed out 100,000 the node serves no large batch for 20 ms.
- Each write was compared with every range on which a feed slept. A replica now remembers the gap between those ranges in which the last write fell. Writes are also found in a range by binary search, where they used to
  be compared with each lock on a range, and with each segment of their transaction.

**The tests.** `a_large_delete_is_applied_in_several_turns`, `large_steps_wait_for_the_disk`, `a_socket_is_heard_between_long_turns`, `a_call_gives_way_after_each_large_batch`,
`the_rest_after_many_changes_begins_once_their_followers_are_done` and `few_writes_of_a_large_commit_are_compared_with_the_ranges`.

**The cost.** A large commit takes a few more syncs to be applied, and its keys stay locked meanwhile. Forty watchers got a delete of 200,000 keys in 24 s, where it had taken 16 s on the same crowded cores.

**What is left.** One segment's part is still locked in one turn and applied in another, which takes up to 0.7 s for 200,000 keys. A commit that is recovered is applied at once.
