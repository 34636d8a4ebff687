# The syncs of a start used up the time for orphaned commits

**How it showed.** With `fsync` at 500 ms too, a dead coordinator's keys could be read 9.0 to 12.0 s after a power cut of all nodes, in seven runs. Opening the store took 3.6 to 6.5 s of that.

**The cause.** The start made its syncs one after another: five of RocksDB's, up to two for the old WAL and the sync point, two for the new WAL file, and two for each file of values, with one more for each MiB in it.

**The fix.** [The WAL's syncs run beside RocksDB's](../../docs/design/storage.md). No order that a crash could tell has changed:

- All checks for damage still come before any write to the WAL. They use RocksDB opened for reading, which writes nothing.
- The old file is still synced before the new one exists, and the new one is durable before RocksDB is given a row.
- A file of values and its folder are synced side by side, and both before any row points into the file. At the start it is not synced piece by piece, which only serves to make way for the WAL.

Six cuts of the same kinds took 7.8 to 8.6 s, except one with tiny segments, which took 10.1 s. That was 7.4 s from when the nodes ran. In all these runs, RocksDB's three calls of `fdatasync` took only 250 ms each.

**The test** is now called `a_restart_waits_for_three_syncs_in_a_row`, which counted fifteen before this and six after.

**The cost.** A start reads RocksDB's manifest and the ends of its tables twice.

## Later bugs

These were found after that fix, and have entries of their own.

- [A second process could touch a running node's log](late-store-lock.md).

## What stays open

The sixth, for the file of values, went when [the WAL came to be replayed into the cache](../decisions/full-disks.md#a-start-that-needs-no-room). A start that finds more than three WAL files waits for some twenty more.

RocksDB has no setting that leaves out its options file, which takes two of its five. To reuse the manifest would mean appending to it, and [a garbled append loses synced records](../../docs/design/storage.md).
A node [now serves from RocksDB opened for reading](orphans-after-a-blackout.md) meanwhile.
