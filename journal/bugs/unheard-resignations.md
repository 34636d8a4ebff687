# A spare wiped itself although nobody had heard it resign

**How it showed.** It showed on real processes. In a planned shutdown of a ring of six, the members got SIGINT and then the spare got SIGTERM. The spare said that it had left, and wiped its folder.
After a reboot all six ran, but the ring served nothing until an operator gave up the spare's former self. The same followed when a spare was cut off for the two seconds of its leave, and the members lost power later. Nothing was lost.

**The cause.** A leave ended well as soon as none of the node's replicas was needed. But a spare is also [a witness](last-witness.md), and the members need it after a reboot unless they have dropped it. The leaver sent its
resignation a few times, and nothing answered that.

**The fix.** A node answers a resignation once its list of witnesses without the leaver is synced. The answer names the groups in which it has a seat. It also says whether one of those seats names an earlier run that had the leaver as a witness, since
the list of a run that has ended never changes. That is also why it would not be enough for one node to hear the resignation and to pass it on after the reboot.

The leaver wipes its disk if all the nodes that it witnesses have let it go. Some of them may be dead for good, so it is also content if it has heard of at least one group, and in each such group only a minority may still ask for it [or for other leavers](many-leavers.md). A roll call can do without
the witnesses of so few. Otherwise it stops after ten ticks and keeps its folder, like any node that could not hand over. So a leave [still always ends](endless-leaves.md).

**The tests** are in `testing/sim/tests/holes/stopping.rs`. `spares_that_leave_after_the_members_have_stopped_keep_their_disks`, `a_spare_that_is_cut_off_while_it_leaves_keeps_its_disk`, `a_resignation_counts_only_when_it_is_on_the_members_disks`
and `a_spare_is_not_released_by_members_that_wait_for_a_roll_call` failed before. In the controls `a_spare_gets_away_once_a_majority_of_the_members_have_heard_it` and `dead_spares_do_not_keep_a_leaver`, the leaver wipes its disk.

**The cost.** A new message. A leave that is not heard takes five seconds instead of one, and the folder stays.

A leaver still knew nothing of a group whose members were all silent. That [was mended later](leavers-and-unheard-groups.md).
