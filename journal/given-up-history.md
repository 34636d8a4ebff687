# A backup went on from a majority that was given up

**How it showed.** A follower saved a write that only a majority had. That majority was lost, and `torc recover` went on from the other two nodes. The follower then resumed without a gap,
and a restore gave the lost write together with later ones, a state in which the ring had never been. Any watcher, and a read in pages at one revision, could be continued in the same way.

**The cause.** The recovered segment served its history as if it were the only one that clients could have seen.

**The fix.** A view notes when an operator last gave up writes: by a recovery that keeps the past of less than a majority of the seats, by consent to old disks or to the loss of older data,
or by a ruling between two groups. Replicas refuse reads and watches from before then as compacted, whatever is held. So a full backup fails, and a follower has a gap and takes a new one.
If the survivors had been down, the ring's time may be below the follower's revision. A follower that finds this ends its folder for good.

**The tests** are in `testing/sim/tests/holes/given_up_history.rs`, two in `crates/torc/tests/copy/follow.rs`, and `a_ruling_ends_the_history`.

**The cost.** Such a recovery ends the segment's history. Each view has one more field. A follower asks for its hold before it goes on.

## Revisions beyond the recovery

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

## What the leap broke

**Lost writes.** A fork's time left out only the last jump that its proposer had seen in its present run. After two leaps, after a restart, or if the proposer had been down during the leap, the fork was dated beyond everything that
the other majority wrote afterwards. That majority then gave up its acknowledged writes unasked, if it was restarted before the groups met. A node now stores every jump of its clock, even one by which it only catches up,
and the fork's time leaves out all of them beyond the group's resolved timestamp. Up to there a majority has kept up. A time that is too low can only make more members hold out.
The tests are `two_leaps_do_not_hide_a_later_write_of_the_majority` and the two after it.

The cost is one more row on disk. And if the survivors were down while the others wrote, a majority that was given up and returns after all now always calls for an operator's ruling. Before, it did so only if no other node had kept the ring's time.

**A healthy segment lost its history** when it merged with a recovered one, and with it its holds and its watchers that were behind. Two segments whose histories begin at different times now merge only once neither time is kept any more.
The test is `a_healthy_segment_does_not_lose_its_history_to_a_merge_with_a_recovered_one`. The others in `testing/sim/tests/holes/leaps.rs` show that the leap itself ends no history and no hold, even if it is ten years long.

**The view was written before the holds that its leap prolongs**, so a restart between the two could have leapt without them. That was found by reading, and sixty power cuts did not show it. The order is now the other.

## A majority whose time had stood still

**How it showed.** A majority was cut off and paused for ten seconds, and was then given up. It acknowledged a write, lost power, met the recovered group, and gave that write up unasked.

**The cause.** Its members took their writes for older than the recovery if the timestamps were lower. Leaving out the survivors' jumps was not enough, since the majority's time stands still while it is paused.

**The fix.** They now compare with the survivors' resolved timestamp, which needs no clock. A majority has promised to propose only above it, and each write needs one of those.
The test is `a_majority_that_was_paused_before_its_recovery_keeps_what_it_writes_afterwards`.

**The cost.** A member that was lost while its segment was being written now calls for a ruling if it returns after all, and a majority of them stops the range until then. That of a quiet segment still gives way
(`a_majority_that_was_lost_while_nothing_was_written_gives_way`). A fork has one more field.

That cost cannot be avoided where the survivors lack the write. The members' disks are the same whether they made it just before they were lost, or were paused and made it after the recovery, and to give way would then lose it unasked
(`a_majority_that_was_lost_in_the_midst_of_writes_gives_way`). Where the survivors have all their writes, they could [compare their data](forgotten-promises.md) and give way. That has not been tried.

## A leap of a year

**How it showed.** A watcher or a paged read still went on in two cases: if its majority had served beyond its recovery, and if the survivors had been down while most wall clocks were behind. A follower noticed both
from the nodes' reports, but not with a certificate that is limited to prefixes, nor when the reports could not be had. A restore then gave a state in which the ring had never been.

**The cause.** Both groups gave out the same revisions. It had been argued that nothing can help, since a watcher sends only a revision. But the recovered group can choose which revisions it gives out.

**The fix.**

