# Thousands of wide watches were minutes late

This is one of [several bugs](wide-watches.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** With the pace alone, each of those 3,000 ranges was swept only every few minutes, and creating the watches took as long.

**The cause.** Each of them asked all its segments for itself, although they were the same segments. Thousands of wide ranges cannot help overlapping.

**The fix.** Once a wide feed has had to wait, the node keeps what its wide feeds read, up to 16 MiB (`watch/recent.rs`). The next feed takes what is known of its range, and sweeps and pays for only the rest.
That is safe because a batch has all the changes of each of its keys. New watches that have to wait and that overlap find their beginning together (`watch/gathering.rs`). That is safe because the search begins after
all of them have asked, and covers all their keys. After a second, those whose own segments have answered go on without the others.

On real processes the 3,000 watches were now created in 1 s, and all had a write within 2 s. Their node took 136 MiB.

**The tests.** `thousands_of_different_wide_watches_hear_of_a_write_within_seconds`, `thousands_of_different_wide_watches_begin_within_a_second`,
`a_watch_that_begins_in_a_crowd_does_not_depend_on_the_segments_of_others` and `a_crowd_that_shares_its_reading_is_told_of_every_change_once`.

**The cost.** In such a crowd, feeds look once a second and do not sleep, so events come one or two seconds late. A batch of more than 8 MiB is not kept, and each feed reads it at the pace.
