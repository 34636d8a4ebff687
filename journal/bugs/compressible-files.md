# Five megabytes of bulk files took replicas past 2 GiB

**Found by** a model testing the guards at 363cd6d6.

**How it showed.** A client sent 400 files at once, each with 1,000 keys of 4 KiB that were mostly zeros. The replicas passed 2 GiB, and often did so again at each start.

**The cause.** Every brake counted a file by its compressed length of 12 KB, and the queue of commits counted it as no rows. The store weighed it at 4 MiB. Its checkpoint took about nine times that:
each key is unpacked for two tables, the change index doubles every zero byte, and RocksDB holds those rows in a batch and again in its memtable.

**The fix** has three parts.

- A member paces files by what they unpack to. Their commits wait in the queue like those of as many rows, so only a few are stored between two syncs.
- The store's weight includes the change index.
- A checkpoint writes a long change index ahead, in batches of 32 MiB. That helps a folder whose log is too heavy already. Those rows are final, so a checkpoint that is repeated writes the same ones.

The same flood now peaks at 0.8 GiB. Three folders that the last release had left in mid-flood started within 1.6 GiB, in each of two runs. They then had a gigabyte to compare on crowded cores, and served after 60 s, and once not within 100 s.

To free each file before unpacking the next would save more. It was not built, since the file's rows must be merged with later changes to the same keys.

**The tests** are `files_that_compress_very_well_are_not_all_unpacked_at_once` and `a_long_change_index_is_checkpointed_in_parts_and_comes_out_the_same`.
The first passed without the fix until it waited for the checkpoints, which come after the last answer.

**The cost.** A load waits for a sync after every 16,384 keys or about three full files. Files that shrink to less than half are spaced further apart while clients or the disk suffer.
