# A follower that was stopped beside a paused node left out the last writes

**Who found it.** A model testing the operator's tools at 363cd6d6.

**How it showed.** It exited with 0 and without a word, and its folder lacked a write that had been acknowledged before the signal.

**The cause.** Its last round had three seconds, but a silent node is passed over only after five. A failure was ignored.

**The fix.** It saves what it has, and then gives that round 20 s. If the ring does not serve even then, it warns. The hold lets the next run fetch those changes.

**The test** is `a_follower_that_is_stopped_saves_the_last_write_although_its_first_source_is_silent`.

**The cost.** One more file for each stop, which takes 20 s during an outage.
