# A commit in doubt keeps its locks in healthy segments

**How it was found.** The audit found it, on real processes.

**How it showed.** In the audit's fault `lost-majority`, a transaction had just read a range in one segment and was writing a key in another, which then lost its majority. For the whole outage, every write to that range was refused,
although its own segment was healthy. Reads were answered, and no answer was wrong. The transaction was aborted 0.3 s after the dead nodes were back. That breaks promise 86.
It showed on real processes.

**The cause.** The transaction's record was in the segment that was lost, so nobody could learn whether it had committed, or at which timestamp. A write to the range that it had read might have come to lie below that timestamp.

**The fix.** A coordinator that has every lock, and has asked for no stamp, knows the only timestamp at which its transaction can commit. If the outcome is slow to come, it sends that timestamp to the segments that it has only read.
Their replicas mark it and drop the intent. That is all that they would do for a commit, so if the transaction commits, no replica can tell this from an early announcement. If it aborts, a clock has been moved for nothing.
The timer decides only when the message is sent, which would be safe at once. A transaction with such a segment no longer uses direct votes, since its coordinator could then neither abort it nor know its timestamp.

**The tests** are `a_healthy_segment_is_written_while_a_commit_that_has_read_there_is_in_doubt` and `a_commit_that_only_reads_a_segment_does_not_lock_it_for_direct_votes`.
In `a_write_that_follows_a_released_read_lock_comes_after_that_commit`, the transaction turns out to have committed. In `a_released_read_lock_orders_writes_through_restarts_and_a_recovery`, its coordinator also dies,
the replicas that had the lock lose power, and a manager finds the commit. All four fail without the fix. [The page on commits](../../docs/design/commits.md#why-writers-are-strictly-serializable) has the argument, and the model `read_locks` checks it.

**The cost.** There is a new request, `ReleaseReads`, which is sent after 0.4 s without an outcome, and then every 1.6 s. A small transaction that reads one segment and writes another is now relayed, which between sites takes one more message delay.

## What stays open

**The keys that it writes cannot be freed.** Take two runs in which the anchor's majority is out of reach. In one it has accepted the votes and shown the commit to a client on its own side, and in the other it has accepted nothing and will abort. The healthy segment
and all that it can reach may have seen the same in both. A read of the key must give the new value in one and the old value in the other, so it has to wait. So does a write, since its version number and creation revision depend on the outcome.

**A segment cannot free a read lock by itself.** The first idea was to let each vote name the highest timestamp that it allows, and to put later writes above that. But the segment does not know whether the transaction has its other locks yet.
Let it read `a` and be slow to lock `z`. A client overwrites `a`, and another then reads the old `z`. If the transaction now locks `z` and commits, it comes before the write, which comes before the read, which comes before the transaction.
The model refutes this as `ReleaseByUpperBound`. So a read lock stays if the coordinator dies before it has sent the release. To have every release confirmed before the proposal would close that gap, at the price of a further round in each such commit.
`a_healthy_segment_is_written_while_an_orphan_that_has_read_there_is_in_doubt` was expected to fail, until the change below.

**Two cases could be mended in the same way, and have not been.** Only the sequencer knows the timestamp of a stamped transaction, and it sends no release. And an intent that has writes keeps its read locks too.

## Revocable read locks

The gap for a dead coordinator has since been closed. A prepare for a segment that is only read now calls its locks *revocable*. Once the coordinator has every lock, it asks the replicas whose votes it has counted to confirm those, and to mark the timestamp.
It proposes the commit only if a majority has held them ever since its vote. So a replica may let go of such a lock whenever it likes. If it has confirmed, later writers come above the commit. If not, it never will, and the commit needs a majority without it.
It does so after 3.2 s, if a recovery has not ended by then. That timer decides nothing about safety.

To send the release at once, without a confirmation, would have passed the test at no cost. It would only have made the gap shorter.

`a_healthy_segment_is_written_while_an_orphan_that_has_read_there_is_in_doubt` now passes. `a_transaction_whose_read_locks_were_revoked_does_not_commit` shows the other side, and the model `read_locks` refutes four weaker rules.

**It costs** one more round trip, mostly without a sync, in each commit that only reads some segment with other members than its anchor's. A put with a lease and a named write are such commits.
If a view changes or a voter dies in that round, the transaction tries again with locks that cannot be revoked, so a wide one does not starve.

**A read lock still stays** in that retry, in a stamped transaction, in a part that also writes, and at a replica that has restarted or inherited it, since the log does not say which locks are revocable.
`a_healthy_segment_is_written_although_its_replicas_have_restarted_with_an_orphans_read_lock` was expected to fail, until [the log said so](read-locks-after-a-restart.md).
