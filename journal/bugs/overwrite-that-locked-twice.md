# A recovery tore a large overwrite, because it had locked twice

**Who found it.** A model testing the fixes to `torc recover`, shortly before 9c0982de.

**How it showed.** An acknowledged overwrite of 200 keys of 400 bytes was new in the healthy range and old in the lossy one, although both survivors had its values. Smaller ones beside it were kept whole.

**The cause.** A blind write that finds over 64 KiB of metadata aborts, and locks again under a new id with that metadata in its intents. Survivors that missed this had only the first intent, which no note of a commit named.

**The fix.** The note names the first attempt, and lists what each of its writes inherits. The plan stores the commit's versions from those intents. The list goes by position and is run-length encoded, since with the keys it could
be as large as the request, in every message that announces the commit.

**Rejected.** To read first would make one attempt, but the survivors would then have had nothing, and loads of new keys would pay a round. With one id for both attempts, a member that missed the second would apply wrong versions in
plain use. Survivors cannot work the metadata out themselves, since they may lack the versions before.

**The cost.** Disk format 13. Such a note has up to 12 more bytes a key, and goes to only two parts if it exceeds 64 KiB. Only the coordinator's notes have the list. It is of no use for an intent that has been split since.

**The tests** are `an_overwrite_that_has_locked_twice_is_kept_whole_by_its_first_intents` and `a_part_of_the_first_attempt_gets_the_rows_of_the_commit`.

## Any put that is tried again

The case that first showed [torn transactions](torn-by-a-recovery.md) then failed in one run of three, with small puts. That run was not traced. But a put is also aborted and tried again if its voters pause, which leaves the survivors just such an intent.
So the note now names the first blind attempt, whyever that was aborted, if the commit is sure to write the same: it is blind too, or only puts. The test is `a_put_that_was_tried_again_is_kept_whole_by_its_first_intents`.
Any other transaction may write something else the second time, and one that goes to a combiner is committed by another node. Their first intents are still dropped.
Naming the attempt was not enough. Notes do not wait for a member that was silent before the transaction began, and that must count from the first attempt.

## Survivors that fell silent during the first attempt

With [other dice](../decisions/crowding.md), that test tore its commit with two salts of seven. The plan had no note of the commit. By reading, the coordinator could drop its notes without waiting for the survivors in two ways, and the trace does not tell which it took.

- It took a member for silent before the transaction if it was doubtful and had not been heard since. But a coordinator without a seat hears a member only every few seconds, so one that locked and was then cut off looked the same.
- The second attempt does not ask a doubtful member, and a member that was not asked was not waited for, although it may have locked the first.

A member now counts as a locker if the doubt about it began after the first attempt did, or just before. Both failing salts pass. The cost is that the notes of a few more commits stay after a member's death, until later ones push them out.

## An old doubt about a healthy survivor

After the changes to repairs and to stuck calls, the first test tore its commit in 3 of 24 seeds, and in none of them at 3df282f5. The coordinator had no seat, and had doubted a healthy survivor since before the transaction, without hearing from it again. It asked that member to lock all the same, but did not wait for it before it dropped the notes. Why such doubts now last longer was not traced; the coordinator makes fewer lookups.

A member that was asked now counts as a locker unless it is suspected. The test plays 24 seeds in place of six.
