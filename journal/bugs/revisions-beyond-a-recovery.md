# A watch went on from a revision beyond the recovery

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** That fix refused only the revisions below the time of the recovery. The survivors' time stands still while they are down, so a watcher could be beyond it, and went on once the ring's time had passed
its revision again. So did a follower of a majority that had served on. And a watch of one key was carried past any recovery, because a key whose last write was lost looks unchanged.

**The fix.**

- The history now begins at the median of the wall clocks if that is later, and the ring's time leaps there, as it does when a range is founded anew. A wall clock can thereby only have more refused than before.
- A majority that was given up is [known for a rival](rival-groups.md) by having writes beyond the recovery. So the fork notes the time without the leaps that those nodes may have missed.
- The median is now taken of the clocks' readings. Their leads on the ring's time are stale after a leap, and made it leap again for the next segment.
- Nodes report where their histories begin. Whenever a follower begins a watch, it makes a gap if its unbroken changes reach across that time. This needs no wall clock.
- A watch of one key skips nothing from before a recovery.

**The tests** are `no_watch_goes_on_from_a_revision_that_the_survivors_had_not_reached`, `a_leap_of_the_survivors_time_does_not_hide_a_later_write_of_the_majority`, `the_rings_time_leaps_only_once_for_many_segments`,
`nothing_is_carried_over_from_a_majority_that_has_served_beyond_its_recovery` and `a_watch_of_one_key_does_not_outlast_a_recovery_that_has_lost_its_last_write`.

**The cost.** Revisions may jump at such a recovery, and by too much if most wall clocks are ahead. A follower asks all nodes for their reports whenever it begins a watch, and takes a needless full backup if its range has merged with
a recovered one. A seat's report and a refusal of changes each have one more field.
