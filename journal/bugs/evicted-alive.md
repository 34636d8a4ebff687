# Seats were taken from nodes that were alive

**Where it was found.** It was already known at commit `fd46961`.

**How it showed.** In [30 minutes of churn on 1,000 processes](../decisions/thousand-nodes.md#thirty-minutes), 497 seats were taken from live nodes. That cost copies, and no data.

**A cause.** A suspect that still sends heartbeats keeps its seat until the view is 20 s old. But the steward counted only the heartbeats of the present view. So in each new view, a suspect counted as silent
from the majority's first heartbeats until its own, and a tick in that gap offered its seat. A slow disk widens the gap. And a suspicion can be old by the time that its object gets a seat, since nobody probes a stranger
that has gone quiet. The same rule was in force in that run, but nothing shows how many of its 497 had this cause. In a simulated minute of churn on 250 nodes, with fast disks and 852 suspicions, no live node lost a seat.

**The fix.** The steward also demands that the suspect has sent no heartbeat, in whichever view, for two seconds. For a newcomer those count from when it was seated.

**The test.** `a_suspect_has_time_for_its_first_heartbeat_in_a_new_view` is in `testing/sim/tests/holes/suspects.rs`.

**The cost.** A node that dies just as it gets a seat, and was a suspect before, is replaced up to two seconds later. A node that really stands still for a second still loses its seats to [thin members](../../docs/design/membership.md#thin-voters), and gets them back.
