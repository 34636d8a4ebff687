# Witnesses that ran, and were not told

A former group that is cut off [cannot be stopped](revived-views.md#what-stays-impossible) if its witnesses were away while it ended. In several cases it served its old data although they could have been told, and in one they were dropped too readily.
The tests are in `holes/witness_gaps.rs`, and each failed before its fix.

**One member alone took its witnesses for dead.** Its packets to and from them were lost, so [its acceptance did not wait](unheard-acceptances.md), and they later vouched for an old copy of its disk. The other members
reached them all the time. An acceptor now sends its milestone to the other members and to the proposer, which pass it on (`a_member_that_alone_takes_its_witnesses_for_dead`).

**What they passed on was lost too,** and nobody waited for it. The witness now answers by the same way back, and each helper says at once which witnesses seem dead to it.
The acceptor gives up only if the proposer and every member that it still hears agree (`a_member_whose_milestones_are_lost_on_every_path`, and the model `witness`). That only adds conditions to the end of the wait, and
an answer that is passed back says what a direct one would. It does not help to vouch for a seat, since the question for later views goes only with direct ones.
What is passed on lists the disk's runs, so it replaces any earlier milestone of that disk, and never an objection.

**A member in a crash loop then held the repair up.** It answered, but none of its runs lasted long enough to suspect the dead witnesses, so the others waited for as long as the loop went on. A member that keeps restarting
is still asked to help, but is awaited no more than one that seems dead (`a_member_is_replaced_although_most_witnesses_are_dead_and_another_keeps_restarting`).

**A restart made a node forget the witnesses that it had dropped.** An old copy of its disk still listed them. They were to be told a later milestone on their return, but that list was in memory only. It is now on the disk,
with the last 30 of them. The test is `witnesses_that_were_dropped_are_told_after_a_restart_too`.

**A node that was cut off dropped its witnesses one by one.** It keeps them while half are silent, but it probed one every four seconds, and so dropped up to five before it had noticed the rest. While one is about to be dropped,
it now probes all those from which it has not heard. The test is `spares_whose_leaves_were_cut_short_are_still_awaited`, which looked at only one member before.

**The cost** is five messages, which are sent only while most of an acceptor's witnesses seem dead or are half a second late, one more list in a row, and up to about 30 probes from each node that loses a witness.
If most witnesses have only just died, a repair takes up to about a second longer (4.5 s where it took 3.6 s). It waits for as long as witnesses answer a helper's probes but get no milestone.

## What stays impossible

A suspicion, or four seconds of a hung disk, still ends the wait, and some such rule must. Take a run in which the witnesses are dead. The group is promised its repair, so it ends its view at some time. Now take the
same run, but let the witnesses live, and lose their packets until then. No other node can tell the difference, so the view ends without their knowing. They can only [be told afterwards](returned-witnesses.md). If no node that knows
reaches them before the former members do, they have the bytes that they had before, and this is [the run that cannot be told from a power cut](revived-views.md#what-stays-impossible).

A rule can only choose how many nodes must have failed to reach them. It was one member. It is now that member, the proposer and every steady member that it hears, and afterwards all who have kept the milestone.

The same goes for witnesses that answer probes while their disks hang, until they lose power (`a_whole_former_ring_whose_spares_disks_hung_through_its_end`, which is expected to fail).
Waiting longer than four seconds would only ask for a longer hang. Waiting for ever would let the hung disks of nodes without a seat stop every repair.
