# A stall in mid-turn lost a mark

**Where it was found.** In commit `fd46961`.

**How it showed.** A replica took in a read, stood still for two seconds before it sent its answer, and then granted a lock. The write
was acknowledged, and committed up to 170 ms below the revision of the read, which had not shown it. A second read at that revision
gave another answer, and a watch skipped the change.

**The cause.** `HybridClock::hear` stored nothing if the time since the last reading already put the clock above what it heard. After a
gap of more than two seconds the clock throws that time away, and so it fell back below a timestamp that had been marked. The random
runs could not find this, because their pauses fell only between turns, and every turn ends with a reading.

**The fix.** The clock keeps the highest timestamp that it has heard, and goes on from there after a gap. The gap itself still does not
count, so the ring's time does not follow pauses. Every second pause and leap of a clock in the simulator now falls inside a turn.

**The tests.** `testing/sim/tests/stalls.rs` tells the story for a read and for a watch, each with a control. The clock has the unit
test `a_pause_does_not_take_back_what_was_heard_before_it`, and one that mixes readings, news and pauses at random. The random runs do not find this bug, even with a stall in every fifteenth turn.

**The cost.** None.
