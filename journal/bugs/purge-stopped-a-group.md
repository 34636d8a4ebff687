# The purge of a dropped range stopped a whole group

**Who found it.** A model following up earlier leads at 363cd6d6.

**How it showed.** After `torc delete-range` of 400 MB, on disks that read 10 MB/s, three nodes answered no read or write of any key for 36 s.

**The cause.** A checkpoint reads every row of a deleted range for its pointer. The collector deleted the whole range within one file of the WAL, and syncs wait for a checkpoint once the next file is
full. All replicas did so at the same moment.

**The fix.** The store adds up what the tables hold in the ranges that a file deletes. At 32 MiB it ends the file as soon as no checkpoint runs, and until then the collector deletes no further versions. That
covers drops, expired history and the wipes of seats that were given away. It does not wait while checkpoints lack room. The wipe of a new thin member does not wait either, since that has to vote within seconds.

At first the group still stopped for 38 s. One step covered 256 sampled keys, and with a large `--segment-kib` that is the whole segment. A step now covers 4 MiB, or one sampled key.

It then stopped for 27 s. The stacks showed a checkpoint whose flush waited for RocksDB's only compaction thread, which was busy all that time. Files of the small tables had probably piled up behind it. Those
may now have 60 files in level 0, where it was 20, and a second compaction may run under pressure. No test covers this part.

Tables that count their pointers were the other proposal. They would not help where small and large values are mixed, or with the files that exist already.

In five runs afterwards, side by side on crowded cores, puts went unanswered for at most 0.6 to 6.7 s. In one of them a node did not answer `/metrics` for 11.5 s while the group served. That is not traced.

**The tests.** `a_large_range_is_deleted_over_many_checkpoints_and_its_values_go` and `dropped_rows_are_deleted_only_as_fast_as_the_store_can_purge_them`.

**The cost.** A purge takes a checkpoint for every 32 MiB of tables, and a node has one more thread.
