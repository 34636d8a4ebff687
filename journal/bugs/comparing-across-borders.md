# Comparisons across splits and merges

**How it showed.** A majority [woke in the midst of a split or a merge](forgotten-promises.md) and acknowledged writes in the old view. Its members then entered the very next views, which takes no comparison.
When they met the real line, they deleted their copies without a word.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The causes.** A member that had adopted one half of a split compared nothing for the other. The half that lacked the newest version forgot that it had any, and so did a merged copy. Both then had nothing to ask.

**The fix.** What is left of a view compares like any copy. Both halves of a split keep the time of the newest version, and a merge keeps the later of the two. A half that has no version
of that second asks for all its keys. The right half of a merge ends without promises, so its members are never [spared that](comparing-while-seated.md). That last rule has no story of its own.

**What was rejected.** The newest version of the other half cannot vouch for this one, since the member itself may be the one that answers for it. To find each half's own at the split would mean a search of the change index without a bound.

**The tests** are `a_member_that_has_adopted_one_half_of_a_split_compares_the_other`, `a_member_compares_the_half_of_a_split_that_lacks_its_last_write` and `a_member_compares_what_it_wrote_before_a_merge`.
All failed before. `one_old_disk_rejoins_by_itself_although_it_compares_all_its_keys` is their control. The model `waking` has no borders.

**The cost.** A replica's record has changed its format. A restored disk takes one round trip for every 64 keys of a segment that has not been written since its split, if it has forgotten a promise there.
So does a member that has missed one half of a split and the view after that, or that the line no longer mentions. That has not been measured on a large segment.
