# `next` failed for good after its counter had lost writes

**Who found it.** A model testing lossy recoveries at 363cd6d6. The limits had admitted it.

**How it showed.** The counter's range lost its last writes, and the numbered keys in another range stayed. Every `next` was then refused, since its number was taken.

**The cause.** `next` trusted the counter, and must not overwrite a key.

**The fix.** If the counter is older than its range's last lossy recovery, `next` reads the last numbered key in the same transaction, and goes on after the higher of the two. That costs one range read for each counter. The combiner reads no ranges, so it
gives back a write that finds its number taken. The test is `a_counter_that_a_recovery_has_set_back_goes_on_after_its_last_key`.

**What is left.** If consumers have deleted the newest keys, nothing shows their numbers, and those are given out again.
