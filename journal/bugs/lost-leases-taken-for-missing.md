# A lease was said to be missing, and then granted again

**Who found it.** Models reading [the search for leased keys](lease-rows-given-up.md) at 9c0982de. The simulator then showed it.

**How it showed.** After a recovery had lost a lease's row, and before the search had come to its keys:

- A put or a `Lock` with the lease was told that it did not exist, and `LeaseLeases` left it out.
- Its id could be granted anew and revoked, and its keys then brought it back.
- Once the search had found its first key, a revoke succeeded. The next key then brought the lease back.

Two more gaps lay beside these. The search ran only where a node had renewals to watch, so never if the recovery had lost them all. And it mended only the leases that had keys. Any other stayed for ever if it had lost its renewal,
and a renewal without its lease could end a later one with the same id.

**The cause.** Only the calls that look a lease up waited for the search.

**The fix.** A write that finds no lease in a lossy range also reads the search's progress, and is refused as unavailable until that is done. Lists and the end of a revived lease wait for it. After any recovery the replicas of
the first renewals watch them even if there are none. The search ends with a pass over the leases' own rows (`crates/leases/src/strays.rs`). It also checks a page of keys with two reads, where it took 64 transactions.

**The tests** are `a_lease_is_not_taken_for_missing_before_it_is_granted_again` and the three after it. Every random run now demands that no row and no leased key is left, also after a lossy recovery.

**The cost.** A ring that has had a recovery scans for leases twice a second on five nodes, even if it has none.

**What stays.** A combiner does not know of losses. So a named request that it runs can still record that *another* lease than the name's does not exist. That comes from reading.

The row of that search then showed in the count of `torc verify`, on a ring without leases. It still compares the hidden rows, but now counts only the keys of clients.

**The combiner, later.** A batch already gave such a write back, if it knew the view of the lease's row. `nor_does_a_combiner_record_that_it_is_missing` now shows that. A batch that lacked one of its views is now evaluated again under its locks.
That gap was found by reading, and no test reaches it.
