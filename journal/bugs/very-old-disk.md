# A very old disk was taken for a rival

**How it was found.** The simulator's random runs found it.

**How it showed.** In the long life of seed 2, a present member came back on an old disk, and halted its copy as if it had met a second group.

**The cause.** Merges had crowded out the forks that showed the present view's descent from the disk's. A node then keeps its copy until a
majority of its old view says that it has moved on. Two of those five disks were gone, and the third was this node's own later one, which could no longer say so.

**The fix.** A node that does not vote counts itself as moved on, if the later view seats a run that its disk never had, as an established member. That copy of
the disk would have said the same, and would have been believed. The fix cost nothing.

**Tests.** `a_very_old_disk_of_a_present_member_is_no_rival` in `holes/rival_groups.rs` fails without the fix. It did not help if a majority of the old view was gone
(`a_very_old_disk_whose_fellows_are_gone_is_no_rival`). [Proof of descent](proof-of-descent.md) has since replaced it, and both tests pass.
