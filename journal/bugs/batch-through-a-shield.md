# A batch took keys from a large lease that was being deleted

**Who found it.** `a_large_lease_ends_while_a_client_overwrites_its_keys`, which [began to fail](lucky-stories.md) at 795c7252.

**How it showed.** On links of 10 Mbit/s, a lease of 1,000 long keys was still there 20 s after it was due.

**The cause** was not among the changes that had reshuffled the seed. [A shield](overwritten-keys-kept-a-large-lease.md) lets its owner's blind prepares pass, and a batch is blind too.
In the trace, a put met the deletion's own locks and went to a combiner. That was the node which was deleting, so the put committed and spoiled the try.

A spoiled try then cost far more than another. A blind transaction whose condition is false starts again by reading, and to read 2,000 long keys filled the links for eight seconds. Meanwhile the claim lapsed, and a second node began.

**The fix.** A prepare says whether it is a batch's, and no batch passes a shield. With only that, the story failed on 1 of 36 salts: the lease had ended, but a former claimant's deletion was still reading.
So an uploaded transaction without a failure branch now reads only a condition that its locks have found false, and the others only if that holds after all. And after a failed deletion the node counts the rows before it looks for dropped keys.

**The tests** are that story, unchanged, `no_batch_takes_a_key_from_a_lease_that_its_combiner_is_deleting` and `a_put_that_spoils_a_try_costs_only_another`. In the last, the nodes send 38 MiB, and 109 if all keys are read.

**The cost** is a byte in each prepare.
