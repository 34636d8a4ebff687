# A member that could not catch up kept its seat

**How it was found.** One of the project's own tests found it, by failing now and then or with other seeds.

**How it showed.** In the story of [the lossy spares](lossy-spares.md), four of 500 seeds took 157 to 892 s to make the group whole. A node behind a lossy line had a full seat and no vote, while a sound spare was free.

**The cause.** A full member was replaced only if it was suspected for long, sent no heartbeats or kept restarting. This one was heard often enough.

**The fix.** A learner's heartbeat says whether a catch-up has failed in the last 15 s, during which no rows have come. If the steward hears that for 35 s without a break, in one view and with a majority of voters, it offers the seat to a node that is placed no worse.
An attempt that is merely long does not fail, and one that brings rows does not count. The fault may lie with the sources, so each such replacement doubles the steward's wait, until the group is whole again.
The timer decides only when a seat is offered. The change of view is the one that evicts a suspect, which is safe although the suspect may be alive.

**The tests.** `a_member_that_cannot_catch_up_makes_way_for_a_sound_spare`, `a_member_keeps_its_seat_while_its_failed_catch_ups_bring_rows` and `replacements_become_rare_if_no_newcomer_can_catch_up_either` are in `testing/sim/tests/holes/stalled_repairs.rs`.
The slowest of the 500 seeds now take 102, 104, 105 and 158 s.

**The cost.** A heartbeat has one more flag. If no node can catch up, a group makes four needless copies in the first quarter of an hour, and ever fewer after that. A new steward begins with the shortest wait.

## What stayed open

The rule was replaced by [a later change](stuck-seats-and-timeouts.md), which mends the hangs and the new views below.

A member keeps its seat if its failing attempts go on bringing rows, even the same ones, or if each hangs for more than 15 s. Neither can be told from a slow line by this rule.
Every new view begins the wait anew. The members report such a stall, and `torc status` calls for a person after 15 minutes.
