# A recovery by spares set revisions back by a year

**Who found it.** A model testing lossy recoveries at 363cd6d6.

**How it showed.** After two lossy recoveries, all members were lost and the spares restarted. `--found-anew` then gave revisions a year below the last.

**The cause.** A spare does not log the ring's time, so the plan leapt from the wall clock, which was two leaps behind.

**The fix.** A plan starts no lower than the last era began. That era may be over a year old, so if no signer holds anything, the plan also adds a leap to the wall clock for every earlier era. That may leap further
than needed, which costs nothing. The test is `spares_that_have_forgotten_the_time_still_leap_past_it`.
