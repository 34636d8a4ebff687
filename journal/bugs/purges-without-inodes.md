# Purges waited for a checkpoint that could not begin

**Found** by a model reading the store at 9c0982de. It has not been seen on a ring.

**Cause.** After many deleted rows, the garbage collector waits for the next checkpoint, unless that has stalled. On a disk without free inodes none begins, so none stalls either, and wipes would wait until somebody freed some.

**Fix.** They go on if a checkpoint would stall, too.

**Test.** `deletions_do_not_wait_for_a_checkpoint_that_cannot_begin`.
