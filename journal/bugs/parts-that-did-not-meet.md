# The parts of a restore left keys out between them

**Who found it.** A model testing backups at 363cd6d6.

**How it showed.** Both parts of a restore of a follower's folder exited with 0, and a quarter of the keys were missing. The follower had finished a merge between their starts.

**The cause.** The borders came from the sizes in whichever full backup a part began with.

**The fix.** They now come from a sample of the moment's own keys, chosen by hash and size, so the order of the pages makes no difference. Naming the full backup on the command line was the other choice, but a part could then not be repeated once that file was gone.
A merge could also change the revision that `--until` gives; see [the date of a merge](date-of-a-merged-backup.md).

**The tests** are `the_parts_of_a_restore_fit_together_whichever_full_backups_they_begin_with` and `the_order_of_the_keys_makes_no_difference`.

**The cost.** Each part of a follower's folder reads the full backup a third time, and sorts the changes of all parts. The borders differ from those of 363cd6d6, so all parts need the same release.
