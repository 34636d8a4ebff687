# After a recovery from thin copies, replicas differed for good

A model testing recoveries at 363cd6d6 found this. Three full members died while a thin one was being filled. After `--give-up-older-data`, 429 keys came and went from one read to the next.

**The cause.** A merge copies its first source in full, and pulls the rest by their change indexes. A filling thin copy stores old rows without entries there. If the
emptier thin copy came first, only the half-filled one kept those rows, and anti-entropy never looked so far back.

**The fix.** Where writes were given up, and no full source reaches a thin one's history GC timestamp, each member also reads that source by its keys. The thin copy
enters its own rows in its index before it can become full, or a holder that returns later would miss them. It also lowers its cursor to its new base, so that it really has what its seat claims.

**Rejected.** To drop the half-filled rows loses keys that survived. To index every fill would cost a range deletion for each second of a segment's past when the index is collected,
and would not help the copies that are half filled already.

**The tests** are `half_filled_thin_copies_are_merged_into_equal_ones_that_have_all_their_keys` and the model `a_lossy_plan_keeps_what_it_says_and_leaves_equal_copies`.
The cost is one more pass over each such copy, in those recoveries alone.
