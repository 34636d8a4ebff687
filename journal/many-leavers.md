# Many spares wiped themselves, since each was missed by only a few members

**How it showed.** It showed on real processes, in tests of [the fix for unheard resignations](unheard-resignations.md). In a ring of 30 or 40 that had seen some churn, three or four of the five members got SIGINT, and then
the spares got SIGTERM. Most of the spares wiped their folders. After a reboot the ring served nothing until an operator gave them up. Nothing was lost.

**The cause.** A leaver counted only those silent members that it witnessed itself. Beyond 16 nodes, members have different witnesses. A leaver that witnessed one or two of them saw a minority and went, and others did the same for the rest.
A ring whose nodes all started at once hid this.

The fix brought to light the same mistake with members that wait for a roll call. Such a member answers, and cannot drop any witness. But it said so only to its own witnesses.

**The fix.** If any member of a group may still ask for the leaver, the leaver counts all the members of that group that are silent or cannot drop their witnesses, whether it witnesses them or not. Only a minority may be like that.
The answers now give the members' addresses, so that the leaver can ask those that it did not know. It still stops after ten ticks at the latest.

**The tests** are in `testing/sim/tests/holes/many_leavers.rs`. `spares_that_each_witness_a_few_of_the_stopped_members_keep_their_disks` and `spares_that_each_witness_a_few_of_the_members_in_a_roll_call_keep_their_disks` show the two cases.
In the controls `a_dead_minority_keeps_no_leaver_in_a_large_ring` and `a_dead_minority_keeps_no_leaver_after_a_rolling_restart`, the leavers wipe their disks.

**The cost.** The answer to a resignation has another format. More leavers keep their folders while most of a group is stopped or has just restarted.

## What stays open

**Each leaver spends a group's whole slack by itself.** This showed in a ring of seven. One spare is cut off from two members, and the other spare from two others. Both leave, and each is heard by a majority. If the power fails before the members have
heard of the resignations from each other, which took up to about five seconds, four of them wait for a witness that is gone. A rolling restart during the two leaves can do the same. `torc recover` ends the wait, and loses nothing.
`two_spares_that_are_cut_off_from_different_members_are_not_missed` shows it, and is expected to fail.

If a leaver waited for all the members, one dead member would keep it from wiping its disk. Nor is it enough for a member to report its silent witnesses, since it may not suspect the other leaver yet. The member that has heard both leavers would have to
remember who has missed the first, and hold back the second. That has not been tried.

**A leaver learns of a group only from a member that it witnesses or has as a contact.** In a large ring, a group whose running members are neither is to it like [one that is all silent](unheard-resignations.md). This was found during the fix.
`spares_that_know_no_running_member_of_a_group_are_not_missed` shows it in a simulated ring of 300, and is expected to fail. Only some seeds do, and none did with 200 nodes or fewer.
