# An acceptance of which no witness had heard

**How it showed.** Two members lost power, and were replaced. A third had accepted that, but its milestones were lost, and its disk was rolled back. Later all five former members were started, and reached
every node but the real members. They answered without an acknowledged key.

**The cause.** A milestone left together with the acceptance, and nothing waited for it. The third disk was vouched for like the two absentees.

**The fix.** If a view replaces a member, an acceptor tells the proposer only once half of its witnesses outside the old view have confirmed a milestone from after the acceptance. More than half must confirm
a rebooted disk, so one of them objects. Other views need not wait. While the members stay the same, only a minority of their disks may be old, and the first view that replaces one covers all those before it.
So killed members still get their seats back without any witness.

The acceptor also answers once it suspects all those witnesses that have not confirmed, and [the other members do too](unreached-witnesses.md), because a group must be repaired although they are dead. So a suspicion does end the wait. That is never worse than not to wait, but it leaves
[a case that no protocol can close](revived-views.md#what-stays-impossible).

**It stopped repairs at first.** Witnesses with hung disks answer probes, so they were awaited for ever. And with syncs of 1.2 s on every node, the proposer gave up before the witnesses had answered, each time.
It now waits nine seconds for such acceptances, and a witness that reports a slow disk counts as dead after four. The tests are `a_member_is_replaced_although_most_witnesses_have_hung_disks` and
`a_member_is_replaced_although_every_sync_takes_a_second_and_a_half`.

**Rivals then ended each other's waits.** With two seats to fill and hung witnesses, two proposers each waited four seconds. Each repeated its request meanwhile, was told that the other had outbid it, and began again, for minutes.
An acceptor now ignores the repetition of a request whose acceptance it holds, whatever it has promised since. That is safe, since it is the same as losing that packet. The test is `rival_proposers_do_not_end_each_others_waits_for_witnesses`.

**The tests** are `a_disk_whose_milestones_were_lost_and_that_reaches_no_real_member`, and the model `witness`, in which a disk may now be rolled back at any time.

**The cost.** To replace a member takes one more round trip and one more sync, in a row, which is about 50 ms with fast disks. It takes a second or two more if most of the witnesses have only just died, and four more if their disks hang.
