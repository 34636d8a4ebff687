# A leap of the ring's time hid a majority's writes

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**Lost writes.** A fork's time left out only the last jump that its proposer had seen in its present run. After two leaps, after a restart, or if the proposer had been down during the leap, the fork was dated beyond everything that
the other majority wrote afterwards. That majority then gave up its acknowledged writes unasked, if it was restarted before the groups met. A node now stores every jump of its clock, even one by which it only catches up,
and the fork's time leaves out all of them beyond the group's resolved timestamp. Up to there a majority has kept up. A time that is too low can only make more members hold out.
The tests are `two_leaps_do_not_hide_a_later_write_of_the_majority` and the two after it.

The cost is one more row on disk. And if the survivors were down while the others wrote, a majority that was given up and returns after all now always calls for an operator's ruling. Before, it did so only if no other node had kept the ring's time.
