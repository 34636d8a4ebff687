# One write killed the watchers' node

**Where it was found.** In commit `fd46961`.

**How it showed.** With 1,000 watches of different, overlapping ranges, one put of 4 MiB took their node past 2 GiB, and then the node at which they
resumed. Replicas without any watcher died too.

**The cause.** Each range has a feed of its own, and all of them read the change at once. Only feeds that were far behind had to take turns. Each replica
copied the value for every request, and what a watch had yet to send was not charged to its connection.

**The fix.** A feed needs one of eight slots to read more than 64 KiB, and what it holds counts against [the budget for readers](unbudgeted-reads.md). A watch
takes a large batch only if its connection has plenty of room. Otherwise it drops the batch, waits for room, and asks again. The batches that wait for their
watches are bounded too. The watchers' node now peaks at 359 MiB, and the replicas at 138.

**The tests.** `watchers_of_different_ranges_get_a_large_write_a_few_at_a_time` in `testing/sim/tests/read_memory.rs`, and
`watchers_wait_for_room_and_all_get_a_large_change` in `crates/node/src/client_port/http2/memory_tests.rs`.

**The cost.** A query for changes has one more field. Where more than eight different ranges at one node have large changes, or are watched with `prev_kv`, their
events come later than before.

**A new hang.** That fix let a few unread answers keep every watch with a batch above 16 KiB waiting until their connections timed out, by when the history was gone. Now, if no watch
has found room for ten seconds, the connection that holds the most is closed. The test is `a_hoarder_is_closed_when_it_keeps_all_watchers_waiting` in `crates/etcd-api/src/memory.rs`.

A hostile client could evade that, since any grant of room counted, also one to a small watch of its own. Now only a grant of at least the waiting size counts, and a connection that holds four times as much as the waiting one needs
is closed whatever has been granted, as it is for an ordinary call. The tests are `small_grants_do_not_save_hoarders_…` and `large_grants_do_not_save_a_hoarder_…`. The cost is that such a connection is closed even
if it reads its answers, once the budget has been short for ten seconds. As with ordinary calls, a client that opens very many connections gets that many shares.
