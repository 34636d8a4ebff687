# A restore to a time of day had later writes

**Where it was found.** In commit `fd46961`.

**How it showed.** After an outage that one node had run through, `torc restore --until` gave a write that was made four seconds after the time that was asked for.

**The cause.** A time was placed by counting back from the follower's next reading of both clocks. That is too late if the ring's time has jumped in between.

**The fix.** Counting forwards from the reading before is too late after a standstill. Taking the lower of the two is not enough either, since in that
outage the ring's time first stood still and then jumped by as much, and both counts gave the same wrong answer. So the lower count is used only between
readings that are too close for an outage. Otherwise the result is the earlier reading itself. If that is more than 12 s old, and something was written between the two, the time
is refused, and the error names both revisions.

**The tests** are the last two in `crates/torc/src/copy/series/tests.rs`.

**The cost.** A moment at which no follower was running has to be named by its revision. That includes the time whose readings a killed follower had not saved.

**The fix at first refused too much.** A follower that was killed lost its readings of up to a minute, and now notes them in the folder for its next run
(`a_follower_that_is_killed_keeps_the_times_of_its_unsaved_changes`). And a time in an outage of the ring is accepted again if the ring's time has hardly moved between the two readings
(`a_time_in_an_outage_that_the_follower_has_sat_out_is_placed_before_it`). A time at which no follower ran is still refused after the first 12 seconds, since the folder cannot show whether the ring ran.

**That refusal stays open**, as `a_time_at_which_no_follower_ran_can_be_restored` shows. Take two pasts with the same readings at both ends of the span. In one the ring ran steadily. In the other its time stood still
for a while, and later jumped by as much, when a node was heard that had run on alone. Both leave the same revisions in the folder, but a write with a given revision was made before the time asked for in the first, and after it
in the second. No answer from the folder is right for both. The nodes would have to keep a record of their wall clocks, and those would have to agree with the follower's.

A trial that took the lower count for every time mended that test, and broke `a_time_at_which_nobody_read_the_clock_is_not_guessed`, which asks about the same time between the same two readings. The wrong answer was the worse bug, so the refusal stays.
Another idea was for a returning follower to ask every node how long its clock has run without a jump, and to fill in the readings for that span. A story in the simulator refuted it. Five members were down for
a minute, took a write while they were cut off from five spares, and left after the cut had healed. Every node that could still be asked had run steadily throughout, yet the write's revision was 60 seconds below their clocks,
so a restore to a time before the write would have had it.
