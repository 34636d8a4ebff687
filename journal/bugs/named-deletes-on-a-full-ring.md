# A full ring refused a delete that had a name

**How it was found.** It showed on real processes.

**How it showed.** On a ring at its `--max-data-gib`, a `DeleteRange` with `torc-request-id` got `database space exceeded`, while plain deletes worked.

**The cause.** A named request writes a receipt with its outcome, and a full replica refused that like any other value.

**The fix.** A full replica takes receipts of up to 16 KiB, which is enough for the counts of the largest transaction. The request's own puts are still refused.

**The test** is `a_full_ring_takes_a_receipt_but_not_a_named_put` in `testing/sim/tests/leases.rs`.

**The cost.** A full ring grows by one small receipt for each new label, until that label's lease ends.

## Large answers

A receipt holds the whole answer, so a named delete that returned over 16 KiB of previous values was still refused. A replica sees only its own part of a transaction, and cannot tell that receipt from one of a request that only reads.
To take them all would let such requests add 4 MiB each to a disk that is already beyond its quota.

The coordinator now says in each prepare whether the transaction deletes a client's key and stores nothing but its receipt. The test is `a_full_ring_takes_the_receipt_of_a_large_answer`. It had stood in for a delete with a
request that only read, which is still refused, and now deletes. The cost is that the deleted values keep their room until the label is used again, or its lease ends.

At first full disks took such receipts too. A model testing that emptied a queue of 2 MB values, and after 23 deletes no disk had a byte left, even for reads. So they may now exceed only a quota
(`no_large_receipt_takes_from_the_reserve_of_a_disk`). A full disk has to refuse: it cannot both keep the values for a repeat, as promise 51 asks, and give their room back.

A name also needs a lease, and a full ring grants none, as in etcd.
