# A founder that missed the first view cannot stand in

**How it shows.** One of a new ring's first five members never hears of the first view, is killed, and is replaced. Two other members are lost before its successor has caught up. The founder
is started again on its intact disk, and the range still refuses. If it has heard of the first view, the range serves.

**The cause.** A founder makes its empty copy when it adopts a view that calls it a founder. A later view lists it only as a predecessor, so it has no copy with which to speak for its seat.

**Why it is still open.** Views could say that a predecessor was a founder, and it could make its empty copy then. But a founder that has voted, and whose copy has since been cleared for a new
offer, looks just the same on its disk. If that one spoke for its seat with an empty copy, an acknowledged write could be lost. So the fix needs a record of that too, and a change to the model `handover`.
It has not been built. Meanwhile `torc recover` brings the range back, and loses nothing.

**The tests** are in `testing/sim/tests/holes/survivors.rs`. `a_founder_that_missed_the_first_view_stands_in_too` is expected to fail, and `a_recovery_loses_nothing_where_a_founder_missed_the_first_view` passes.
