# A full member that had missed the deletes stayed full

**Found** by a model testing the core at 363cd6d6.

**How it showed.** A member beyond its quota was cut off while 1,120 MiB were deleted. A minute later the others held 22 MiB, and it still held all.

**Cause.** A pull without room took the deletions of its first chunk with a value in it, and failed. Every new pull began at the same place.

**Fix.** It goes on to the end for the deletions, and fails only then, so it raises no resolved timestamp. The replica remembers how far that has got, and the next such pull skips to there.

**Test.** `a_full_member_fetches_the_deletions_that_lie_behind_the_values_that_it_has_missed`.

**Cost.** The missed values travel once in vain, at the pace of a copy.
