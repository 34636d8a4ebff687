# A source that has let go of its copy

Seed 488 of 24bdc040 killed all seven members of a group. Each chose the predecessor of one seat as a source for its catch-up. Once that seat's member had caught up, the predecessor deleted its copy, as it should. Four members had yet to pull from it.

A download took its refusal for a lost request, and repeated that six times, once every 0.8 seconds. So the group had three voters of seven for five seconds more, although nothing was missing, and the simulator rightly complained. The members would have chosen other sources in the end. The rule is older than b6b94c87, and only the seed's schedule was new.

Now a download ends at its first repeat if its source is no member and has declined. The catch-up then chooses its sources anew, which is always safe. A member that declines is asked again as before, since it may be mending a hole. The story is `a_needed_member_does_not_wait_for_a_predecessor_that_has_let_go`.

To end at the refusal itself would save a quarter of a second, but a call counts a source that only lags in its view as declining too.
