# A reader could give the ring a border of 700 KB

**Found by** a model testing the guards at 363cd6d6.

**How it showed.** A read-only client asked for the changes of ranges with huge bounds. The ring split at one of those. Backups then failed, and the idle nodes filled their links.

**The cause.** The calls for backups did not limit a bound's length, and a split for work takes its border from the bounds that were read. A presplit allowed twice a key's length.

**The fix.** Those calls and `/presplit` cut each bound to one byte more than the longest key, which selects the same keys. Refusing would have stopped the backups of a ring that already has a longer border. `/hold` refuses a longer key.

**What is left.** Nothing removes such a border from a ring that has one.

**The test** is `a_long_bound_is_cut_and_admits_the_same_keys`.
