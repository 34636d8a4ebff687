//! The tables as RocksDB column families. They hold the WAL up to some LSN, and change only in a checkpoint:
//! in key order, and without the rows that were both created and deleted since the last one.

use std::mem;
use std::ops::ControlFlow;
use std::path::Path;

use bytes::Bytes;
use rocksdb::properties::ESTIMATE_PENDING_COMPACTION_BYTES;
use rocksdb::{Cache, ColumnFamily, DB, Error, ErrorKind, ReadOptions, ReadTier, WriteBatch, WriteOptions};
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Table, Visitor};
use torc_wal::{Action, Entry, Lsn};

use crate::options::{self, BLOCK_CACHE};
use crate::span::{Key, Span, successor};

/// Holds the LSN at which the last whole checkpoint ended.
const CHECKPOINTED_KEY: &[u8] = b"folded";
/// Holds the LSN at which the last checkpoint to begin will end, and how many tables it is known to have done.
const PROGRESS_KEY: &[u8] = b"progress";
const BATCH_BYTES: usize = 256 << 10;

pub struct Engine {
    db: DB,
    block_cache: Cache,
    from_memory: ReadOptions,
}

impl Engine {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let block_cache = Cache::new_lru_cache(BLOCK_CACHE);
        let families = options::column_families(&block_cache);
        let db = DB::open_cf_descriptors(&options::database()?, path, families)?;
        Ok(Self { db, block_cache, from_memory: from_memory() })
    }

    /// Changes nothing in the folder, whereas [`open`](Self::open) deletes the files that the manifest does not name.
    pub fn open_read_only(path: &Path) -> Result<Self, Error> {
        let block_cache = Cache::new_lru_cache(BLOCK_CACHE);
        let families = options::column_families(&block_cache);
        let db = DB::open_cf_descriptors_read_only(&options::database()?, path, families, false)?;
        Ok(Self { db, block_cache, from_memory: from_memory() })
    }

    pub fn empty_block_cache(&self) {
        let mut block_cache = self.block_cache.clone();
        block_cache.set_capacity(0);
        block_cache.set_capacity(BLOCK_CACHE);
    }

    pub fn pending_compaction_bytes(&self) -> u64 {
        let of =
            |&table| self.db.property_int_value_cf(self.family(table), ESTIMATE_PENDING_COMPACTION_BYTES);
        Table::VARIANTS.iter().filter_map(|table| of(table).ok()?).sum()
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.db.get_pinned_cf(self.family(table), key)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    /// Answers from the filters and the block cache alone. Gives `None` if those do not suffice.
    pub fn get_from_memory(&self, table: Table, key: &[u8]) -> Result<Option<Option<Bytes>>, Error> {
        match self.db.get_pinned_cf_opt(self.family(table), key, &self.from_memory) {
            Ok(value) => Ok(Some(value.map(|value| Bytes::copy_from_slice(&value)))),
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn scan(&self, table: Table, span: &Span, direction: Direction, visit: Visitor) -> Result<(), Error> {
        self.scan_with(ReadOptions::default(), table, span, direction, visit)
    }

    /// Fails as `Incomplete` where it would have to read from the disk.
    pub fn scan_from_memory(
        &self,
        table: Table,
        span: &Span,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Error> {
        self.scan_with(from_memory(), table, span, direction, visit)
    }

    fn scan_with(
        &self,
        mut bounds: ReadOptions,
        table: Table,
        span: &Span,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Error> {
        bounds.set_iterate_lower_bound(&span.start[..]);
        if let Some(end) = &span.end {
            bounds.set_iterate_upper_bound(&end[..]);
        }
        let mut rows = self.db.raw_iterator_cf_opt(self.family(table), bounds);
        match direction {
            Direction::Ascending => rows.seek(&span.start),
            Direction::Descending => rows.seek_to_last(),
        }
        while let Some((key, value)) = rows.item() {
            if visit(key, value).is_break() {
                break;
            }
            match direction {
                Direction::Ascending => rows.next(),
                Direction::Descending => rows.prev(),
            }
        }
        rows.status()
    }

    /// The WAL is needed from here on.
    pub fn checkpointed(&self) -> Result<Lsn, Error> {
        let stored = self.db.get(CHECKPOINTED_KEY)?.and_then(|bytes| bytes.try_into().ok());
        Ok(stored.map_or(0, Lsn::from_le_bytes))
    }

    pub fn set_checkpointed(&self, end: Lsn) -> Result<(), Error> {
        self.put_durably(CHECKPOINTED_KEY, &end.to_le_bytes())
    }

    /// How many tables the checkpoint that ends at `end` has done.
    pub fn tables_done(&self, end: Lsn) -> Result<usize, Error> {
        let progress = self.db.get(PROGRESS_KEY)?.unwrap_or_default();
        Ok(progress.strip_prefix(&end.to_le_bytes()).map_or(0, |count| count[0].into()))
    }

    pub fn set_tables_done(&self, end: Lsn, count: usize) -> Result<(), Error> {
        self.put_durably(PROGRESS_KEY, &[&end.to_le_bytes()[..], &[count as u8]].concat())
    }

    /// Applies one table's entries durably. Each comes with its place in the WAL's order.
    pub fn write_table(&self, table: Table, mut entries: Vec<(Entry, usize)>) -> Result<(), Error> {
        let is_range =
            |(entry, _): &mut (Entry, _)| matches!(entry.action, Action::DeleteRange | Action::DeleteOnward);
        let ranges: Vec<_> = entries.extract_if(.., is_range).collect();
        entries.sort_by_key(|(entry, _)| entry.key);
        self.delete_ranges(table, &ranges, &mut entries)?;

        let family = self.family(table);
        let mut batch = WriteBatch::default();
        for changes in entries.chunk_by(|(a, _), (b, _)| a.key == b.key) {
            let (first, _) = changes[0];
            let (last, _) = changes[changes.len() - 1];
            match last.action {
                Action::Put | Action::Create => batch.put_cf(family, last.key, last.operand),
                Action::Delete if first.action != Action::Create => batch.delete_cf(family, last.key),
                _ => {}
            }
            if batch.size_in_bytes() >= BATCH_BYTES {
                self.db.write_opt(mem::take(&mut batch), &without_wal())?;
            }
        }
        self.db.write_opt(batch, &without_wal())?;
        self.db.flush_cf(family)
    }

    /// Deletes the ranges from the table, and marks as deleted each of the sorted `entries` that a later range covers.
    fn delete_ranges(
        &self,
        table: Table,
        ranges: &[(Entry, usize)],
        entries: &mut [(Entry, usize)],
    ) -> Result<(), Error> {
        let family = self.family(table);
        let mut batch = WriteBatch::default();
        for &(range, deleted_at) in ranges {
            let span = Span::new(range.key, (range.action == Action::DeleteRange).then_some(range.operand));
            let first = entries.partition_point(|(entry, _)| entry.key < range.key);
            for (entry, order) in entries[first..].iter_mut().take_while(|(entry, _)| span.reaches(entry.key))
            {
                if *order < deleted_at {
                    entry.action = Action::DeleteRange;
                }
            }
            if let Some(end) = self.closed_end(table, &span)? {
                batch.delete_range_cf(family, &span.start, &end);
            }
        }
        if batch.is_empty() {
            return Ok(());
        }
        // In a table that is ordered by time these lie far below the new rows, and one file for both would overlap all between.
        self.db.write_opt(batch, &without_wal())?;
        self.db.flush_cf(family)
    }

    /// RocksDB deletes only closed ranges, so an open one ends just above its last row, if it has any.
    fn closed_end(&self, table: Table, span: &Span) -> Result<Option<Key>, Error> {
        let mut end = span.end.clone();
        if end.is_none() {
            self.scan(table, span, Direction::Descending, &mut |key, _| {
                end = Some(successor(key));
                ControlFlow::Break(())
            })?;
        }
        Ok(end)
    }

    fn put_durably(&self, key: &[u8], value: &[u8]) -> Result<(), Error> {
        self.db.put_opt(key, value, &without_wal())?;
        self.db.flush()
    }

    fn family(&self, table: Table) -> &ColumnFamily {
        self.db.cf_handle(table.into()).expect("every table is opened with the store")
    }
}

/// RocksDB needs no WAL of its own.
fn without_wal() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

fn from_memory() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::BlockCache);
    options
}
