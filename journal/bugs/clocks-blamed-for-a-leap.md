# Wall clocks were blamed for a leap

**How it showed.** After [a recovery's leap](given-up-history.md), nodes that had been paused and given up warned that their machines' clocks were off by a year. No data or answer depended on it.
It was found in the logs of real processes, during a check of that recovery.

**The cause.** Each node publishes how far its wall clock leads the ring's time, and compares its own lead with the median of its contacts' leads. A leap takes a year off every lead that is measured
after it, so a node could compare leads from both sides of the leap. Any other jump of the ring's time did the same on a smaller scale.

**The fix.** A node remembers where its clock's last jump ended, and ignores the leads that were measured before that, its own included. It also waits until most of the contacts that it does not suspect have
measured again, since the first to do so may be those with wrong clocks. Meanwhile it goes on reporting the last offset that it could measure.

**The test** is `no_wall_clock_is_blamed_for_a_jump_of_the_rings_time`.

**The cost.** The offset is measured once in each round of probes. After a start or a jump, a clock that has newly gone wrong is reported only when the contacts' descriptors have been renewed.
