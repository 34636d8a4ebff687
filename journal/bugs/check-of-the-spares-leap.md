# The simulator objected to the leap of spares

**Found by** seeds 14, 43, 72 and 119 of `so_do_seeds_full_of_recoveries`, as "a plan leaps further than the clocks explain".

**The cause.** The check was out of date. Each run lost everything after one or two recoveries that had lost nothing. Spares cannot tell which of those leapt, so they [add a leap for each](leap-of-spares.md).

**The fix.** The check allows one more leap beyond the wall clocks for each earlier recovery, by the simulator's own count, and only to a plan that keeps nothing of any key. Other plans have the same bound as before. The tests are in `testing/sim/src/world/ring_time.rs`.
