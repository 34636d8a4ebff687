# A clock that was ahead for two seconds misplaced the next two hours

**Who found it.** A model testing the operator's tools at 363cd6d6.

**How it showed.** After the follower's clock had briefly been two hours ahead, `--until` gave that moment for every later time, and `--overwrite` deleted what had been written since.

**The cause.** A time was placed before the first reading beyond it, and the step looked like an outage in which the ring's time had stood still.

**The fix.** If the readings skip the time, the search goes on for as much of the ring's time as was skipped. If the clock comes back meanwhile, only its steady passing of that time counts, and without one the time is refused.

**The test** is `a_clock_that_was_wrong_for_a_moment_misplaces_no_other_time`.

**The cost.** A restore to a time inside an outage reads more files of changes.
