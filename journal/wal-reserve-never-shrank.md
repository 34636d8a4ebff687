# The WAL's reserve never shrank

**Found** by a model testing 363cd6d6.

**How it showed.** After 200 MiB were put and deleted, each folder stayed at 111 MiB, where the release before fell to 28.

**Cause.** The files that are kept for the WAL grew with the store, and nothing shortened them.

**Fix.** Like the ballast, a file that has over twice its share is cut back, unless the disk is short of room. That costs nothing.

**Test.** `the_reserve_shrinks_with_the_store`.
