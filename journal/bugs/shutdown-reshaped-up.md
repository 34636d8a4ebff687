# A machine's shutdown made the nodes of `torc up` leave

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** Every process got SIGTERM, the launcher 1.5 s after its nodes. The four spares wiped themselves. No key was lost.

**The cause.** To a node SIGTERM means "leave for good", and a spare does that within a second.

**The fix.** A node of `torc up` waits eight seconds before it begins to leave, in which the launcher's SIGINT stops it in its place. To take SIGTERM for a plain stop would need no wait, but one could then no longer make a node of a local ring leave. If the launcher is later still, the node leaves as it was told to, which loses nothing.

**The test** is `a_shutdown_that_reaches_up_after_its_nodes_makes_none_of_them_leave`.

**The cost.** Such a node takes eight seconds longer to leave.
