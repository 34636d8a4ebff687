# A restore failed in a range that had just been emptied

**Who found it.** Two models at 363cd6d6, one testing backups and one testing membership.

**How it showed.** After `torc delete-range`, a restore or import of few keys across over 64 segments failed at once with "the range is too large". Across 56 it made no progress, and across 46 each node took 880 MB for 3.6 MiB.

**The cause.** The loader cut its pieces only at the borders that it had planned. A node uploads and logs the whole file for each segment, and silently drops uploads beyond 192 MiB.

**The fix.** The loader cuts at the ring's present borders too, and sends small pieces as batches. A certificate that is limited to prefixes cannot see the borders.
So a node refuses a file at once if one member would get over 64 MiB of copies of it, and the loader sends any piece that is too large in batches. `torc bench` halves it.
One upload for all segments was rejected, since the log would still get every copy.

**The tests** are `a_few_keys_are_imported_into_many_segments_that_have_just_been_emptied` and `a_file_whose_copies_would_swamp_a_member_is_refused_at_once`.

**The cost.** Such a limited load goes at the speed of batches. A program that sends a file of 4 MiB across over 16 segments of one node must now cut it.
