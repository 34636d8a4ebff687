# A node stood still while it made parity for a compaction's files

**Who found it.** A model that had paced the purge of a dropped range. In one of five runs, on disks that read tables at 10 MB/s, a node still answered nothing for 11.5 s.

**The cause** showed in stacks that were taken whenever a node was silent for a second. We had suspected the collector's reads, but none appeared. The purge sets off a compaction, whose files are read once more for their parity.
The scrubber did that under a lock, for up to 128 MiB at a time. The checkpoint waited for the lock, and then read as much again itself. Syncs waited for the checkpoint, and after 64 MiB of unsynced writes the node's own thread did too.

**The fix.** A checkpoint spends at most a second on parity before its work and another after it, with the wait for the lock, and begins with the smallest files. A first try limited only the second, and one run in three still stalled. The scrubber does the rest. `a_checkpoint_does_not_wait_for_the_parity_of_other_files` shows it.

**The cost.** On a slow disk a checkpoint's own files may lack parity for some seconds, as a compaction's always have.
