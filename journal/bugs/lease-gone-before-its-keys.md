# A put said that a lease was gone before its keys were

**Found by** a model checking a record against the promises at 6098d45e.

**How it showed.** During a revoke, a put with that lease got "requested lease not found", and a read that began afterwards still found the lease's keys. That happened in 10 of 12 revokes, with no fault. The manual admitted it, but promise 47 does not.

**The cause.** A lease ends in two transactions. Renewals and `LeaseTimeToLive` finish the second before they report the first. A put, `Lock`, `Campaign`, `Proclaim` and `LeaseLeases` looked only at the lease's own row.

**The fix.** A call that is refused for a missing lease first finishes the endings of the leases that it names. `LeaseLeases` lists a closed lease until its keys are gone. It could have waited as well, but one range without a majority would then have stopped every listing.
A closed lease has no owner any more, so it is shown to whoever may read one of its keys.

Another model found that an add or a put with `ignore_lease` got the same error, although it names no lease, and a named one kept that as its outcome. It is now `Unavailable` until the key is gone. Letting it through would be safe, but a busy key could then keep its lease from ending.

A model that tested this fix found that puts with short deadlines claimed a large lease's deletion and then fell silent, so that it ended 5 to 9 s late. A refused put now claims nothing, and nor does any other call that only reports an ending, if it has under four seconds left
(`a_hasty_call_leaves_a_large_lease_to_others`). It also found a listing that looked only at the first key, and a waiting `Lock` that called its session expired too early.

**The tests** are `no_call_says_that_a_lease_is_gone_before_its_keys_are` and `a_put_that_names_no_lease_is_not_told_that_one_is_missing`. The finder's script then saw no key in 36 revokes.

**The cost.** Such a refusal takes one more read, or waits for the deletion, and is `Unavailable` while that cannot be done. `LeaseLeases` takes one or two more reads. Calls that succeed do nothing new.
The advice that comes with `Unavailable` for a put that keeps an ending lease names an unrelated cause, such as silent replicas. That has not been mended.
