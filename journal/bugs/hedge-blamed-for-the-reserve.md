# One wait for disks had two names

**How it showed.** Three disks hung for 300 ms under one write. Its trace said `lock_or_disk` with about half of all seeds, and `disk` with the others, so `a_write_waits_for_disks_and_its_stages_add_up` failed whenever a change moved the seed.
It was found by reading the code, which also showed that the story had been made to accept both names.

**The cause.** After a hedge, the whole wait was put down to the member that had been asked first. That is right if the reserve answers at once. Here the hedge cost a millisecond, and the rest was the reserve's own disk.
So the name depended on whether a packet of a member that was no longer needed had just come in.

**The fix.** If the reserve has itself held a write's answer back for most of the wait, the trace names the reserve. Nothing but traces depends on this.

**The tests** are that story as it was first written, and `the_cause_does_not_depend_on_which_disk_ends_first`. Both fail without the fix, and pass with each of 80 seeds.

**The cost.** A single stall that is over when the answer comes is now always `lock_or_disk`, where it was the more exact `disk` by chance. A disk that still hangs is named as before (`a_disk_that_is_reported_as_slow_is_named_outright`).
