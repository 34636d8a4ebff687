# A commit in doubt kept the read locks beside its writes

**Who found it.** The model that made [read locks revocable](locks-of-a-commit-in-doubt.md#revocable-read-locks).

**How it showed.** A transaction read one key of a healthy segment and wrote another there, and its anchor lost its majority. The key that it had only read could not be written for the whole outage.

**The cause.** A replica could let go of an intent only as a whole. It was thought that every edit would otherwise need a further round, but an edit writes the keys that it compares, and so has no read locks.

**The fix.** A replica now lets go of the read locks alone, under the same two rules: when the coordinator tells it the timestamp, or by itself if they are revocable. The model `read_locks` covers that, since it does not depend on where
`z` lies. The release is not logged. A restart takes the locks again, and they are released again.

The record says that they are revocable in a further last byte. An older release would take the existing one as leave to discard the writes too, and ignores the new one. For the same reason no packet of wire version 17 is spoken.

**The tests** are `a_key_is_written_although_a_commit_in_doubt_has_read_it_and_writes_beside_it`, `a_key_is_written_although_an_orphan_has_read_it_and_writes_beside_it` and `a_commit_keeps_its_writes_beside_a_released_read_lock`.
The last also fails if the whole intent is discarded.

**The cost.** A small commit with such a key, in a segment with other members than its anchor's, takes one more round trip and no direct votes.

**Two stories had to change their scenes.** In `a_read_that_leaves_out_the_waiters_own_key_misses_no_lower_revision`, a leased put commits on one side of a partition. It now first needs a confirmation from the lease's segment on the other,
so no seed set the scene. The story now loses that confirmation, and parts the ring during the retry, which needs none. What it asserts is the same, and still fails.

The stories of a coordinator's crash demanded that a transaction which reads `b` and writes `a` and `z` be direct. It no longer is if chance anchors it at `z`. It is then still crashed at every step, and so is a direct one that reads `a`.

## What stays open

A stamped transaction keeps its read locks (`a_key_is_written_although_a_stamped_commit_in_doubt_has_read_it`). Its timestamp is not known when the locks could be confirmed, and a bound on it is not enough. A reader may pass
its write while it has no stamp, after somebody has overwritten what it read, and the stamp may still come below the bound. To go without a stamp would make the readers of every hot range that it writes fence.

If the coordinator dies too, so do the locks of a retry after a failed confirmation, and those beside the writes of a transaction of over 64 KiB. On a slow link its confirmation would queue behind its own prepares.
