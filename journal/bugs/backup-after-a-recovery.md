# A backup after a recovery could end a node that was built with assertions

**Found by** a model testing the operator's tools at 6ae10142.

**How it showed.** After a backup, `torc recover` and another backup, nodes of a build with overflow checks panicked. A release build only rested once for too long.

**The cause.** A recovery restarts the node within its process, and its count of requests begins at zero. The measure by which a backup's scan rests outlives that, and subtracted the old count from the new.

**The fix** takes a lower count for one that has begun anew. It costs nothing. **The test** is `the_count_may_begin_anew`.
