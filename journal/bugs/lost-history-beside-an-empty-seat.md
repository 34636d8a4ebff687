# The simulator demanded a group back that had lost most of its history

**Found by** two of CI's seeds, after other changes had altered their course.

**How it showed.** In groups of seven, "nodes were only killed, but an operator is needed".

**The cause.** The check. Damage had taken the same keys' history from several members, and a disk had been destroyed. The check excuses a group in which those are the majority, but counted a destroyed disk only while it was still a member. Here a member without a copy had its seat.

**The fix.** Such a seat counts as destroyed. The product is unchanged.

**The tests** are the seeds of `testing/sim/tests/seeds.rs`.
