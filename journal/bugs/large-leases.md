# A lease with many long keys never ended

**Where it was found.** In commit `fd46961`.

**How it showed.** A lease with 4,000 keys of 4,000 bytes ran out. Its keys stayed, `LeaseRevoke` timed out, and all nodes were
busy for good, even after a restart.

**The cause.** The size of a batch was found by failing. Each attempt began with 10,000 keys, read them all, was refused as too large,
and halved the number, until its ten seconds were over. Each of five replicas began another attempt every two seconds.

**The fix.** The keys are listed in pages and weighed (`crates/leases/src/batch.rs`). If they do not fit into one transaction, they
go in parts of 1 MiB. A node makes one attempt at a time for each lease.

**The test** is `a_lease_with_thousands_of_long_keys_ends`.

**The cost.** Listing 10,000 keys takes five reads in a row, where it took one. The receipts are listed by a read of their own.
