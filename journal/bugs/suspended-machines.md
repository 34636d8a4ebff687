# A node that woke from a suspend did not know that it was behind

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6, with a preloaded library in place of a real suspend.

**How it showed.** The first page after the sleep had a revision from before it, so the next page could have been refused as compacted.

**The cause.** The protocol's clock was `CLOCK_MONOTONIC`, which leaves a suspend out, so there was no gap to notice.

**The fix.** The driver adds what `CLOCK_BOOTTIME` has gained on it. A suspend is then a pause like any other. Leases keep their own clock.

**The test** is `a_suspension_of_the_machine_counts_as_time`. No real machine was suspended.

**The cost.** Two more readings of a clock for each of the driver's.
