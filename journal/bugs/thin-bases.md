# The base of a lost thin member

**Where it was found.** In commit `fd46961`.

**How it showed.** Two seats of a group became thin at different times. All members but the later thin one were then lost, and the first
holder came back. `torc recover` went through without `--give-up-older-data`. A key that had been written between the two bases was gone,
although the second holder's disk had it.

**The cause.** A recovery asked for a full copy that reached the lowest base in the view, on the ground that the thin member with that base
covers the time above it. That member may be among the lost. The catch-up and the command made the same mistake.

**The fix.** Both now use one function, `base_to_reach`. It takes the lowest base among the thin members that answer and have caught up,
and the highest of all if there is none. A node reports the base of each thin seat, and heeds a consent that lies below any of them.

**The tests.** `holes/thin_bases.rs` in the simulator, and `a_holder_must_reach_the_base_of_the_thin_member_that_is_left` for the command.

**The cost.** A seat's report has a list of bases in place of one. If only full members are left, and they have not resolved the highest base, the
recovery now needs `--give-up-older-data` too.
