# One stale signer made a recovery lose a range under "nothing was lost"

A model testing the upgrade from disk format 10 at 363cd6d6 found this. A node of a second group, which a mistaken old recovery had made, signed beside four live members. The replicas then differed in all 101 keys.
Machines that a truthful old recovery had given up did the same to one key. Where the command did refuse, it named no node.

**The cause.** The plan built on the highest epoch, and refused only on proof of a conflict, which six named ancestors seldom give. A `Lost` seat of disk format 10
names the given-up member as its predecessor, so those copies counted as a majority.

**The fix.** A copy counts and is merged only on proof of descent (`era/descent.rs`). If the named ancestors do not tell, the command asks again, for the pedigrees of those ranges alone.
To send all of them would take hundreds of megabytes in an old ring. It refuses, and names both sides, if a whole pedigree lacks a copy's view, or if a majority
stands in a view that is not shown to be an ancestor. A given-up or unexplained copy is used only as the last full one. A `Lost` seat never counts by its predecessors.

**The tests** are `a_higher_view_is_not_built_on_unless_it_descends_from_the_others` and `copies_that_an_old_recovery_gave_up_are_used_only_if_no_other_is_left`.
The second question costs about a second, mostly before the ring is paused.
