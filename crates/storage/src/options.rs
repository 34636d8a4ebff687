//! How much memory the store takes, and how RocksDB is tuned. Every size here is a ceiling that is
//! reached only under load, because a thousand nearly empty nodes may share one machine.

use rocksdb::{
    BlockBasedOptions, Cache, ColumnFamilyDescriptor, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME,
    LogLevel, Options,
};
use strum::VariantArray;
use torc_protocol::store::Table;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// What a busy node needs besides its caches: buffers for the WAL, checkpoints, copies and clients, and the tables' indexes.
const WORKING_MEMORY: usize = 768 * MIB;
/// Larger ones would make the indexes smaller, but damage costs whole blocks.
pub const BLOCK_BYTES: usize = 8 * KIB;
const DELETED_RUN: usize = 16_384;

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// For the newest versions of keys that are in use.
    pub cache: usize,
    /// A file of the WAL ends once it is this long, or its changes take this much memory. A restart mostly replays one or two.
    pub wal_file: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self::for_memory(2048 * MIB)
    }
}

impl Sizes {
    /// The cache takes two fifths of what is left, since the allocator and the cache of blocks add to it.
    pub fn for_memory(bytes: usize) -> Self {
        let cache = (bytes.saturating_sub(WORKING_MEMORY) / 5 * 2).max(bytes / 6);
        Self { cache, wal_file: (bytes / 32).min(64 * MIB) }
    }

    /// For RocksDB's blocks, most of which hold the pointers to large values.
    pub(crate) fn block_cache(&self) -> usize {
        (self.cache / 5).max(8 * MIB)
    }

    /// What a store that has just opened may read ahead into the kernel's cache, while its own are empty.
    pub(crate) fn warmed_at_once(&self) -> u64 {
        self.cache as u64 / 2 * 3
    }

    /// How much a checkpoint may read of the files of values that it empties.
    pub(crate) fn emptied_at_once(&self) -> u64 {
        self.wal_file as u64 / 2
    }

    pub(crate) fn cache_of(&self, table: Table) -> usize {
        match table {
            Table::Current => self.cache,
            Table::TxnRecords | Table::ChangeIndex | Table::Sample => self.cache / 32,
            Table::History | Table::Deletions | Table::Intents | Table::Meta => self.cache / 256,
        }
    }
}

pub fn database() -> Result<Options, rocksdb::Error> {
    let mut options = Options::default().get_options_from_string(
        "allow_fallocate=false;max_manifest_space_amp_pct=0;strict_bytes_per_sync=true",
    )?;
    // RocksDB would append to its manifest, and so write a block again that holds synced records. With no room
    // to grow, each change makes a new manifest, which takes the place of the old one only once it is synced.
    options.set_max_manifest_file_size(1);
    // A checkpoint changes several tables, and a crash must keep all of that or none.
    options.set_atomic_flush(true);
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    options.set_arena_block_size(64 * KIB);

    options.set_allow_concurrent_memtable_write(false);
    options.set_avoid_unnecessary_blocking_io(true);
    // Trickles table files out, so that a sync of the WAL does not queue behind a whole one. It is strict, which is to
    // say that each piece waits for the one before, so the pace is that of the disk.
    options.set_bytes_per_sync(MIB as u64);
    // One flushes. RocksDB begins a second compaction only once files pile up, as those of the small tables do behind a long one.
    options.set_max_background_jobs(3);
    options.set_max_file_opening_threads(1);
    options.set_table_cache_num_shard_bits(2);

    // With a limit on the size of its log, RocksDB would not open if it cannot delete an old one. So it logs little.
    options.set_log_level(LogLevel::Error);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

/// Compactions read past the kernel's cache. Each cached page would cut a request in two, and the others would displace rows
/// that are in use.
pub fn database_with_direct_reads(sizes: Sizes) -> Result<Options, rocksdb::Error> {
    let mut options = database()?.get_options_from_string("use_direct_io_for_compaction_reads=true")?;
    // There is a buffer of this size for each file of level 0.
    options.set_compaction_readahead_size((sizes.wal_file / 64).max(128 * KIB));
    Ok(options)
}

/// Reads few files as it opens. With its paranoid checks turned off, only the reads that need a damaged or missing one fail.
pub fn damaged_database() -> Result<Options, rocksdb::Error> {
    let mut options = database()?;
    options.set_max_open_files(256);
    options.set_skip_stats_update_on_db_open(true);
    Ok(options)
}

/// They neither compact nor read their filters.
pub fn damaged_column_families() -> Vec<ColumnFamilyDescriptor> {
    let names = Table::VARIANTS.iter().map(<&str>::from).chain([DEFAULT_COLUMN_FAMILY_NAME]);
    let mut options = Options::default();
    options.set_disable_auto_compactions(true);
    names.map(|name| ColumnFamilyDescriptor::new(name, options.clone())).collect()
}

pub fn for_table_file(table: Table) -> Options {
    for_table(table, &Cache::new_lru_cache(0))
}

pub fn column_families(cache: &Cache) -> Vec<ColumnFamilyDescriptor> {
    let describe = |&table| ColumnFamilyDescriptor::new(<&str>::from(table), for_table(table, cache));
    // Each checkpoint leaves a few tiny files that record its progress.
    let mut progress = Options::default();
    progress.set_level_zero_file_num_compaction_trigger(12);
    let progress = ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, progress);
    Table::VARIANTS.iter().map(describe).chain([progress]).collect()
}

fn for_table(table: Table, cache: &Cache) -> Options {
    let mut options = Options::default();
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);
    // The indexes stay in memory, so a row takes one read. With such blocks they are a few thousandths of the tables.
    blocks.set_block_size(BLOCK_BYTES);
    blocks.set_index_block_restart_interval(16);
    options.set_compression_type(DBCompressionType::Lz4);
    // A negative level is LZ4's acceleration.
    options.set_compression_options(-14, -4, 0, 0);
    // A copy asks the history about every young key, and most have no older version.
    if matches!(table, Table::Current | Table::History) {
        blocks.set_bloom_filter(10.0, false);
    }
    if table == Table::Current {
        // Each checkpoint spans all the keys, so merging more of them at once rewrites the rest less often.
        // Nodes that began together must not compact together: several at once stall a disk that they share.
        options.set_level_zero_file_num_compaction_trigger(fastrand::i32(26..=38));
        // A scan wades through deleted rows until their file is compacted, so a long run of them calls for that.
        options.add_compact_on_deletion_collector_factory(DELETED_RUN, DELETED_RUN * 9 / 10, 0.0);
    } else {
        // A checkpoint overlaps the end of a table that is ordered by time, and so has the last file written again.
        options.set_target_file_size_base(2 * MIB as u64);
        options.set_level_zero_file_num_compaction_trigger(8);
        // If the next level were far larger, RocksDB would first merge the new files with each other. That joins the
        // new rows to the deletions of the oldest, in one file which overlaps the whole table.
        options.set_max_bytes_for_level_base(8 * MIB as u64);
    }
    // Beyond these a checkpoint waits for a compaction, and soon every sync does.
    options.set_level_zero_slowdown_writes_trigger(60);
    options.set_level_zero_stop_writes_trigger(80);
    options.set_write_buffer_size(32 * MIB);
    options.set_arena_block_size(64 * KIB);
    options.set_block_based_table_factory(&blocks);
    // A scan that goes on to a second block mostly needs a few more, and gets those in one read.
    let reading_ahead =
        "block_based_table_factory={num_file_reads_for_auto_readahead=1;initial_auto_readahead_size=48k}";
    options.get_options_from_string(reading_ahead).expect("RocksDB knows these")
}
