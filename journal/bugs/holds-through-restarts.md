# Holds through a restart of the whole ring

**Where it was found.** In commit `fd46961`.

**How it showed.** A backup failed if the whole ring restarted. And if the ring's time had jumped shortly before such a restart, a revision was refused after 34 s of a history of 300 s.

**The cause.** Holds were kept only in memory and in packets. That includes the one which keeps the history after a jump, while the jump itself reached the disk with the next ceiling.

**The fix.** Each node writes its holds down whenever they change, ahead of the jump or the compaction that they guard against. A node may now come back with holds that
have run out, and take the ring's time for a jump that prolongs them. So it drops them first if it also hears of a compaction that it has missed.

**The tests** are `a_hold_outlasts_a_restart_of_the_whole_ring_and_then_expires` in `testing/sim/tests/holds.rs`, and
`history_lasts_although_the_ring_is_restarted_after_a_jump_of_its_time` in `testing/sim/tests/holes/clocks.rs`.

**The cost.** There is a new row on disk. While a backup runs, each node writes and syncs it every three seconds. A restart of the ring no longer ends a hold.
