//! How RocksDB is tuned. Every size here is a ceiling that is reached only under load, because a
//! thousand nearly empty nodes may share one machine.

use rocksdb::{
    BlockBasedOptions, Cache, ColumnFamilyDescriptor, DBCompressionType, DBRecoveryMode, LogLevel, Options,
};
use strum::VariantArray;
use torc_protocol::store::Table;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

const BLOCK_CACHE: usize = 192 * MIB;
const ALL_WRITE_BUFFERS: usize = 96 * MIB;
/// Bounds the time that a restart spends replaying.
const ALL_LOGS: u64 = 192 * MIB as u64;

pub fn database(recovery: DBRecoveryMode) -> Result<Options, rocksdb::Error> {
    // Otherwise each log file reserves a whole write buffer's worth of disk at once.
    let mut options = Options::default().get_options_from_string("allow_fallocate=false")?;
    options.create_if_missing(true);
    options.create_missing_column_families(true);

    options.set_wal_recovery_mode(recovery);
    options.set_track_and_verify_wals_in_manifest(true);
    options.set_manual_wal_flush(true);
    options.set_max_total_wal_size(ALL_LOGS);

    options.set_db_write_buffer_size(ALL_WRITE_BUFFERS);
    options.set_allow_concurrent_memtable_write(false);
    options.set_avoid_unnecessary_blocking_io(true);
    // Trickles table files out, so that a sync of the log does not queue behind a whole one.
    options.set_bytes_per_sync(MIB as u64);
    options.set_max_background_jobs(2);
    options.set_max_file_opening_threads(1);
    options.set_table_cache_num_shard_bits(2);

    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(MIB);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

pub fn column_families() -> Result<Vec<ColumnFamilyDescriptor>, rocksdb::Error> {
    let cache = Cache::new_lru_cache(BLOCK_CACHE);
    let describe = |&table| Ok(ColumnFamilyDescriptor::new(<&str>::from(table), for_table(table, &cache)?));
    Table::VARIANTS.iter().map(describe).collect()
}

fn for_table(table: Table, cache: &Cache) -> Result<Options, rocksdb::Error> {
    // The first read after a range deletion sorts all those in the write buffer, so keep them few.
    let mut options = Options::default().get_options_from_string("memtable_max_range_deletions=256")?;
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);

    let (write_buffer, compression) = match table {
        Table::Current => (32 * MIB, DBCompressionType::Lz4),
        Table::History => (16 * MIB, DBCompressionType::Lz4),
        // Nearly all of these rows are deleted before the buffer is full, and never reach a file.
        Table::Intents | Table::Dockets => (8 * MIB, DBCompressionType::None),
        Table::Journal => (4 * MIB, DBCompressionType::None),
        Table::Meta | Table::Sample => (MIB, DBCompressionType::None),
    };
    if table == Table::Current {
        blocks.set_bloom_filter(10.0, false);
        // Most keys that are asked for have not been written lately, and need no search of the write buffer.
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.01);
    } else {
        // The other tables delete as much as they write, and scans must not wade through the remains.
        options.add_compact_on_deletion_collector_factory(4096, 2048, 0.5);
    }
    options.set_write_buffer_size(write_buffer);
    options.set_max_write_buffer_number(4);
    options.set_arena_block_size(64 * KIB);
    options.set_compression_type(compression);
    options.set_block_based_table_factory(&blocks);
    Ok(options)
}
