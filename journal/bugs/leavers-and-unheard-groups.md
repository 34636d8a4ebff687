# Leavers wiped their disks although a group would ask for them

**Found by** models that fixed [unheard resignations](unheard-resignations.md) and [many leavers](many-leavers.md), in the simulator.

**How it showed.** After a power cut, a range waited for witnesses that had left, until `torc recover` gave them up. Nothing was lost. There were three ways.

1. A whole group was stopped while the spares left, and another group let them go.
2. In a ring of 300, the only running member of a group was unknown to the leavers.
3. Two spares left together, each cut off from two other members. Each was heard by a majority, but four members missed one.

**The cause.** In the first two, a silent member looked like a spare that is dead for good. In the third, each leaver spent the group's whole slack by itself.

**The fix.** The answer to a resignation names the ranges of its sender's seats. While a node that the leaver witnesses is silent, the leaver goes only once those ranges cover all keys. It then knows every group in which that node may sit.
To get there it asks the members of all groups that it hears of, and looks up the ranges that are missing.

A member that has heard another resignation in the last 30 s also names its fellows that seem alive, and the leaver waits for those. The two leavers' majorities share a member, so the later one is told. That time decides only whether a folder is wiped, and no answer depends on it.

**What was rejected.** A leaver could hand its rows to an heir, who answers in its place. But the heir would hear of no later milestone, and would confirm an old copy. To wait for every live member always would let one broken link keep a lone leaver's folder.

**The tests** were expected failures before: `spares_that_leave_while_one_whole_group_is_stopped_are_not_missed`, `spares_that_know_no_running_member_of_a_group_are_not_missed` and
`two_spares_that_are_cut_off_from_different_members_are_not_missed`. The controls are `dead_spares_keep_no_leaver_in_a_ring_of_many_segments` and `a_lone_leaver_gets_away_although_it_is_cut_off_from_two_members`.

**The cost.** In a ring that has had deaths, a leaver may ask every seated node once. While a range has no running member, such a leaver keeps its folder. A leave still ends after ten ticks.
