# A recovery granted a revoked lease again

**Found by** a model testing the fixes to recoveries after 1ec4fcd9.

**How it showed.** The range of the leases' rows kept its majority, while a leased put into a lost range was under way. After the recovery, a lease that had been revoked was back for a day, and held its lock.

**The cause.** Dropping that put left a gap in the healthy range's history. The search for leased keys took any gap to mean that a grant might have been lost.

**The fix.** A lease is granted again only if its row's range has lost its majority. Otherwise its keys are deleted.

**What is left.** Older leases still refuse named requests after such a gap, since a dropped orphan may have held a receipt.

**The test** is an assertion in `crates/protocol/src/era/plan_tests.rs`, which covers only the difference between the two kinds of gap. The whole case was run on real processes, outside CI.
