# Witnesses that ran, and were not told

A former group that is cut off [cannot be stopped](revived-views.md#what-stays-impossible) if its witnesses were away while it ended. In several cases it served its old data although they could have been told, and in one they were dropped too readily.
The tests are in `holes/witness_gaps.rs`, and each failed before its fix.

**One member alone took its witnesses for dead.** Its packets to and from them were lost, so [its acceptance did not wait](unheard-acceptances.md), and they later vouched for an old copy of its disk. The other members
reached them all the time. An acceptor now sends its milestone to the other members and to the proposer, which pass it on (`a_member_that_alone_takes_its_witnesses_for_dead`).

**What they passed on was lost too,** and nobody waited for it. The witness now answers by the same way back, with the milestone that it holds, and each helper says at once which witnesses seem dead to it.
The acceptor gives up only if the proposer and every member that it still hears agree (`a_member_whose_milestones_are_lost_on_every_path`, and two flaws of the model `witness`). That only adds conditions to the end of the wait, and
an answer that is passed back says what a direct one would. It does not help to vouch for a seat, since the question for later views goes only with direct ones.

**A restart made a node forget the witnesses that it had dropped.** An old copy of its disk still listed them. They were to be told a later milestone on their return, but that list was in memory only. It is now on the disk,
with the last 30 of them. The test is `witnesses_that_were_dropped_are_told_after_a_restart_too`.

**A node that was cut off dropped its witnesses one by one.** It keeps them while half are silent, but it probed one every four seconds, and so dropped up to five before it had noticed the rest. While one is about to be dropped,
it now probes all those from which it has not heard. The test is `spares_whose_leaves_were_cut_short_are_still_awaited`, which looked at only one member before.

**The cost** is five new messages, which are sent only while most of an acceptor's witnesses seem dead or are half a second late, one more list in a row, and up to about 30 probes from each node that loses a witness.
If most witnesses have only just died, a repair can take a second longer. It waits for as long as witnesses answer a helper's probes but get no milestone.

## What stays open

**No fix is possible if no member gets a milestone onto the witnesses' disks,** as long as a group must be repaired although they are dead. In `a_whole_former_ring_whose_spares_disks_hung_through_its_end`, also expected to fail, they
answer probes, but their disks hang until they lose power. They come back with the bytes that they had before, so this is [the run that cannot be told from a power cut](revived-views.md#what-stays-impossible).
Waiting longer than four seconds would only ask for a longer hang. Waiting for ever would let the hung disks of nodes without a seat stop every repair.
