# Restarts gave another site a majority

**Where it was found.** It was already known at commit `fd46961`.

**How it showed.** On sites of three, two and one nodes, four restarts of one node at the middle site left the largest site with three of five seats for two minutes,
although every node ran. The loss of that site then stopped the range.

**The cause.** A node that kept restarting counted as worse than a crowded site if its own site had any steady node, even one that had another seat in the same group already.

**The fix.** Only a steady node that could take the seat counts.

**The test.** `a_site_has_no_majority_while_every_node_runs` in `testing/sim/tests/holes/crash_loops.rs`.

At first a spare still counted although it had declined the seat for lack of room, and the same thing happened. Now it must be willing. The test is
`a_spare_that_declines_the_seat_is_no_reason_to_crowd_another_site`, in the same file.

The random runs' crash loop demands that the restarting member loses its seat, and adds a machine at its site for that. In 3 of 400 seeds that machine took another
seat of the group, so the demand could be met only by crowding a site. The ordeal now adds another machine in that case, and its demand and its deadline are as before.

**The cost.** Where a site has no node to spare, a member that keeps restarting keeps its seat, so the group is often one voter short.
