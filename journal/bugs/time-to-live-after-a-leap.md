# Every lease seemed to have run out after a leap

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**`TimeToLive` said 0 for every live lease in the ring**, until its next renewal or checkpoint, since it goes by the age of the lease's row. It is now refused while the row is half a year old, and a scan that finds such a row writes a checkpoint at once.
The test is `the_remaining_time_is_not_told_from_a_row_that_is_a_leap_old`. The cost is one write for each lease, and refusals until then, which is half a second for short leases and a minute for the longest. A lease in its last four scans gets no checkpoint.
To subtract the year instead would promise too much, since the leap is measured from before the operator confirmed it.
