# A thin copy that was filled at the second try hid writes from pulls

**Found** by a model reading the core at 363cd6d6. It was not seen on a real ring.

**Cause.** A fill writes no entries of the change index up to its source's tombstone GC timestamp. If it failed, and was repeated from a source that had collected less, the first try's rows stayed without entries, yet the copy claimed the lower timestamp.
A former member whose cursor lay between the two would pull from it, and miss those rows for good.

**Fix.** A fill writes the entry of every row above its source's timestamp, whether the row is new or not. That repeats a few writes.

**Test.** `a_thin_copy_that_is_filled_at_the_second_try_lists_every_change_that_it_claims_to`.
