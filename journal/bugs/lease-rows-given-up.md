# A lock was held for ever, and a named request ran twice, in a healthy range

**Who found it.** A model testing lossy recoveries at 363cd6d6.

**How it showed.** The range of the leases' rows lost its last writes. A revoke then succeeded, but the lock's key stayed. A named `add` that was repeated added again. Both keys lay in a range that had lost nothing.

**The cause.** A lease's keys are found only by their `attached` rows, and repeats only by their receipts. A missing row was taken to mean that there had never been one.

**The fix.** After a lossy recovery, a replica of the first renewals goes through all keys, and notes its progress in a row. A key's version names its lease, so it writes the missing attachments and renewals. A lease that may have been lost is granted again for a day,
since its time to live is unknown. A key whose lease has surely ended is deleted. Until that is done, a lease whose list may be short does not end, and a missing one whose row may have been lost is not said to be gone.

A named request without a receipt is refused if its lease is older than the last loss in the receipt's range, or was granted again. A first attempt looks the same as a repeat, so the client has to take a new lease.

The tests are in `testing/sim/tests/holes/disputed_commits/lost_lease_rows.rs`.

**What it costs.** One pass over all keys, without their values, after each lossy recovery. In a large store that delays the end of the older leases, but only if their own rows have lost writes. It was not measured.
