# A gateway that stopped left a cancelled `Lock` in its queue

**Who found it.** A model testing clients and gateways at 9c0982de.

**How it showed.** A client cancelled its `Lock`, and its gateway got SIGTERM 20 ms later. The key stayed, became the holder, and blocked the next waiter for as long as its lease lasted.

**The cause.** A gateway waited only for calls in hand. A withdrawal runs after its call has ended.

**The fix.** Joins and withdrawals are counted (`crates/etcd-api/src/errands.rs`). A gateway, or a node that gets SIGINT, waits for them too.

**The test** is `a_gateway_withdraws_a_cancelled_lock_before_it_stops`.

**The cost.** A gateway takes up to five seconds longer to stop, and a node 200 ms. At first nodes waited five seconds too, and a model testing this found that it broke promise 76.
