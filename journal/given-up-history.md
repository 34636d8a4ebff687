# A backup went on from a majority that was given up

**How it showed.** A follower saved a write that only a majority had. That majority was lost, and `torc recover` went on from the other two nodes. The follower then resumed without a gap,
and a restore gave the lost write together with later ones, a state in which the ring had never been. Any watcher, and a read in pages at one revision, could be continued in the same way.

**The cause.** The recovered segment served its history as if it were the only one that clients could have seen.

**The fix.** A view notes when an operator last gave up writes: by a recovery that keeps the past of less than a majority of the seats, by consent to old disks or to the loss of older data,
or by a ruling between two groups. Replicas refuse reads and watches from before then as compacted, whatever is held. So a full backup fails, and a follower has a gap and takes a new one.
If the survivors had been down, the ring's time may be below the follower's revision. A follower that finds this ends its folder for good.

**The tests** are in `testing/sim/tests/holes/given_up_history.rs`, the last two in `crates/torc/tests/copy/follow.rs`, and `a_ruling_ends_the_history`.

**The cost.** Such a recovery ends the segment's history, and that of a neighbour which merges with it. Each view has one more field. A follower asks for its hold before it goes on.

**Still open.** A watcher whose revision is above the time of the recovery is not refused once the ring's time has passed it. That takes survivors whose time had stood still, or a majority that
served on behind a partition and never returned. A follower notices the first case only if it asks while the ring is over five seconds behind. The test is
`no_watch_goes_on_from_a_revision_that_the_survivors_had_not_reached`. A revision alone cannot say of which past it is. The recovery could leap to the wall clocks' time, but a majority that was given up
is [known for a rival](rival-groups.md) by having writes beyond the recovery, and a leap would hide those. A follower could also keep the views' times in its folder, which has not been tried.
