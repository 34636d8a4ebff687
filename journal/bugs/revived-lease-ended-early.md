# A lease that a recovery had granted again ended early

**Found by** seed 84 of `so_do_seeds_full_of_recoveries`, which is also the test.

**How it showed.** Two renewals with a time to live of a day stayed, however often their leases were revoked. The first guess, that the simulator revoked too early, was wrong.

**The cause.** The recovery lost a lease's row, but kept its renewal of two seconds. The lease was granted again for a day, with a second renewal. Nothing renewed the first any more, so it ended the lease after a few seconds and left the second behind.

**The fix.** The transaction that grants a lease again also deletes its old renewals. Their keys begin with the lost time to live, so the search lists all renewals, once, when it first revives a lease.

**What it costs.** That one pass, and some tens of bytes for each lease until the search is done. It was not measured.
