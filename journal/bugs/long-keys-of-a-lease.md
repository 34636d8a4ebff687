# A lease with many long keys was seen partly revoked

**Who found it.** It was [a known issue](leases-beyond-one-commit.md). A model that tested the promises at 5a8072a8 revoked 5,000 keys of 4,000 bytes, and a reader saw 19 states between all and none.

**The cause.** A commit carries 24 MiB, and the end of a lease names each key up to four times. So its list of keys may have 6 MiB, and a longer one went in parts. No commit can take 10,000 keys of 4 KiB, so some put has to be refused.

**The fix.** The first 192 bytes of each key are free, which for 10,000 keys and their rows makes 2.35 MB. The other bytes share a budget of 3,840 KiB. The put checks that in its own transaction, so it holds
for concurrent puts, moves between leases, locks and named requests. Restores and imports give no key a lease.

- A key of up to 192 bytes costs nothing.
- 10,000 keys of up to 585 bytes cannot exceed the budget. Such a put only reads the lease's counting row, and does nothing more if there is none.
- The first longer key counts the lease's list, and writes that row. That also covers leases of earlier versions, and a row that a recovery has lost.
- From then on each key of over 192 bytes raises the sum. Deletes do not lower it, so they can still lock without reading. When the sum passes the budget, the list is counted anew. If it is still too large, the keys
  themselves are read, since a dropped key leaves its row behind.

The row is the receipt with the empty name, which no request can have. So it is deleted with the lease, and the disk format stays.

**What was rejected**, all by reading.
- To refuse a lease for every key of over 500 bytes would break programs with a few long keys.
- With 512 free bytes, only 206 keys of 4,000 bytes would fit, where 1,555 ended together before. With 192 it is 1,032.
- The end of a lease usually locks without reading, and then carries half as much. But it falls back on reading when a segment seems to be down, so the budget cannot be doubled.
- To count every key of over 192 bytes from the start would have all such puts of a lease conflict.

**The cost.** A lease with 1,033 to 1,555 keys of 4,000 bytes used to end whole, and is now refused. A put that is refused first reads the lease's list and its long keys, which is up to 12 MB.
A lease that an earlier version has made too large still ends in parts. One of 3,000 keys of 4,000 bytes from 5a8072a8 refused a further long key, and was revoked.

**The tests** are in `crates/torc/tests/leases/long_keys.rs`. The random runs, and two fixes of this design, [came later](testing-guards-and-long-keys.md).
