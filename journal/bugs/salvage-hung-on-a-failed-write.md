# One failed write at the end of a salvage hung the node

**Found** by a model testing the storage at 3df282f5, in a run with random `EIO`.

**How it showed.** The process neither served, logged nor exited, although its disk was sound again at once.

**Cause.** A salvage opens RocksDB without its paranoid checks, so that damaged tables do not keep it from opening. RocksDB then rates a failed flush as no error, and does not repeat it, so the salvage waited for that flush for ever.

**Fix.** Once the damaged tables have been replaced, the salvage opens RocksDB again with those checks, for its only write. The checks also compare the tables' lengths with the manifest, so a table of another length now counts as damaged. The usual options were not taken, since they would begin compactions and read filters that the salvage has not looked at.

**Tests.** `any_call_of_a_salvage_may_lack_room` and `any_call_of_a_salvage_may_fail`. Both hung before.

**Cost.** One more opening of RocksDB in a salvage.
