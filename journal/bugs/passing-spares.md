# Spares that come and die can outnumber the live witnesses

**How it showed.** It began as a guess that short-lived spares could leave most witnesses dead, and a story in the simulator confirmed it. Empty spares joined a ring with five replicas, ran for a second each, and were destroyed.
Then the power failed. The table says in how many of three seeds the ring did not start by itself.

| Lasting nodes | Dead spares | Power cut at once | Two minutes later |
|---|---|---|---|
| 6 | 3 | 3 | 0 |
| 6 | 5 | 3 | 2 |
| 6 | 10 | 3 | 3 |
| 9 | 3 | 0 | 0 |
| 9 | 5 | 3 | 0 |
| 9 | 10 | 3 | 0 |

Spares that left properly never stopped a start (`just_after_passing_spares_have_left`).

**The cause.** A node takes any live contact as a witness, and needs most of its witnesses outside the group after a reboot. It drops a silent one after some seconds, but not while half of all are silent, since it may then be cut off itself.

**Why it stays open.** It is the case of [the last witness](last-witness.md) with more spares. The members cannot tell these from spares that were only out of reach, and have since taken over the group.

**What was tried**, at 6098d45e. A node took a sixth witness only after it had known it for ten seconds. The story then passed, but ten spares that stayed for twenty seconds stopped the start as before. And a newcomer no longer
replaced [the last dead witness](last-witness.md) in time, so `the_last_dead_witness_is_awaited_only_until_it_is_given_up_or_replaced` failed. To drop silent witnesses even while they are half of all left a cut-off member with a single one, and
failed `spares_whose_leaves_were_cut_short_are_still_awaited`. Neither was kept.

**What to do.** Let spares leave properly. `torc recover` ends the wait, loses nothing, and lasts through the next power cut (`passing_spares_that_have_died_are_awaited_only_until_they_are_given_up`).

**The test** is `a_ring_starts_by_itself_after_passing_spares_have_died`, in `testing/sim/tests/holes/witness_progress.rs`. It is expected to fail.
