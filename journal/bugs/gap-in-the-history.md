# One orphan ended a healthy range's whole history

**Who found it.** A model testing lossy recoveries at 363cd6d6.

**How it showed.** A coordinator died together with one range's majority. After the recovery, nine of thirteen other segments refused a held revision that was older than all its transactions.

**The cause.** A member may have shown a write that the recovery drops, so those revisions must not be served again. But a view could only say where its history begins.

**The fix.** A view now has a gap, with a start as well as an end. In a healthy range it starts where the oldest dropped transaction began, since none commits below that. Reads and counts below it are served. Merges and
further recoveries widen the one gap, so no number of them brings a revision back, as happened in [an earlier attempt](history-after-a-recovery.md). The start shares a number with the end, so older views read and encode as before.
The test is `a_healthy_range_keeps_a_held_revision_from_before_its_orphan`, and the simulator now objects to any read that is refused outside a gap.

**What is left.** A watch cannot cross the gap, since a replica cannot tell a watcher that has come from below from one that saw the dropped write. The gap covers all the segment's keys. A lossy range's gap still starts at zero.

The model `testing/models/src/era/history.rs` now checks a lossy range's gap. It refutes one that begins at the newest surviving version, one without a leap, and one that replaces an earlier gap.
