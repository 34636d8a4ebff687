# Plans for a presplit piled up, and stopped repairs

**Found by** a model testing the guards at 363cd6d6.

**How it showed.** After 20 plans with long borders and no bytes, a segment was not repaired. After 380, all its members had over 2 GiB.

**The cause.** One plan was bounded, but a member kept any number, each for an hour. Every invitation to a seat carried all of the segment's, and so outgrew the largest packet.

**The fix.** A node keeps about two of the largest plans. It drops lapsed ranges first, and then those with the longest borders. An invitation has about 32 KiB of them. If there are more, neighbours are joined,
so the candidate still knows how many bytes are to come. It learns the borders when the tool repeats its plan.

One plan could also give every node 1,024 seats whose heartbeats each name a border of 4 KiB. Such a seat now counts as sixteen.

**The tests** are `a_plan_with_long_borders_gives_a_node_only_a_few_seats`, `plans_with_long_borders_neither_pile_up_nor_crowd_out_an_ordinary_one` and `an_invitation_is_short_and_tells_of_all_the_bytes_to_come`.

**The cost.** A flood of plans with short borders can push out an honest one, whose load is then split as it arrives.
