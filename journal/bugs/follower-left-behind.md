# A follower knew none of the new nodes

**How it was found.** It showed on real processes.

**How it showed.** Three nodes joined three, and 20 s later the old three left together. In two of six runs, a following backup then tried only the old addresses.

**The cause.** A long command asked for further nodes only when one had failed and another still answered.

**The fix.** While it knows fewer than 64 nodes, it also asks every ten seconds. If all that it knows are replaced sooner than that, it still gives up after five minutes, and must be started with a new address.

**The test** is `a_follower_goes_on_although_all_the_nodes_that_it_began_with_leave_together` in `crates/torc/tests/copy/follow.rs`.
