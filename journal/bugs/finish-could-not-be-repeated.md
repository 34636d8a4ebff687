# A replacement of the authority could not be finished after a crash

A model testing certificates at 3df282f5 killed the endpoint of `replace --finish` just after it had stored the order. The other nodes went on accepting the old authority, and the folder could no longer reach any of them.

The folder forgot the old authority on one node's word, both in the command and whenever a later command caught up with the ring. Now both wait until every node that answers has heard, and until those are most of the nodes that the ring knows. So `--force` no longer finishes a replacement while half of the ring is silent.

`a_replacement_can_be_finished_although_the_only_node_that_had_heard_is_lost` shows it.

A model testing that fix broke it in three ways. A `renew` between two attempts made a later edition without the last step, which passed for proof. Every edition after a farewell now has that step (`every_edition_after_a_farewell_says_that_the_successor_stands_alone`). A gateway's coordinators counted as nodes, and no longer do. And revoked machines counted as silent, so a ring that had lost half of its machines could neither finish nor renew (`a_replacement_is_finished_once_the_silent_half_of_the_ring_has_been_revoked`).
