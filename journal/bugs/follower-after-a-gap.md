# A follower that was killed after a gap

**Where it was found.** In commit `fd46961`.

**How it showed.** After a gap, `torc backup --follow` took a full backup, and was killed before it had saved a file of changes. The next run took another full
backup, and the time between the two could not be restored, although the ring still had it.

**The cause.** A run goes on from the last change in the folder, which lay before the gap. When the ring refused that, it began afresh.

**The fix.** It then tries the folder's last full backup first, if that is later. To begin there at once would lose changes in the ordinary case, in which the
changes lag a little behind a full backup.

**The test** is `a_follower_that_is_killed_just_after_a_gap_goes_on_from_its_full_backup` in `crates/torc/tests/copy/follow.rs`. The fix costs nothing.
