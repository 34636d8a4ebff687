# A backup went on from a majority that was given up

**How it showed.** A follower saved a write that only a majority had. That majority was lost, and `torc recover` went on from the other two nodes. The follower then resumed without a gap,
and a restore gave the lost write together with later ones, a state in which the ring had never been. Any watcher, and a read in pages at one revision, could be continued in the same way.

**The cause.** The recovered segment served its history as if it were the only one that clients could have seen.

**The fix.** A view notes when an operator last gave up writes: by a recovery that keeps the past of less than a majority of the seats, by consent to old disks or to the loss of older data,
or by a ruling between two groups. Replicas refuse reads and watches from before then as compacted, whatever is held. So a full backup fails, and a follower has a gap and takes a new one.
If the survivors had been down, the ring's time may be below the follower's revision. A follower that finds this ends its folder for good.

**The tests** are in `testing/sim/tests/holes/given_up_history.rs`, two in `crates/torc/tests/copy/follow.rs`, and `a_ruling_ends_the_history`.

**The cost.** Such a recovery ends the segment's history. Each view has one more field. A follower asks for its hold before it goes on.

## Later bugs

These were found after that fix, and have entries of their own.

- [A watch went on from a revision beyond the recovery](revisions-beyond-a-recovery.md).
- [A leap of the ring's time hid a majority's writes](leaps-hid-writes.md).
- [A healthy segment lost its history in a merge](history-lost-in-a-merge.md).
- [A view was written before the holds that it prolongs](holds-before-a-leap.md).
- [A majority whose time had stood still gave up a write](paused-majority.md).
- [Two groups gave out the same revisions](leap-of-a-year.md).
- [A recovered line excused every missing version](comparing-after-a-leap.md).
- [A rival's commit was sent to the recovered group](commits-from-before-a-recovery.md).
- [Every lease seemed to have run out after a leap](time-to-live-after-a-leap.md).

## What stays open

The two groups still give out the same revisions if the given-up one has run for a year longer than the survivors, or has leapt as well. It leaps if an operator gives up writes on its side too, or if it hears the other side's clock.
No choice of revisions can rule that out. The given-up nodes cannot know of the recovery, so they may run long enough, or be recovered often enough, to reach any revision. The watcher's request is then the same from either group, and one of
the two answers must be wrong. If the groups meet, the ruling ends the history. The test is `no_watch_goes_on_from_a_majority_whose_time_has_leapt_as_well`.
The same can befall a watcher if all the surviving disks are from before an earlier leap, since their own leap may then land among its revisions.
A follower notices even that, unless it has begun anew since with a full backup of the given-up group.
