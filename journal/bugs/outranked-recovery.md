# A recovery that was outranked

**Where it was found.** In commit `fd46961`.

**How it showed.** An operator recovered a range from survivors that had missed its last views. A node with one of those views in its cache
then refused the range for good. If a member of a later view came back, a second recovery made two groups that both served.

**The cause.** The recovery's epoch was the survivors' plus one, which the lost members had long passed.

**The fix.** A recovery that gives up a majority takes its epoch from the clock, as a range that is founded anew does. By itself that would be worse than the bug, because
survivors that were replaced long ago would then outrank a whole group that is only out of reach. So the epoch leaps only if more than half of the proposer's
[witnesses](../../docs/design/membership.md#witnesses) outside the view answer within two seconds of the operator's word. Meanwhile it asks them, and all its contacts,
whether they have a seat in a later view. The recovery that merely fills lost seats never leaps.

**The tests** are in `holes/outranked_recovery.rs`, and the three `a_recovery_*` in `holes/witness_safety.rs` show the need for the gate and for the question.

**What it costs.** Such a recovery takes two seconds longer. Without witnesses in reach it counts on from the survivors' epoch, as before. A later group whose
every member is away while the witnesses answer is outranked, which is what the operator has agreed to.
