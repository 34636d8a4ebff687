# A leave that never ended

**How it was found.** One of the project's own tests found it, by failing now and then or with other seeds.

**How it showed.** Now and then, in the test that terminates a whole ring under load, some nodes still ran two minutes after their SIGTERM. So did a node that [held out](forgotten-promises.md).

**The cause.** A leaver gives up when its leave has stood still for a while, and it took every view that it adopted for progress. The nodes of a ring that is stopped as a whole cannot relieve each other, but
they go on serving. The clients' writes split their segments, and each split began the wait anew. A holdout can never hand its seat over, and was kept in the same way by the splits of segments that it had left long ago.

The wait was also too long where it could lead nowhere. A former member waited 30 seconds for its successor, and a member 8 more for a thin seat to be filled, although every other node was leaving or gone.

And it was too short where it mattered. A candidate copies from any member, so a leaver that was not the source gave up after 30 seconds in the midst of a long copy, and left its group short.

**The fix.** A leave now advances only when a seat moves or is filled in a segment that needs the leaver, when a candidate tells the members that its copy for a leave advances, or when a peer's copy from it has more chunks to come. The last chunk does not count, because a copy can be repeated without end. A leaver
that knows of no node which stays waits two seconds. To give up is always safe, since the node keeps its disk.

With segments of 4 KiB, the test on real processes took up to 220 s before, and at most 46 s in 56 runs afterwards.

**The tests** are in `testing/sim/tests/holes/stopping.rs`. `splits_do_not_keep_a_leaver_that_nobody_can_relieve`, `a_former_member_does_not_wait_in_a_ring_where_nobody_stays`, `a_node_that_holds_out_stops_and_keeps_its_disk`, `a_leaver_waits_for_a_long_copy`
and `a_ring_that_is_stopped_as_a_whole_ends_soon_and_comes_back` all failed before.

**The cost.** A new message, which goes to each member twice a second while a copy for a leave lasts.
