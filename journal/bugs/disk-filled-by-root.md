# On a disk that root had filled, deletes and then reads stopped

**Found** by a model testing storage at 363cd6d6.

**How it showed.** Five nodes ran as an ordinary user on ext4, and root filled each disk once. After about 120 deletes none was served, and after one restart no read was.

**Cause.** ext4 keeps 5% for root. Once root has used those, freed blocks first refill them, so the ballast frees nothing. No checkpoint runs, and the WAL lives on its eight kept files. Each sync padded a block of 4 KiB there, and each start used a file up.

**Fix.** A file of the WAL that cannot grow is written into a kept file as one frame. That is synced, and the two exchange names atomically, so the old one becomes a kept file. A crash leaves either, and both hold the same entries.
A file is used up only when it is seven eighths full without padding. A start on such a disk packs the last file in the same way, and goes on in it. The log now names root as a possible cause.

To turn the ballast into files of the WAL was the first idea. At 120 deletes for 0.75 MiB, the test's ballast would have served only some 800 more, and starts would still have used files up.

**Test.** `hundreds_of_deletes_and_many_starts_go_on_without_a_free_block`. On ext4, the case above served all 1,500 deletes, and reads after three restarts.

**Cost.** Three more syncs for each packing, on a full disk only. The reserve is still finite, and deletes give no room back until somebody frees other files, because RocksDB needs new blocks.

## Reads used the reserve up too

Deletes stop while two kept files are left, which are for reads. But a reader's marks rewrite a few of the node's own rows every second, so those files filled as well, and the node then stalled.

| option | why it was or was not taken |
|---|---|
| Drop the superseded entries when a file is packed. | It alone would last for ever. But an LSN counts the bytes of all earlier entries, and the caches, the sync point and the files' names depend on it. |
| Log ceilings far ahead. | After a restart nothing could commit for as long. |
| **Write zeros in place of the superseded values.** | Taken. Sizes and format stay, and LZ4 makes next to nothing of them. A packed file is one frame, so no replay ends before the last value. |

`the_smallest_kept_file_takes_a_day_of_the_rows_that_reads_rewrite` packs 86,400 rewrites of two rows into 128 KiB. The reserve is still finite. When it is gone, the node [serves its clients from the other members](hung-disk-froze-its-node.md), and SIGINT ends it.
The cost is that each packing goes through up to 64 MiB of entries.
