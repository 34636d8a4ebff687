# A new watch depended on the segments of others

This is one of [several bugs](wide-watches.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**A new watch depended on the segments of others.** Those that began together parted only in the first round. If a segment answered that and not the second, they all failed as unavailable, which ends a call with `hasleader`,
and the rest of the crowd gathered again. They now part after a second in either round. That is safe because each watch that goes on has had the timestamp marked by a majority of each of its own segments.
The test is `a_watch_that_begins_in_a_crowd_does_not_wait_for_the_marks_of_others`.

**The cost.** A new watch whose second round takes more than a second may have to ask again.
