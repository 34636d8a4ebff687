# An orphan's read lock outlasted a restart

**Who found it.** The model that made [read locks revocable](locks-of-a-commit-in-doubt.md#revocable-read-locks).

**How it showed.** A transaction had read a healthy segment, and lost its coordinator and its anchor. If that segment's members restarted or were replaced within three seconds, the keys could not be written for the whole outage.

**The cause.** Only the run that had granted a lock knew that it was revocable.

**The fix.** The intent's record and a learner's copy now say so. Such a replica still confirms nothing. The model `read_locks` already let any replica revoke after a restart or a replacement.

**The tests** are `a_healthy_segment_is_written_although_its_replicas_have_restarted_with_an_orphans_read_lock` and `a_healthy_segment_is_written_although_new_members_have_inherited_an_orphans_read_lock`.

**The cost** is a byte on disk and on the wire.

**What stays.** The read locks of a retry, of a stamped transaction and of a part that also writes are not revocable. The last [has since been fixed](read-locks-beside-writes.md).
