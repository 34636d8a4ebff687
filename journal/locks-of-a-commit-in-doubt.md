# A commit in doubt keeps its locks in healthy segments

**How it showed.** In the audit's fault `lost-majority`, a transaction had just read a range in one segment and was writing a key in another, which then lost its majority. For the whole outage, every write to that range was refused,
although its own segment was healthy. Reads were answered, and no answer was wrong. The transaction was aborted 0.3 s after the dead nodes were back. That breaks promise 86.

**The cause.** The transaction's record was in the segment that was lost, so nobody could learn whether it had committed, or at which timestamp. A write to the range that it had read might have come to lie below that timestamp.

**It is open, and no fix has been tried.** A timer must not free such a lock. Keys that the transaction writes have to wait in any case. For ranges that it has only read, each vote could name the highest timestamp at which it allows the commit,
and later writes could then go above that. This would change the rules of commits, and abort those that are slow.

**The test** is `a_healthy_segment_is_written_while_a_commit_that_has_read_there_is_in_doubt`, which is expected to fail.
