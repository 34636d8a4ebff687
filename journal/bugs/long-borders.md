# A reader could give the ring a border of 700 KB

**Found by** a model testing the guards at 363cd6d6.

**How it showed.** A read-only client asked for the changes of ranges with huge bounds. The ring split at one of those. Backups then failed, and the idle nodes filled their links.

**The cause.** The calls for backups did not limit a bound's length, and a split for work takes its border from the bounds that were read. A presplit allowed twice a key's length.

**The fix.** Those calls and `/presplit` cut each bound to one byte more than the longest key, which selects the same keys. Refusing would have stopped the backups of a ring that already has a longer border. `/hold` refuses a longer key.

**The test** is `a_long_bound_is_cut_and_admits_the_same_keys`.

## Rings that already have one

Their backups still failed, because the command sent the border as a bound, in a body that was refused before any cut. And every heartbeat still named the border. Segments merged only if they were small and had the same members, so it stayed.

**The fix.** The commands cut the borders that they are told of. A segment that begins at a border which no key could give is split just behind it, unless it is tiny. The sliver moves to its left neighbour's nodes and merges with that, however large or busy the neighbour is.
These are all ordinary changes of view. To rewrite the border in place would have needed a new kind, for two groups at once.

A ring that the last release had given such a border lost it 30 s after its upgrade, and its idle traffic fell from 44 MB a second to 0.1.

**The tests** are `an_overlong_border_is_merged_away` and `borders_that_are_longer_than_any_key_are_cut`. **The cost** is up to five moves of a nearly empty segment. Like any merge, it waits until both groups are healthy.
