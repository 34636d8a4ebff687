# A merge with a lossy range ended a healthy range's history

**Who found it.** A model reading the fixes to `torc recover`, shortly before 9c0982de.

**How it showed.** A healthy range that had dropped an orphan served a held revision after the recovery, and refused it as compacted once it had merged with the lossy range.

**The cause.** A merged segment has the gaps of both halves, so neighbours merge only if theirs are alike. That test compared only the ends, which are the same for all gaps of one recovery.

**The fix** compares the starts too, as far as they lie within the history that is kept. It costs such neighbours one history window, or a hold's life, before they merge.

**The test** is `no_merge_with_the_lossy_range_takes_that_revision_away`.
