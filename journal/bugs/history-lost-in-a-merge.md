# A healthy segment lost its history in a merge

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**A healthy segment lost its history** when it merged with a recovered one, and with it its holds and its watchers that were behind. Two segments whose histories begin at different times now merge only once neither time is kept any more.
The test is `a_healthy_segment_does_not_lose_its_history_to_a_merge_with_a_recovered_one`. The others in `testing/sim/tests/holes/leaps.rs` show that the leap itself ends no history and no hold, even if it is ten years long.
