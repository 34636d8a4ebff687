# The WAL's reserve never shrank

**Found** by a model testing 363cd6d6.

**How it showed.** After 200 MiB were put and deleted, each folder stayed at 111 MiB, where the release before fell to 28.

**Cause.** The files that are kept for the WAL grew with the store, and nothing shortened them.

**Fix.** Like the ballast, a file that has over twice its share is cut back, unless the disk is short of room. That costs nothing.

**Test.** `the_reserve_shrinks_with_the_store`.

## An idle store kept a long file of the WAL

**Found** by a model that measured the fix above: each folder still stayed at 41 to 54 MiB.

**Cause.** 33 MiB of that were the WAL's newest file, which was nearly empty. The checkpoint of a store that falls idle began it in the file that was kept for reuse.

**Fix.** That checkpoint deletes the kept file first, unless the disk is short of room. So the first file after a quiet spell has to grow again, which makes its syncs dearer.

**Test.** `an_idle_store_keeps_no_long_file_of_the_wal`. In one run on five nodes, the folders now fell from 305 MiB to between 4 and 11.
