# A tail that split too often to be repaired

**How it was found.** One of the project's own tests found it, by failing now and then or with other seeds.

**How it showed.** `a_tail_that_keeps_splitting_is_filled` passed with its own seed, and failed with 6 of 20 others. The tail stayed a member short for as long as it was written.

**The cause.** The steward offered the dead member's seat and proposed a split in the same tick. The split was always chosen first, and the candidate had to begin again.

**The fix.** While a seat is on offer without a bulk copy, a view is not split in its first three probe intervals. The story now passes with all 20 seeds. It costs such a split a second and a half at most.
