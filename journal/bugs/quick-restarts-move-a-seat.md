# Quick restarts of a whole ring move a seat

**How it showed.** `torc up` was stopped and started every twelve seconds. After the third restart, the first node's seat had gone to a spare, although promise 89 says that stopping the ring reshapes nothing.
In another run, `torc status` said of three nodes that had been dead for six minutes that they keep restarting.

**The causes.** A start counted if the disk had the ring's configuration. The founder has that at its first start, and the others only at their second. So the founder was marked as a node that keeps restarting
one start before them, and a spare looked like the better member. And only the node itself takes that mark back, so a dead one kept it in its peers' reports.

**The fixes.** A start counts only once the ring has been founded, so nobody's first start does. A node reports a peer's mark only while that peer's descriptor is less than a minute old.

**The tests.** `quick_restarts_of_the_whole_ring_move_no_seat` and `a_node_that_has_long_been_dead_is_not_said_to_keep_restarting` are in `testing/sim/tests/holes/crash_loops.rs`.

**The cost.** A node whose restarts are more than a minute apart is named only for a part of each pause. One that really has restarted more often than the rest of its ring is still marked first, and may lose its seats.
