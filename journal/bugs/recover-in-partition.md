# A recovery at a site that was only cut off

**Where it was found.** In commit `fd46961`.

**How it showed.** One site of three was cut off, on 15 real processes. After ten seconds `torc status` there pointed to `torc recover`, which gave up the
other two sites with no word on how much of the ring was silent. A write that those two had acknowledged was gone after the cut had healed, or
the nodes went on giving different answers. `torc status` then said that all was well.

**The cause.** Neither command looked at how much of the ring answered. And status showed only the view with the highest epoch for each key, so it hid a second group.

**The fix.** If at least half of the known nodes or sites are silent, or two whole sites, status says that this looks like a partition, and no longer points to
`torc recover`. That command then gives up no majority and founds nothing anew without `--not-a-partition`. It has to be a flag, because a real loss of
two sites looks the same. Status also calls for a person if a majority votes in a view that has lost to another.

**The tests.** `no_majority_is_given_up_unasked_while_most_of_the_ring_is_silent` and `keys_without_any_replica_begin_again_only_if_that_is_asked_for_and_confirmed`
on real processes, and `two_groups_for_one_range_need_a_person_wherever_status_is_asked`.

**Two gaps were found later.** Nodes forget their contacts when they restart. So once the side that was cut off had been restarted, too few nodes seemed silent, and `--found-anew` or a recovery went through. A
node's witnesses now count too, since they are on its disk (`nodes_that_were_restarted_behind_the_cut_still_count_their_witnesses`). And `--overrule-witnesses` was not checked at all, although a
later group is most likely to be overlooked behind a partition (`witnesses_are_not_overruled_unasked_while_most_of_the_ring_is_silent`).

**The cost.** A small ring that has really lost half of its nodes needs one more flag. Nodes that died long ago count as silent for as long as others remember them.
