# A follower could not make room on a full disk

**Who found it.** A model testing bulk files and followers at 363cd6d6.

**How it showed.** Started again with a short `--keep`, it exited with "No space left on device" each time, and deleted nothing.

**The cause.** It deleted files only after a new full backup, for which it had no room.

**The fix.** When any write finds the disk full, it deletes what `--keep` allows as of now, and goes on if there was any. It keeps its hold meanwhile. If nothing may go, it still exits, since only a person can help; each run saves what changes fit.
Deleting at every start was rejected, because the replacement has to be read through first, which may take hours.

**The test** is `a_follower_makes_room_on_a_full_disk_as_root`.

**The cost.** No changes are saved during that reading.
