# After a restart, an idle store kept the room of a deleted range

**Found** by a model reading [dropping-ranges.md](../decisions/dropping-ranges.md) at 363cd6d6, which admitted it.

**How it showed.** A store was restarted between the purge of a range and its next idle spell. Its tables still had all of their 8 MB two minutes later, against promise 83. Only further writes or a full disk would have compacted them.

**Cause.** The count of dropped bytes, by which an idle store decides to compact, was kept only in memory.

**Fix.** Once the count calls for a compaction, the store makes the empty file `DROPPED`, and deletes it when that has ended. It is a hint, which other releases pass over.
We first asked RocksDB whether its tables hold any deleted range. Every seat that moves leaves one, so nearly every restart would have compacted everything.

**Test.** `the_room_of_a_deleted_range_comes_back_after_restarts_too`.

**Cost.** One inode meanwhile. A count below a quarter of the tables is still forgotten.
