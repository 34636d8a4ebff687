# Two groups gave out the same revisions

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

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

## When both sides have leapt

Both sides of a partition then give out the same revisions again, since each adds a year to the same time. 9f7bf732 made a leap longer by a random part of three days. A revision from a side that had leapt less lay in the gap, and for the other case
a ring that had leapt cancelled any watch that began over ten minutes ahead. Whole years would have kept the old bound, but used up the revisions below 2^53.

That was undone. It took back two documented promises, a leap of one year and watches up to half a year ahead, and let a reader's hold last three more days. Equal leaps still passed unwarned, and two tests of followers could no longer set their scene.
`no_watch_goes_on_from_a_majority_whose_time_has_leapt_as_well` is expected to fail.
