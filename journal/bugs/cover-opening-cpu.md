# Opening a long cover took a whole core

**How it showed.** In `scripts/scale pages 15 1000 7`, the node that opened a cover over 1,115 segments used a whole core for 45 s. Pages took seconds, and on crowded cores live nodes were evicted.

**The cause.** The jobs of covers ran in the maintenance task, and their replies belong to no segment's job. So each reply made the node go through all its segments. An opening gets some twenty replies for each segment, so the
work grew with the square of their number.

**The fix.** The jobs of covers have a task of their own. In the same trial on four crowded cores, the founder then used 2.3 s of CPU in the 20 s of the opening, and 2,262 pages were read, where it had been 32.

**The test.** `opening_a_cover_takes_few_passes_over_all_segments` is in `testing/sim/tests/coordinator_crash/many_segments.rs`. For 184 segments it counts 42 passes, and counted 3,913.

**The cost.** None is known.
