# `torc safe-to-stop` agreed to nodes that then became a majority

**Who found it.** A model testing the operator's tools at 3df282f5.

**How it showed.** Six machines joined a ring of five, and each got a yes. Within 21 seconds they held most replicas of most segments. When they were stopped, 13 of 20 keys could not be read.

**The cause.** The command judged the seats of that moment. A spare got no claim, and a node with a claim went on taking seats.

**The fix.** Spares get a claim too. A node with a claim declines every seat but that of a member which does not vote. That costs no voter while the member stays away, but it does if the member was only paused. The command refuses a node that is copying for a seat, and it chooses the neighbours to ask from a picture that it takes after making the claim. It also refuses if it has taken so long that its first claim may have lapsed. `torc retire --cancel` counts nodes with a claim as absent when it chooses how many to restart together.

Declining repairs as well was rejected. Whoever may ask could then keep a ring from mending by asking about its spares again and again.

**The cost.** After a yes that is not followed by a restart, the node takes no part in balancing or in a retirement for a minute. Nodes of 0.2.0 do not heed a claim. The simulator has no claims, so its runs are unchanged.

**The tests** are `a_spare_that_may_be_stopped_displaces_no_voter_until_it_has_restarted`, `a_spare_that_may_be_stopped_still_takes_the_seat_of_a_dead_member`, `a_spare_that_is_copying_a_replica_is_about_to_be_a_member` and `a_round_of_restarts_leaves_room_for_a_node_that_is_about_to_be_stopped`.

**Still open.** A claim lapses after a minute (`a_turn_lasts_until_its_node_is_stopped`). The command has ended by then, so nobody can renew it, and a claim without an end would let one forgotten question block all of a node's neighbours. Asking in the unit's `ExecStop` is still ruled out for [the same reasons](../decisions/turns-to-restart.md). Neither was built.

This entry first said that the ring never has fewer voters without a claim than it would have otherwise. A model testing the fix showed that to be false. A member and two spares got a yes, and two other members paused for ten seconds. The spares took their seats and kept them, so the three stops cost the range its majority although four nodes ran (`a_spare_that_may_be_stopped_keeps_no_seat_of_a_member_that_was_only_paused`). Nothing tells a paused member from a dead one, and declining repairs has the drawback above. No fix was tried.
