# A model and random runs for guards and long keys, and two holes in the counting

**The problem.** [The guard `unchanged_since`](../decisions/unchanged-since.md) and [the counting of long keys](long-keys-of-a-lease.md) added paths to the core that no model and no random run reached.

## The guard

**Reading found no way past it** for a key that the transaction compares, writes or reads at the present.

- A guarded transaction is never blind and never combined, since both take only the operations that they list. A direct commit sends the same prepares as any other.
- A committed write has been locked by a majority, so every majority has its intent, its version, a range tombstone, or a watermark of collection above it.
- A thin member lacks old tombstones and reports no collection, which was the first suspect. But a majority of full members has vouched for its base, so every majority has one of those.
- After a recovery that loses writes, the guard does not see a write that was lost. Neither does a read.

**The documents promised more.** They spoke of every key that the `Txn` names, but the guard travels with the reads that are validated. A model testing the promises showed that it passes a key of the failure branch, one
beyond a read's limit, and one that is read in the past. To cover those, a guarded page of ten keys would have to read and lock its whole range. No caller needs that, so the documents now say what is covered, and
`a_guard_covers_every_key_that_its_transaction_names` is an expected failure.

**A revision from the future guarded nothing**, in a `Txn` or a drop. The same model found that with a revision from the other side of a recovered partition. Both now refuse it, and a skipped one, as reads do, after hearing a
majority's clocks. The largest `int64` stays allowed, since that is how the checker's workload drops without a guard.

**The model** is `guard`, with 18,306 states. It refutes a replica that ignores tombstones, its collection or intents, and a thin base that only one member vouches for.

**The random runs.** In 35% of them, 30% of the writes other than drops carry the revision of an earlier answer, from up to 600 answers ago. The checker demands that a guarded request which has written follows no known write of its
keys after that revision. It cannot see a write whose outcome nobody learned. Both planted bugs have a story, and seeds find both. The deleted key took 4 s, and the collected tombstone 94 s, on crowded cores.

## Long keys

The budget is now in `Tuning`. In about a third of the runs with leases it is 80 bytes, and bursts of puts race for it with keys that are 4 to 75 bytes longer than is free. No scan may show a lease above the budget,
and the checker's rule that a lease's keys go together applies as before. The size of the commit that ends a lease is not scaled down. An assertion at compile time ties it to the real budget.
The lease clients drop no ranges, so only the test on real processes reaches the removal of a dropped key's row.

No order of lengths and no race got past the budget, by reading or in the seeds. There were two other holes.

**A missing row was taken for a lease without long keys.** A model testing the promises gave a lease 900 keys of 4 KiB at 5a8072a8, upgraded, and added 9,000 keys of 585 bytes. The revoke was seen in nine parts.
A row that a recovery has lost had the same effect. Now the first key of over 192 bytes reads the lease's list, and writes an empty row if no key there has over 585. Later ones only read that row. This costs such a lease one
listing and one row. Three other ways were rejected, all by reading.

- To count from the first key of over 192 bytes would have all such puts conflict.
- To write the row at the grant would add a segment to every grant, although most leases have only short keys.
- To validate that listing would let a stream of short keys starve the put. It is not needed, because whoever attaches a longer key writes the row, and that is validated.

**A busy lease never took its first long key.** That put does validate the list, and every short key changes it. Beside 500 short puts a second it was refused after its 5 s in the simulator. A transaction that keeps losing reserves
the ranges that it reads, but only those of clients' keys. Now a put that counts reserves the list too, and `a_busy_lease_takes_its_first_long_key` passes. A list that takes longer to read than a reservation lasts was not tried.

## Seeds

160 fresh seeds passed before the two fixes, 60 of them with `--leases`. They had 668 guarded requests answered, 481 refused for any reason, and 138 puts refused for a full lease.
After them, 60 further seeds with `--leases` passed, with 282, 263 and 130.
