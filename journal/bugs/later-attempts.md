# A recovery tore a transaction of which the survivors had a later attempt

**Who found it.** The case that first showed [torn transactions](torn-by-a-recovery.md) still failed at 6ae10142, in three runs of four.

**How it showed.** Of twelve acknowledged transactions, one to four lost their key in the lossy range, although both survivors had its value in an intent.

**The cause.** A commit's note named only [the first attempt](overwrite-that-locked-twice.md), and only if that was blind. The first guess was the early abort beside a segment that seems down. But in three traced runs, as many transactions were torn
as the coordinator had counted votes against a direct commit: two, one and none. Those abort at once, so the survivors were left with the *second* attempt, and a later one committed.

**The fix.** The note of any commit that is not a first attempt has a fingerprint of each write, with the version that the write became. A source of a lossy range stores those versions from any older intent whose writes are all among them.
Each such version has really committed, whichever transaction the intent belonged to, and the intent keeps its own outcome. So the rule covers any number of attempts, transactions that read first, pieces of split parts, drops, and writes that went on to a combiner.
The request no longer keeps track of its attempts.

| option | why not |
|---|---|
| Name every earlier attempt | It says nothing of the values, and a combiner or a split breaks the list by position. |
| Give all attempts the same random bits | Likewise. |
| Put the values into every note | Every retried write would travel to all its segments. |

**A second cause** then showed in two runs of 18, and there the first guess was right. The abort beside a stalled majority reached the survivors just before they were cut off, so they had nothing left. A commit of up to 16 KiB whose attempts have taken over 400 ms
now has its versions in the note, and the plan stores those in a lossy range. To abort later would only have moved the window. The test is `so_is_a_small_one_of_which_they_have_heard_the_abort`.

**The other tests** are `so_is_one_of_which_the_survivors_have_only_the_second_attempt`, `so_is_a_transaction_that_reads_before_it_locks`, and those in `wire/noted_writes.rs`.

**The cost.** Disk format 14. A retried commit of several segments hashes its writes, and sends about 25 bytes for each to at least two parts, or the whole write if it was held up. A healthy range that still has the aborted intent gets a gap in its history, as for any orphan.

**What was left** for [a later fix](torn-without-a-word.md). Beyond 1,024 writes, several share a fingerprint, so a piece of such a part is not found. Nor is a bulk file, or a write in a batch of over 16, whose notes would take much of a busy combiner's link. Their keys are logged as `orphan_dropped`.
