# A restore to a time of day trusted one segment's clock

**How it was found.** It showed on real processes.

**How it showed.** Two of a segment's three nodes were down for 40 s, and came back before their link to the ring did. They took a write. `torc restore --until` with a time 15 s before that write restored it, without a warning.

**The cause.** The follower read the ring's time by getting the first key of its range, whose segment had served throughout. The time of those two nodes had stood still, so their write got a revision below the readings
that were taken before it. A read bounds only the later writes of its own segment.

**The fix.** A reading is now the revision at which a watch of the whole range begins, if it is asked to begin now. That takes a majority of every segment, and each later write has a higher revision.
While a segment has no majority there are no readings, and such a time is [refused, or placed before the outage](restores-to-a-time-of-day.md).

**The test** is `no_time_is_placed_while_a_later_segment_has_no_majority` in `crates/torc/tests/copy/follow.rs`.

**The cost.** A follower asks every segment of its range once more in each second, which raised the CPU of an idle ring with 1,200 segments from 10% to 30% of a core. Times in an outage of any one of them must be named by their revision.
