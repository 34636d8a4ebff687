# Quick restarts of a whole ring move a seat

**How it shows.** `torc up` is stopped and started every twelve seconds. After the third restart, the first node's seat has gone to a spare, although promise 89 says that stopping the ring reshapes nothing.
The ring, its nodes and its keys stay the same.

**The cause.** The first node is marked as one that keeps restarting one start before the others are, so a spare looks like the better member.

**The fix.** None has been tried.

**The test.** `quick_restarts_of_the_whole_ring_move_no_seat` in `testing/sim/tests/holes/crash_loops.rs` is expected to fail.
