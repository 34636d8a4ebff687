# A checkpoint ran twice if a file could not be deleted

**Found** by a model testing the storage at 3df282f5, which failed one `unlink` of a file of values with `ENOSPC`. A full ZFS does that for files in a snapshot.

**How it showed.** The node overwrote large values that it had acknowledged. With one such failure on each of five nodes, hundreds of keys could not be read. Reads of the past got the next version instead of theirs, or made the node spin for ever.

**Cause.** A checkpoint deleted unused files after its flush, and returned that error. Its caller took any lack of room to mean that nothing had happened, and ran it again. The second run read its start from the engine, which now gave the file's end. So it wrote its values to the file that the next checkpoint creates anew, and moved the new versions into the history in the place of the old ones.

**Fix.** All deletions after a flush go through `leftovers::discard`, which cannot fail. A checkpoint deletes whatever files of values and of the WAL the engine no longer needs, so the next one makes up for a refusal, and a start uses the same code. A checkpoint takes its start from its own file, and asserts that the engine is there. The proposal to return at once if the engine has reached the end was not taken, since it would hide the next mistake of this kind.

**The same mistake elsewhere.** The folder of an ingestion was deleted in the same way. A refused deletion of the WAL's old file restarted the node, and one of a leftover kept it from starting. The test found one more: RocksDB does not open if its log has a limit on its size and an old log cannot be deleted. The limit is gone, and RocksDB now logs only errors.

**A failed write counted as damage.** After an `EIO` in a write of a table, the checkpoint was tried again, and the refusal of that second try replaced the first error. It said that RocksDB had met damage, so the next start read the whole store in a salvage. The first error is now the one that stops the node.

**Tests.** `any_call_of_a_checkpoint_may_lack_room`, `any_call_of_an_ingestion_may_exceed_a_quota`, `any_call_of_an_ingestion_may_fail` and `a_store_starts_and_checkpoints_although_it_can_delete_nothing`. All four failed before. The first three fail each call that changes a file in turn.

**Cost.** A checkpoint lists the store's folder two or three times more.
