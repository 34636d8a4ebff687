# An unreadable block kept a node from starting, or cost its sound neighbours

**Found** by a model testing the storage at 3df282f5, with a block device that has bad sectors, and with flipped bits on btrfs.

**How it showed.** If the last block of a file or any block of the WAL gave `EIO`, every start exited. For one bad block in the middle of a file, the node wrote zeros over up to three good pages, and lost rows that its parity could have saved.

**Cause.** The repairs went through the kernel's cache. To write a part of a page, the kernel first reads it, and it fails a whole group of pages if one of them is bad. The tests' preloaded library did neither. Nothing dealt with bad sectors outside the tables and the files of values.

**Fix.** Pages are read one by one and written whole, past the cache, and a last page is then cut back to its length. Each is read back, and one that stays unreadable sets the store aside. A page that is given up keeps those of its sectors that can be read. The small files get the same treatment, after which the rules for garbled ones apply. `FORMAT` and `CURRENT` are written anew where their text is beyond doubt.

The WAL is read with zeros for its bad sectors, and is not written. If that leaves out a frame before the sync point, the store is set aside. Beyond the sync point the bad sector could pass for a torn tail, but the sync point lags after a power cut, so the store counts as an old disk.

**Rejected.** To write a mended copy and rename it would need room for the file, and a restart for RocksDB to let go of the old one.

**Tests.** `crates/storage/tests/devices.rs` flips bits in the device under btrfs. `the_other_sectors_of_a_page_that_is_given_up_are_kept` and `a_sector_that_stays_unreadable_sets_the_store_aside` use the preloaded library, which now refuses a write to a part of a bad page.

**Cost.** None in ordinary use. A crash between the write of a last page and its cut leaves a file too long, which costs a salvage but no row.

**Errors without a name.** The WAL's error had said only "Input/output error". The store and the WAL now reach their files through the crate `fs-err`, which adds the operation and the path. `any_call_of_an_ingestion_may_fail` and `any_call_of_a_salvage_may_fail` demand that a store which stops names the file that has failed.
