# Wide transactions took neither a permit nor a place in a window

**Who found it.** A model testing the limits of five nodes at 3df282f5.

**How it showed.** In a flood of transactions with 100 small puts, none was refused as overload, and no read of any other key was answered. With 50 puts each, the ring served. That breaks promise 24.

**The cause.** Admission took a write for a bulk write by its whole size, and gave it no place in a window. The permit then looked only at its median segment, found it small, and let it go.

**The fix.** Both now ask the same function. A write that will not wait for a permit goes through the windows, and is still paced by the window for uploads.

**The test** is `wide_transactions_that_are_spread_over_segments_are_held_back`. Before the fix, a node's turns came to outlast its requests' deadlines. Now 442 of 3,000 writes are served, the others are refused, and every read is answered.

**The cost.** Such transactions can now be refused under overload, so a loader has to repeat them.

**What is left.** A write escapes if its coordinator has no view of its median segment, or learns of a split just after admitting it. Neither lasts. A write with a permit is still paced only by its median segment.
