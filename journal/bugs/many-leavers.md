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

Two further cases [were mended later](leavers-and-unheard-groups.md).
