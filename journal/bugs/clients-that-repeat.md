# With npm's etcd3, an answered add could count twice

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** While three nodes were killed in turn, 2,168 adds were answered and none failed. The counter was 2,174. In another trial a put ran, and grpcio then raised `ResourceExhausted` itself, because the answer was beyond its limit.

**The cause.** By default etcd3 1.1.2 repeats every call that ends with `Unavailable`, which it also makes of a broken connection. torc ran each attempt once.

**Why the node cannot mend it.** The error comes from the client's side, so no other code would help. The repeat has the same bytes as a second add, and no mark. To refuse unnamed adds from that library would break the programs that use it rightly.

**What was done.** The manual names the library and the setting that turns its repeats off, and counts a library's own errors as unknown outcomes. `crates/torc/tests/clients/node/atomics.js` uses that setting. With the defaults an add can still count twice (`an_add_through_etcd3_counts_once_although_its_answer_is_lost`, which first checks that the setting works).
