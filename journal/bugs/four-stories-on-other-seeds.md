# Four claims that were false in some seeds

**Who found them.** A model that ran [the stories on other seeds](lucky-stories.md). Each was traced in one failing seed.

## The end of a flood of bulk writes was refused

The last writes had waited three seconds, so the steward took them for a backlog, and split and spread their segment. Writes are held back meanwhile, and these were held until their time ran out.
A write with under two seconds left in the queue is no longer held back. Making no plan for a queue that would soon be served mended only two of five seeds.
`a_flood_gets_through_although_a_member_dies_and_permits_go_astray` failed in 5 of 180 seeds, and now in none. The cost is that some writes reach a segment that is half spread.

## A read waited for a learner whose source had died

The failure detector had its verdict after 0.6 s, but that wakes no task, so the download saw it only when its ping was repeated. A member now looks every 100 ms while its source is in doubt.
Making the new member's partners known at once did not help. `a_learner_soon_gives_up_sources_that_vanish` failed in 9 of 300 seeds, and now in none of 500. The cost is a few more turns.

## A presplit stayed uneven after crashes

A node that has just restarted gives no seats away, yet it told the tool that it was done. It now says that it is still spreading.
`the_spreading_goes_on_when_its_steward_and_other_nodes_crash` failed in 4 of 30 seeds, and now in none of 45. The cost is that a load just after a restart begins some seconds later.

## Adds were held up while the seats of a full segment moved

A combiner gives writers back if their other segment lacks a majority twice. It counted earlier refusals for lack of room as the first time. The writers then tried alone, and defeated the batches. Only a lack of a majority counts now.
An add took over 350 ms in 14 of 40 scenes, and up to 714. Now it does in 3, and takes up to 356, probably because one batch still waits for that segment.
The test is `writers_do_not_try_alone_while_the_seats_of_their_full_segment_move`. `adds_are_on_time_while_all_seats_of_a_members_other_segment_move` is still expected to fail.
