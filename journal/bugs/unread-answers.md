# Connections held more than the budget

**Where it was found.** In commit `fd46961`.

**How it showed.** Thirteen connections that did not read their answers took a node past 3 GiB. So did 200 `Observe` streams of a name with 20 MB under it. Small
DATA frames on streams that the node was not reading took 512 MiB for each connection.

**The cause.** A charge looked only at what the connection held already, so each new connection could add the largest answer. An observer's candidates were not charged. And each
frame that waited in the HTTP/2 library kept alive the whole buffer into which it had been read.

**The fix.** A charge must fit into the budget, and an answer is measured before it is encoded. So that hoarders cannot shut others out, connections that hold little have a
reserve, and when one of them is refused, the connection that holds the most is closed. Observers pay for their candidates. Frames are always taken from the library at once,
and copied into a buffer that is charged. The three cases now peak at 537, 474 and 89 MiB. A `Txn` that has only read, and whose answer has no room, now gets
`too many requests` in place of an unknown outcome.

**The tests.** `each_new_connection_cannot_add_a_large_answer` and `a_hoarder_is_closed_for_an_ordinary_call_and_not_for_another_hoarder` in
`crates/etcd-api/src/memory.rs`, and those in `crates/node/src/client_port/http2/memory_tests.rs`.

**The cost.** While the budget is used up, a large answer is refused, and a client that is slowly reading one may lose its connection.
