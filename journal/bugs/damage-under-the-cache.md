# A flipped bit under a cached page restarted the node for ever

**Found** by a model testing the storage at 3df282f5, which flipped a bit in the image behind a loop device. The project's tests had written to files, which changes the kernel's cache too.

**How it showed.** From the next compaction on, the node restarted about once a second. Its log named no file.

**Cause.** Compactions had been made to read past the kernel's cache. The scrub, the check against parity and the salvage still read through it, and found the file sound. A second try of the checkpoint also replaced RocksDB's error, which had the file's name.

**Fix.** Checks read the device (`device_file.rs`). If the cache has a good copy of a bad page, that is written back, so even several bad pages in a stripe are mended then. A file that is under suspicion is afterwards dropped from the cache, since the flaw may have been only there. A checkpoint that empties a file of values compares the very bytes that it is about to copy with the parity, and so does not read the file twice.

**The same mistake elsewhere.** A salvage passed over the tables of the engine's own records, so damage in an old one would have come up after every start. It now compacts them. If that fails, the store is set aside.

**Tests.** `the_scrub_mends_damage_under_cached_pages_on_ext4`, the same on btrfs, `a_compaction_that_meets_a_flipped_bit_under_a_cached_page_costs_one_restart_on_ext4` and `a_suspect_table_of_the_engines_own_records_does_not_outlast_a_salvage`.

**Cost.** The scrub now really reads the disk at its rate, also for a store that fits into memory. It no longer fills the cache.
