# An import failed because its first member hung

**How it was found.** It showed on real processes.

**How it showed.** `torc import` was given three members of etcd, of which the first was paused. It failed after ten seconds, although the other two served.

**The cause.** Until the first answer, a call was given up after ten seconds, so that a wrong address is reported soon. One attempt at a member that hangs takes all of that.

**The fix.** That limit now grows with the number of members, so that each of up to five is tried.

**The test** is `a_member_of_etcd_that_hangs_is_passed_over` in `crates/torc/src/copy/store.rs`.

**The cost.** If several addresses are given and all are wrong, it takes longer to say so.
