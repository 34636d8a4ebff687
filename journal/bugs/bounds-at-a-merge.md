# Merges added up range tombstones beyond the largest packet

**Who found it.** A model testing splits and merges at 363cd6d6.

**How it showed.** Ten segments with many drops of long bounds merged, and a member died. Its successor was never filled, since a chunk would have had 80 MB.

**The cause.** The bound of 1,024 range tombstones was checked when a drop was locked, and not at a merge. Nor was the bound of four covers.

**The fix.** Two segments begin a merge, and end it, only if the result keeps both bounds. Tombstones are collected with the history, so the merge is only put off.

**The test.** `segments_merge_only_once_one_can_hold_their_drops`. The bound of the covers has no test of its own.

**The cost.** Emptied segments can stay apart for one history longer. A segment that has already been merged beyond a packet is not mended, unless
its tombstones are collected before a member fails.
