# A forged time in a backup made a restore panic

**How it showed.** `torc restore --check` called a file with right checksums whole, and then panicked. Nothing was written.

**The cause.** The file's time was beyond the year 9999, which cannot be printed. Nothing checked it, or the readings of the clock in a file of changes, and the sums of revisions and times could overflow too.

**The fix.** The one place that decodes records refuses such times, so the file counts as damaged. No revision is refused, since a ring's time may have jumped far. The sums saturate instead, and a time that is derived from a revision is clamped.

**The test** is `a_forged_time_is_refused_and_a_forged_revision_causes_no_panic`.

**The cost.** None.
