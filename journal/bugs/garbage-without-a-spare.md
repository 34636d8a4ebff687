# Garbage piled up while a member was away and there was no spare

**How it showed.** In a ring of five with one node down, no tombstone and no transaction record was deleted, however long that lasted. The disks grew with every transaction.

**The cause.** These rows go only on the word of all members. One that comes back may still have the deleted key, or the votes of a transaction, and only those rows would contradict it.

**The fix.** After an hour at most, one view suspends the member and a second [vacates its seat](../../docs/design/time.md#while-a-member-is-away). The others then collect without it, and it returns as a learner.

**Why that is safe.** The member votes in no epoch between the suspension and a later view that it must ask for. So the others' reports in those epochs are as good as everybody's, provided that its old votes
and keys never count again. They do not, since its disk has lost its replica id and is treated as any former member's. Nothing is lost with them, since a majority of the other seats have said that they have every
write and have finished every transaction from before the suspension. For the same reason the seat has no past, and a learner may count it without copying from it.

**What did not work.** To go on the word of a majority without a change of view lets the absent member's votes be chosen after one manager has forgotten the transaction. To treat the member as lost is safe, but it and two
others would then need an operator.

**Three holes in that fix.**

- A roll call leaves out a disk with [stray votes](returned-record.md) only if a majority of the seats have voted later. That relied on all five having voted when the record was collected. Beside a vacant seat two old disks
  left too few, and the model of roll calls then commits half of a transaction. A seat now counts as later than every epoch in which it was vacant (`nor_does_a_roll_call_after_a_vacancy`, and the tables in `sources_tests.rs`).
- If the member came back and was replaced before it had caught up, nobody could speak for the seat, and the loss of two others called for an operator. The seat now has no past for as long as none of its holders can have voted.
- A steward that alone could not hear a member suspended it, the others let it vote again, and so on at every tick: 193 views in two minutes. The wait now begins anew when a member may vote again.

`torc status` also called for a person while such a member was copying beside two others, and `torc recover` warned of lost writes where none were at stake. Both now know of vacated seats.
At first they also counted the successor of a member that had come back and voted, so `torc recover` could say that nothing was lost when something was
(`the_successor_of_a_member_that_has_voted_again_does_not_report_a_vacated_seat`).

**A suspension could take the group's majority.** In seed 2378 one of three members was dead. The steward set out to suspend it, and had to finish [an old proposal](late-views.md) of a twin that was gone. That took the vote from
the second member, and the range refused until the third was back. A proposer may always stop, so one that only wants to suspend or vacate now does, unless a majority of the voters that have answered would keep their votes.
Garbage then waits for the absent member or a spare. Other changes of view still finish such a proposal. The test is `a_group_does_not_give_up_its_majority_to_suspend_a_member`.

**The tests** are in `testing/sim/tests/holes/absent_members.rs`, first of all `garbage_is_collected_while_a_member_is_away_and_there_is_no_spare`. The model is `testing/models/src/vacancy.rs`. With two recoveries it has
27 million states, so the tests run it with one.

**The cost.** A member that has been away for that long copies in full each segment that has been written meanwhile, where it used to fetch only what it had missed. It votes there only afterwards, so if two others fail
before then, the segment waits for that copy. Views and heartbeats have new fields. A seat is not vacated while another is thin, or while a transaction from before the suspension cannot be finished.

**What is left.** Two expected failures show that last sentence. A model wrote them at fc5a742c, and no fix has been tried. In both, a tombstone stays for the 150 s that the story waits, where a vacancy is due after 48 s.

- In `garbage_is_collected_while_a_member_is_away_and_another_seat_is_thin`, it goes after the thin seat's copy.
- In `garbage_is_collected_while_a_member_is_away_and_a_commit_is_in_doubt`, a healthy segment has intents of commits that a range without a majority must decide. Without those commits the seat is vacated, and the tombstone goes.

The absent member turned out not to be needed. With that member running, the thin seat or the commits in doubt held up the tombstone all the same.
