# A stale read named a revision at which its value was false

**Found by** a model testing suspected losses at 363cd6d6.

**How it showed.** A member was cut off and missed a write. When it was back, its stale reads gave the value from before, "as of" a later revision.

**The cause.** Intents of a range without a majority held the segment's closed timestamp back, while history was collected beyond it. Anti-entropy pulls only up to that timestamp. The missed version had been collected and its successor lay above, so nothing came, and yet the resolved timestamp rose. The simulator's invariant excused exactly this.

**The fix.** A pull whose source has collected beyond its end takes all later versions too. A replica so has every write up to its resolved timestamp or a later one of the same key, and the invariant has lost its excuse. Ordinary reads were not affected, by reading: any majority has a member with the successor, and reads of that past are refused as collected.

The first idea was to name only the version's own timestamp in that state. But an absent key has none, and its absence was just as false.

**The cost.** In that state one round of anti-entropy is longer.

**The test** is `a_pull_of_a_time_that_the_source_has_collected_brings_the_later_versions`.
