# A reader could give the ring a border of 700 KB

**Found by** a model testing the guards at 363cd6d6.

**How it showed.** A read-only client asked for the changes of ranges with huge bounds. The ring split at one of those. Backups then failed, and the idle nodes filled their links.

**The cause.** The calls for backups did not limit a bound's length, and a split for work takes its border from the bounds that were read. A presplit allowed twice a key's length.

**The fix.** Those calls and `/presplit` cut each bound to one byte more than the longest key, which selects the same keys. Refusing would have stopped the backups of a ring that already has a longer border. `/hold` refuses a longer key.

**The test** is `a_long_bound_is_cut_and_admits_the_same_keys`.

## Rings that already have one

Their backups worked again, but every heartbeat still named the border. Segments merged only if they were small and had the same members, so it stayed.

**The fix.** A segment that begins at a border which no key could give is split just behind it, unless it is tiny. The sliver moves to its left neighbour's nodes and merges with that, however large or busy the neighbour is.
These are all ordinary changes of view. To rewrite the border in place would have needed a new kind, for two groups at once.

**The test** is `an_overlong_border_is_merged_away`. **The cost** is up to five moves of a nearly empty segment. Like any merge, it waits until both groups are healthy.
