# `next` failed for good after its counter had lost writes

[A refusal](next-repeats-a-number.md) has since replaced the catching up that this describes.

**Who found it.** A model testing lossy recoveries at 363cd6d6. The limits had admitted it.

**How it showed.** The counter's range lost its last writes, and the numbered keys in another range stayed. Every `next` was then refused, since its number was taken.

**The cause.** `next` trusted the counter, and must not overwrite a key.

**The fix.** If the counter is older than its range's last lossy recovery, `next` reads the last numbered key in the same transaction, and goes on after the higher of the two. That costs one range read for each counter. The combiner reads no ranges, so it
gives back a write that finds its number taken. The test is `a_counter_that_a_recovery_has_set_back_goes_on_after_its_last_key`.

**What is left.** If consumers have deleted the newest keys, nothing shows their numbers, and those are given out again.

## Why the rest has no fix

Take two runs in which the survivors are cut off while the counter is 8. In one, nothing more happens. In the other, the majority gives out 9 to 11, and those keys are lost with it, or deleted and collected elsewhere. The signers' disks are
the same. Promise 92 demands 9 in the first run, since numbers have no gaps, and 9 is a repeat in the second.

To make the counter leap, as revisions do, would end the repeats. But it would put a gap into every feed of the range, also where nothing was lost, and into those of any healthy range that merges with it later. A consumer that waits
for the next number by name would then wait for ever. Tombstones show the deleted numbers only until they are collected. `a_counter_gives_no_number_again_whose_key_is_gone` is expected to fail.

## The combiner skipped the catching up

A model found this by reading, at 9c0982de. The combiner evaluated without views, so it gave a write back only if its number was taken. If consumers had deleted that key, it gave the number again below the live ones, and made the counter
look fresh, so that `next` then failed for good. A named `next` kept the refusal in its receipt. A combined put also called a lease missing that was about to be granted again.

A batch now notes the first member that would read more if it knew of the recovery. Once the locks have confirmed the rows, that one and those after it run by themselves. To decide before locking would turn away every `next` for ever, since a combiner
takes an unknown counter to be absent. In a range that has been recovered, each member is evaluated twice. The test is `no_batch_takes_a_number_from_a_counter_that_a_recovery_may_have_set_back`.

## A deleted counter was taken for a lost one

A model found this in a record of clients' calls at 6ae10142. After a lossy recovery, any absent counter in that range went on after its last key, for good. A transaction that deleted a whole feed and called `next` got entry 4 in an empty feed.

An absent counter had counted as written at time zero. Now its tombstone, a delete in the same transaction, or a last key that is younger than the recovery each show that it was not lost. That costs nothing. The test is `a_counter_that_is_deleted_after_a_recovery_begins_at_one`.

Once the tombstone is collected, a deleted counter whose keys all precede the recovery looks just like a lost one, and still goes on after them. To begin at 1 there would put new entries of a damaged feed below its live ones.

The first version of this fix also ignored young keys beside a live counter. A model testing it restored the lost entries with `--missing-only`, and every `next` then failed. The age of the last key now counts only if the counter is absent
(`a_counter_that_was_set_back_goes_on_after_keys_that_have_been_restored`).

## Other keys hid the last number

A model testing `next` at 6098d45e gave the newest entry 16 keys of its own, such as comments. After a lossy recovery every `next` was refused, since only the last 16 keys were read, and none of them had a number.
Reading ever more was tried, and another model found that 200,000 dated keys then made the commit too large. The read now skips to the last possible number below the keys that it has seen. Sixteen short pages were too few beside 1,000 random ids, so later pages are long. After 4 MiB of other keys the counter is believed, and a number that is taken is refused. The test is `a_counter_that_was_set_back_finds_its_last_key_among_others`. It costs a round trip for each such step, once after a recovery.
