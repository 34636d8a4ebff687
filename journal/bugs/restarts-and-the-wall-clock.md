# Restarts with a wall clock that steps ahead

**Where it was found.** In commit `fd46961`.

**How it showed.** One node restarted every five seconds, with its wall clock two seconds further ahead each time. The whole ring's history of 30 s ended after 25 s.

**The cause.** A node that restarted moved its clock towards its ceiling by as much time as its wall clock said had passed, if that was five seconds or less. The steps added up.

**The fix.** A node goes on from the time that it had logged, whatever its wall clock says. The wall clock was there so that a ring which restarts every second gets past its
ceilings at all. Instead, a node now logs the ring's time every 100 ms until it has passed the ceiling of its earlier runs, so the waits of short runs add up.

**The test** is `restarts_with_a_wall_clock_that_steps_ahead_do_not_hurry_the_rings_time` in `testing/sim/tests/holes/clocks.rs`.

**The cost.** After a quick restart of the whole ring, the first commit waits up to two seconds, as it already did after a slow one. The ring's time falls behind the calendar by
the length of every such outage. A start takes up to twenty more small syncs, and the record of the ceiling has lost a field.