- The history now begins a year beyond the ring's time and the median wall clock. Whatever the given-up nodes give out within that year is refused as compacted. `torc recover` dates all that it declares
  by its first look at the ring, so the time leaps once for a command, and not for each segment. A recovery that loses nothing does not leap.
- A watcher can now also come from nodes that have leapt to a ring that has not, and would wait there in silence. So a watch that begins more than half a year ahead is cancelled as compacted, once the range's replicas have confirmed the present.
- A follower asks its node when writes to its keys were last given up, with `POST /given-up`. A majority of each segment has to answer, any certificate that may read the keys may ask, and the follower waits for the answer.
- `--keep` went by revisions alone, so any leap made all earlier backups look old, and had them deleted just when they were needed. A backup must now be old by the machine's clock too.

Marks in a revision's low bits were not tried. Clients add and subtract one, and a transaction has one revision for all its segments, so every clock in the ring would have to skip most values.

**The tests** are `no_watch_goes_on_from_a_majority_that_has_served_beyond_its_recovery`, `no_watch_goes_on_although_the_survivors_were_down_and_the_wall_clocks_are_behind`,
`a_watch_from_beyond_a_leap_that_the_ring_has_not_made_is_cancelled`, `a_limited_follower_carries_nothing_over_from_a_majority_that_has_served_beyond_its_recovery` and `neither_clock_alone_makes_a_backup_old`.

**The cost.** After such a recovery, revisions no longer tell the date anywhere in the ring, and after some 200 of them they pass 2^53. Each one is a long jump, so a held revision below a `Compact` is refused until its hold is renewed,
and `TimeToLive` is refused until a lease's next scan. In the simulator, rings of 30 to 300 nodes failed none of 300 writes across a leap. Unlike in etcd, no watch can wait for a revision that is half a year away.
A node's report has one more field. `--keep` may keep one more full backup.

## What else went by the ring's time

**Lost writes.** A [member that may have outlived its view](forgotten-promises.md) asks the later line for its newest versions. That line said of everything below the beginning of its history that it might have been collected,
and after a recovery that is a year beyond all that the member can have. So a majority that had been restored with its memory, and then rebooted, gave up its acknowledged writes unasked.
A recovery deletes no version, so the line now answers as it would without one. The test is `a_rebooted_member_keeps_a_write_although_the_real_group_has_been_recovered`.
The cost is that such a member also calls for a ruling if it has a write that the recovery really gave up.

**Replicas that differed for good.** A coordinator still sent a commit's writes to a recovered group if the commit seemed older than the recovery, as that of a paused majority does. That group had never had its locks, so nothing held its
resolved timestamps back. Members that had passed the commit skipped the writes, the others stored them, and reads through different nodes disagreed. The writes are now never sent to a line that has given up writes since they were locked.
If a survivor had the locks, the new members have inherited them, and the commit is finished as before. Otherwise it is among the writes that were given up.
A fork therefore needs no time any more, and nodes no longer store their clocks' jumps. The test is `a_commit_that_seems_older_than_the_recovery_is_not_given_to_it_either`.
The line that a ruling keeps still has its locks, and needs no writes (`a_commit_that_is_still_being_announced_survives_a_ruling_for_its_own_line`).

**`TimeToLive` said 0 for every live lease in the ring**, until its next renewal or checkpoint, since it goes by the age of the lease's row. It is now refused while the row is half a year old, and a scan that finds such a row writes a checkpoint at once.
The test is `the_remaining_time_is_not_told_from_a_row_that_is_a_leap_old`. The cost is one write for each lease, and refusals until then, which is half a second for short leases and a minute for the longest. A lease in its last four scans gets no checkpoint.
To subtract the year instead would promise too much, since the leap is measured from before the operator confirmed it.

## What stays open

The two groups still give out the same revisions if the given-up one has run for a year longer than the survivors, or has leapt as well. It leaps if an operator gives up writes on its side too, or if it hears the other side's clock.
No choice of revisions can rule that out. The given-up nodes cannot know of the recovery, so they may run long enough, or be recovered often enough, to reach any revision. The watcher's request is then the same from either group, and one of
the two answers must be wrong. If the groups meet, the ruling ends the history. The test is `no_watch_goes_on_from_a_majority_whose_time_has_leapt_as_well`.
The same can befall a watcher if all the surviving disks are from before an earlier leap, since their own leap may then land among its revisions.
A follower notices even that, unless it has begun anew since with a full backup of the given-up group.
