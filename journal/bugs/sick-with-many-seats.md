# A node with many seats called itself sick

**How it showed.** In `scripts/scale pages 15 1000 7`, one node could find its packets late for two minutes, although its machine was no worse than the others'. It then gave up its seats and sent its clients elsewhere,
as a sick node should. No answer was wrong, and the other nodes served. This was [first seen](../decisions/three-sites.md#a-listing-of-1100-segments) on eight quiet cores. On four crowded ones, the founder stayed slow for minutes in two of three runs.

**The cause was its own tick, and not the hot segment.** In the one of those runs that was profiled, the founder had 950 seats. It used a tenth of a core, but twice a second it ran for 20 to 44 ms without a break, much of that
in a steward's work for each segment. A packet is late after 25 ms. A node took lateness for its own work only above 60% of a core, so it blamed its machine. Four other nodes with as many seats were slow only now and then.

**The fix.** The driver tells the node how much processor time each long turn has used. A packet that arrives, or a tick that is due, may then wait for twice the longest recent turn beyond those 25 ms before it counts as late.
Time for which the thread did not run is not allowed for, so pauses, a starved processor and lost packets still show. A packet also says when it really left, and no longer when its turn began.
In one run of the trial since, together with [a fix for covers](cover-opening-cpu.md), no node became slow, although five had 1,000 seats each.

**The tests.** `its_own_work_makes_no_node_sick_and_hides_no_bad_link` is in `testing/sim/tests/sick.rs`, and `work_counts_and_waiting_does_not` in `crates/node/src/driver/turn_meter.rs`. Only the trial covers the packets' times of departure.

**The cost.** The driver reads its thread's clock at most once in 4 ms. A node whose turns take 100 ms no longer notices delays below 225 ms. The tick itself is as long as before, and requests still wait for it.
