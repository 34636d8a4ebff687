# A restore took another zone's time for UTC

**How it was found.** It showed on real processes.

**How it showed.** `torc restore --until 2027-01-06T07:25:37.812+02:00` succeeded, and restored the ring as of 07:25 UTC, which is two hours later than was asked.

**The cause.** After a fraction of a second, the parser of times takes any offset that begins with a plus for zero. It refuses all other offsets.

**The fix.** Every offset but `+00:00` is refused.

**The test** is `a_time_in_another_zone_is_not_taken_for_utc` in `crates/torc/src/copy/series/tests.rs`.
