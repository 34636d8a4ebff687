//! The tables as RocksDB column families, with their large values in [files of their own](crate::values). They hold the
//! WAL up to some LSN, and change only in a checkpoint. The caches read them through the [overlay](crate::overlay).

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use rocksdb::properties::{
    ESTIMATE_PENDING_COMPACTION_BYTES, LIVE_SST_FILES_SIZE, NUM_RUNNING_COMPACTIONS, PropName,
};
use rocksdb::{
    BottommostLevelCompaction, Cache, ColumnFamily, CompactOptions, DB, DBPinnableSlice, DBRawIterator,
    DEFAULT_COLUMN_FAMILY_NAME, Error, ErrorKind, FlushOptions, IngestExternalFileOptions, LiveFile, Range,
    ReadOptions, ReadTier, WriteBatch,
};
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Extent, LostRows, Table, Visitor};
use torc_wal::Lsn;

use crate::manifest;
use crate::open_error::OpenError;
use crate::options::{self, BLOCK_BYTES, Sizes};
use crate::overlay::Overlay;
use crate::span::{Key, Span, successor};
use crate::values::{Ledger, Pointer, Stored, ValueFiles, may_point};
use crate::warmer::{self, Warmer};

/// Holds the LSN at which the last whole checkpoint ended.
const CHECKPOINTED_KEY: &[u8] = b"folded";
const LEDGER_KEY: &[u8] = b"values";

/// A scan from memory runs on the node's own thread, and leaves a longer run of deleted rows to a loader.
const MOST_DELETED_ROWS_PASSED: u64 = 8192;

pub struct Engine {
    db: DB,
    pub overlay: Arc<Overlay>,
    pub value_files: Arc<ValueFiles>,
    pub warmer: Arc<Warmer>,
    /// What a salvage has found to be lost, and the WAL may still refer to.
    pub lost: Vec<LostRows>,
    /// RocksDB takes no writes if it was opened for reading, or once one has failed.
    is_writable: AtomicBool,
    block_cache: Cache,
    from_memory: ReadOptions,
}

/// Where a scan may go for its rows.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Memory,
    Disk,
    /// To the disk, without keeping the blocks.
    PastCache,
}

/// What a damaged engine is opened for.
#[derive(Clone, Copy, PartialEq)]
pub enum SalvageStep {
    Read,
    ReplaceTables,
    /// No damaged table may be left.
    Write,
}

pub struct TableFile {
    pub path: PathBuf,
    /// As the manifest has it.
    pub bytes: u64,
    /// The engine's own records are in no table.
    pub table: Option<Table>,
    /// Its first and last keys.
    pub borders: Vec<Vec<u8>>,
}

impl Engine {
    pub fn open(path: &Path, sizes: Sizes) -> Result<Self, Error> {
        let block_cache = Cache::new_lru_cache(sizes.block_cache());
        let open = |options| DB::open_cf_descriptors(&options, path, options::column_families(&block_cache));
        let db = match open(options::database_with_direct_reads(sizes)?) {
            // The file system has no direct I/O.
            Err(error) if error.kind() == ErrorKind::InvalidArgument => open(options::database()?),
            opened => opened,
        }?;
        Ok(Self::around(db, block_cache, sizes.warmed_at_once(), true))
    }

    /// Changes nothing in the folder, whereas [`open`](Self::open) deletes the files that the manifest does not name.
    pub fn open_read_only(path: &Path, sizes: Sizes) -> Result<Self, Error> {
        let block_cache = Cache::new_lru_cache(sizes.block_cache());
        let families = options::column_families(&block_cache);
        let db = DB::open_cf_descriptors_read_only(&options::database()?, path, families, false)?;
        Ok(Self::around(db, block_cache, sizes.warmed_at_once(), false))
    }

    /// The same rows, in an engine that can be written. This one has all its tables open, and can still be read.
    pub fn reopen(&self, sizes: Sizes) -> Result<Self, Error> {
        let (overlay, value_files) = (self.overlay.clone(), self.value_files.clone());
        let (warmer, lost) = (self.warmer.clone(), self.lost.clone());
        Ok(Self { overlay, value_files, warmer, lost, ..Self::open(self.path(), sizes)? })
    }

    pub fn open_damaged(path: &Path, step: SalvageStep) -> Result<Self, Error> {
        let (mut options, families) = (options::damaged_database()?, options::damaged_column_families());
        // Without these checks RocksDB neither reports nor repeats a flush that has failed, and its caller waits for ever.
        options.set_paranoid_checks(step == SalvageStep::Write);
        let db = match step {
            SalvageStep::Read => DB::open_cf_descriptors_read_only(&options, path, families, false)?,
            _ => DB::open_cf_descriptors(&options, path, families)?,
        };
        Ok(Self::around(db, Cache::new_lru_cache(0), 0, step == SalvageStep::Write))
    }

    fn around(db: DB, block_cache: Cache, warmed_at_once: u64, is_writable: bool) -> Self {
        Self {
            value_files: ValueFiles::new(db.path()).into(),
            db,
            overlay: Arc::default(),
            warmer: Warmer::new(warmed_at_once).into(),
            lost: Vec::new(),
            is_writable: is_writable.into(),
            block_cache,
            from_memory: from_memory(),
        }
    }

    pub fn is_writable(&self) -> bool {
        self.is_writable.load(Relaxed)
    }

    pub fn table_files(&self) -> Result<Vec<TableFile>, Error> {
        let describe = |file: LiveFile| TableFile {
            path: self.db.path().join(file.name.trim_start_matches('/')),
            bytes: file.size as u64,
            table: Table::VARIANTS
                .iter()
                .copied()
                .find(|&table| file.column_family_name == <&str>::from(table)),
            borders: file.start_key.into_iter().chain(file.end_key).collect(),
        };
        Ok(self.db.live_files()?.into_iter().map(describe).collect())
    }

    /// The files that are complete, and will not change.
    pub fn settled_files(&self) -> Result<BTreeSet<PathBuf>, OpenError> {
        let manifest = self.db.path().join(fs::read_to_string(self.db.path().join("CURRENT"))?.trim_end());
        let manifest = (!manifest::is_pinned(self.path())?).then_some(manifest);
        let values = Vec::from_iter(self.ledger()?.sizes().map(|(file, _)| self.value_files.path(file)));
        Ok(self.table_files()?.into_iter().map(|file| file.path).chain(values).chain(manifest).collect())
    }

    /// Every flush makes a new manifest. The engine is in a state that a crash may keep between any two batches.
    pub fn renew_manifest(&self) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.delete(b"");
        self.db.write_without_wal(batch)?;
        self.flush()
    }

    /// Its rows are as RocksDB has them, with their pointers.
    pub fn rows_from(&self, table: Table, start: &[u8]) -> DBRawIterator<'_> {
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(start);
        self.db.raw_iterator_cf_opt(self.family(table), options)
    }

    /// Drops the table with all its files, without reading any, and gives it these in their place.
    pub fn replace_table(&mut self, table: Table, files: Vec<PathBuf>) -> Result<(), Error> {
        self.db.drop_cf(table.into())?;
        self.db.create_cf(<&str>::from(table), &options::for_table_file(table))?;
        self.move_in(table, files)
    }

    fn move_in(&self, table: Table, files: Vec<PathBuf>) -> Result<(), Error> {
        let mut moving = IngestExternalFileOptions::default();
        moving.set_move_files(true);
        if files.is_empty() {
            Ok(())
        } else {
            self.db.ingest_external_file_cf_opts(self.family(table), &moving, files)
        }
    }

    pub fn path(&self) -> &Path {
        self.db.path()
    }

    /// Moves table files into `Current`, and has `conclude` flush whatever goes with them. A crash keeps both or neither.
    pub fn ingest(
        &self,
        files: Vec<PathBuf>,
        conclude: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), OpenError> {
        let steps = || {
            self.db.disable_file_deletions()?;
            manifest::pin(self.path())?;
            // An ingestion appends to the manifest whatever the options say, and must not touch the pinned one.
            self.renew_manifest()?;
            self.move_in(Table::Current, files)?;
            conclude()?;
            manifest::unpin(self.path())?;
            Ok(self.db.enable_file_deletions()?)
        };
        steps().inspect_err(|_| self.is_writable.store(false, Relaxed))
    }

    pub fn delete_span(&self, batch: &mut WriteBatch, table: Table, span: &Span) -> Result<(), Error> {
        // RocksDB deletes only closed ranges.
        let end = if span.end.is_some() { span.end.clone() } else { self.end_of_rows(table, span)? };
        end.inspect(|end| batch.delete_range_cf(self.family(table), &span.start, end));
        Ok(())
    }

    pub fn empty_block_cache(&self, sizes: Sizes) {
        let mut block_cache = self.block_cache.clone();
        block_cache.set_capacity(0);
        block_cache.set_capacity(sizes.block_cache());
    }

    pub fn pending_compaction_bytes(&self) -> u64 {
        self.sum_over_tables(ESTIMATE_PENDING_COMPACTION_BYTES)
    }

    pub fn is_compacting(&self) -> bool {
        self.db.property_int_value(NUM_RUNNING_COMPACTIONS).is_ok_and(|count| count > Some(0))
    }

    pub fn table_bytes(&self) -> u64 {
        self.sum_over_tables(LIVE_SST_FILES_SIZE)
    }

    pub fn bytes_of(&self, table: Table) -> u64 {
        self.db.property_int_value_cf(self.family(table), LIVE_SST_FILES_SIZE).ok().flatten().unwrap_or(0)
    }

    /// Roughly what the span takes of the table's files, deleted rows included.
    pub fn bytes_in(&self, table: Table, span: &Span) -> u64 {
        let end = span.end.as_deref().unwrap_or(&[u8::MAX; 8]).max(&span.start);
        self.db.get_approximate_sizes_cf(self.family(table), &[rocksdb::Range::new(&span.start, end)])[0]
    }

    /// Rewrites the table without its deleted rows. A failure shows at the next flush.
    pub fn compact(&self, table: Table) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        self.db.compact_range_cf_opt(self.family(table), None::<&[u8]>, None::<&[u8]>, &options);
    }

    /// Rewrites the files of the engine's own records. A failure shows at the next flush.
    pub fn rewrite_own_records(&self) {
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
    }

    /// The engine is of no use afterwards.
    pub fn cancel_compactions(&self) {
        self.db.cancel_all_background_work(false);
    }

    fn sum_over_tables(&self, property: &PropName) -> u64 {
        let of = |&table| self.db.property_int_value_cf(self.family(table), property);
        Table::VARIANTS.iter().filter_map(|table| of(table).ok()?).sum()
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, OpenError> {
        if let Some(layer) = self.overlay.layer_at(table, key) {
            return Ok(layer.get(key).map(Bytes::copy_from_slice));
        }
        self.value_files.while_kept(|| {
            let value = self.row(table, key)?.map(|row| match stored(table, &row) {
                Stored::Inline(value) => Ok(Bytes::copy_from_slice(value)),
                Stored::Pointer(pointer) => {
                    let (value, was_cold) = warmer::watch(|| self.value_files.read(pointer));
                    if was_cold {
                        self.warmer.note_files(1, [(self.value_files.path(pointer.file), 1)]);
                    }
                    value
                }
            });
            value.transpose()
        })
    }

    /// Looks a single row up for a reader, and tells the warmer if that took the device.
    fn row(&self, table: Table, key: &[u8]) -> Result<Option<DBPinnableSlice<'_>>, Error> {
        let (row, was_cold) = warmer::watch(|| self.db.get_pinned_cf(self.family(table), key));
        if was_cold
            && table == Table::Current
            && let Some(keys) = self.warmer.note_key(key)
        {
            let misses_of = |file: TableFile| {
                let [first, last] = &file.borders[..] else { return None };
                let misses = keys.iter().filter(|key| (&first[..]..=last).contains(&&key[..])).count();
                (file.table == Some(table) && misses > 0).then_some((file.path, misses as u64))
            };
            self.warmer.note_files(keys.len() as u64, self.table_files()?.into_iter().filter_map(misses_of));
        }
        row
    }

    /// The value of a retired row. Until its checkpoint it is that of the newest version `from`, and from then on its own.
    pub fn get_retired(&self, key: &[u8], from: &[u8], checksum: u64) -> Result<Option<Bytes>, OpenError> {
        let unmoved = self.value_files.while_kept(|| {
            let pointer = self.pointer(Table::Current, from)?.filter(|it| it.digest.checksum == checksum);
            pointer.map(|pointer| self.value_files.read(pointer)).transpose()
        })?;
        if unmoved.is_some() { Ok(unmoved) } else { self.get(Table::History, key) }
    }

    /// The row as an encoded [`Stored`], without following its pointer.
    pub fn get_head(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        if let Some(layer) = self.overlay.layer_at(table, key) {
            return Ok(layer.get(key).map(|value| Stored::Inline(value).to_bytes()));
        }
        Ok(self.row(table, key)?.map(|row| stored(table, &row).to_bytes()))
    }

    pub fn get_extent(&self, table: Table, key: &[u8], extent: Extent) -> Result<Option<Bytes>, OpenError> {
        match extent {
            Extent::Head => Ok(self.get_head(table, key)?),
            Extent::Whole => self.get(table, key),
        }
    }

    /// Answers from the filters and the block cache alone. Gives `None` if those do not suffice.
    pub fn get_from_memory(
        &self,
        table: Table,
        key: &[u8],
        extent: Extent,
    ) -> Result<Option<Option<Bytes>>, Error> {
        if let Some(layer) = self.overlay.layer_at(table, key) {
            let encode = |value| match extent {
                Extent::Head => Stored::Inline(value).to_bytes(),
                Extent::Whole => Bytes::copy_from_slice(value),
            };
            return Ok(layer.is_unpacked().then(|| layer.get(key).map(encode)));
        }
        match self.db.get_pinned_cf_opt(self.family(table), key, &self.from_memory) {
            Ok(None) => Ok(Some(None)),
            Ok(Some(row)) => match (stored(table, &row), extent) {
                (row, Extent::Head) => Ok(Some(Some(row.to_bytes()))),
                (Stored::Inline(value), Extent::Whole) => Ok(Some(Some(Bytes::copy_from_slice(value)))),
                (Stored::Pointer(_), Extent::Whole) => Ok(None),
            },
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Gives heads as [`get_head`](Self::get_head) does.
    pub fn scan(
        &self,
        table: Table,
        span: &Span,
        direction: Direction,
        extent: Extent,
        visit: Visitor,
    ) -> Result<(), OpenError> {
        let mut failure = None;
        // These rows go to the store's own cache. Their blocks would push out those with the pointers to large values.
        let reach = if table == Table::Current { Reach::PastCache } else { Reach::Disk };
        if direction == Direction::Descending {
            self.read_ahead_if_short(table, span);
        }
        self.value_files.while_kept(|| {
            self.scan_overlaid(reach, table, span, direction, |key, row| match row {
                _ if extent == Extent::Head => visit(key, &row.to_bytes()),
                Stored::Inline(value) => visit(key, value),
                Stored::Pointer(pointer) => match self.value_files.read(pointer) {
                    Ok(value) => visit(key, &value),
                    Err(error) => {
                        failure = Some(error);
                        ControlFlow::Break(())
                    }
                },
            })
        })?;
        failure.map_or(Ok(()), Err)
    }

    /// RocksDB reads ahead only when it goes forwards, and takes a read of the device for each block otherwise.
    fn read_ahead_if_short(&self, table: Table, span: &Span) {
        let Some(end) = &span.end else { return };
        let bytes =
            self.db.get_approximate_sizes_cf(self.family(table), &[Range::new(&span.start, end)])[0] as usize;
        if (3 * BLOCK_BYTES..32 * BLOCK_BYTES).contains(&bytes) {
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            options.set_readahead_size(bytes);
            self.db.raw_iterator_cf_opt(self.family(table), options).seek(&span.start);
        }
    }

    /// Stops where it would have to read from the disk, and returns whether it got by without.
    pub fn scan_from_memory(
        &self,
        table: Table,
        span: &Span,
        direction: Direction,
        extent: Extent,
        visit: Visitor,
    ) -> Result<bool, Error> {
        let mut is_in_memory = true;
        let scanned = self.scan_overlaid(Reach::Memory, table, span, direction, |key, row| match row {
            _ if extent == Extent::Head => visit(key, &row.to_bytes()),
            Stored::Inline(value) => visit(key, value),
            Stored::Pointer(_) => {
                is_in_memory = false;
                ControlFlow::Break(())
            }
        });
        match scanned {
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(false),
            other => other.map(|was_unpacked| was_unpacked && is_in_memory),
        }
    }

    /// The pointer that a row has, if it exists and has one.
    pub fn pointer(&self, table: Table, key: &[u8]) -> Result<Option<Pointer>, Error> {
        Ok(self.db.get_pinned_cf(self.family(table), key)?.and_then(|row| stored(table, &row).pointer()))
    }

    /// Visits the pointers of rows that are about to go, and so keeps their blocks out of the cache.
    pub fn scan_pointers(
        &self,
        table: Table,
        span: &Span,
        mut visit: impl FnMut(&[u8], Pointer),
    ) -> Result<(), Error> {
        self.scan_stored(Reach::PastCache, table, span, Direction::Ascending, |key, row| {
            row.pointer().inspect(|&pointer| visit(key, pointer));
            ControlFlow::Continue(())
        })
    }

    pub fn scan_for_export(
        &self,
        span: &Span,
        visit: impl FnMut(&[u8], Stored) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        self.scan_overlaid(Reach::PastCache, Table::Current, span, Direction::Ascending, visit).map(drop)
    }

    /// For each table that grows at its end, the keys beyond its last row.
    pub fn empty_ends(&self) -> Result<Vec<(Table, Span)>, Error> {
        let beyond = |table| {
            let end = self.end_of_rows(table, &Span::new(&[], None))?;
            Ok((table, Span { start: end.unwrap_or_default(), end: None }))
        };
        [Table::History, Table::ChangeIndex, Table::Deletions, Table::TxnRecords]
            .into_iter()
            .map(beyond)
            .collect()
    }

    /// The lowest key above all the rows of `span`, if it has any.
    pub fn end_of_rows(&self, table: Table, span: &Span) -> Result<Option<Key>, Error> {
        let mut end = None;
        self.scan_stored(Reach::Disk, table, span, Direction::Descending, |key, _| {
            end = Some(successor(key));
            ControlFlow::Break(())
        })?;
        Ok(end)
    }

    /// Returns false if it has stopped at a bulk file that is out of its reach.
    fn scan_overlaid(
        &self,
        reach: Reach,
        table: Table,
        span: &Span,
        direction: Direction,
        mut visit: impl FnMut(&[u8], Stored) -> ControlFlow<()>,
    ) -> Result<bool, Error> {
        let (mut next, mut flow) = (Some(span.clone()), ControlFlow::Continue(()));
        while let Some(rest) = next.filter(|_| flow.is_continue()) {
            let mut visit = |key: &[u8], row: Stored| {
                flow = visit(key, row);
                flow
            };
            let (part, layer) = self.overlay.nearest_part(table, &rest, direction);
            match layer {
                Some(layer) if reach == Reach::Memory && !layer.is_unpacked() => return Ok(false),
                Some(layer) => {
                    _ = layer.scan(&part, direction, &mut |key, row| visit(key, Stored::Inline(row)))
                }
                None => self.scan_stored(reach, table, &part, direction, visit)?,
            }
            next = rest.around(&part, direction).1;
        }
        Ok(true)
    }

    fn scan_stored(
        &self,
        reach: Reach,
        table: Table,
        span: &Span,
        direction: Direction,
        mut visit: impl FnMut(&[u8], Stored) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        let mut bounds = if reach == Reach::Memory { from_memory() } else { ReadOptions::default() };
        bounds.fill_cache(reach != Reach::PastCache);
        bounds.set_iterate_lower_bound(&span.start[..]);
        if let Some(end) = &span.end {
            bounds.set_iterate_upper_bound(&end[..]);
        }
        let mut rows = self.db.raw_iterator_cf_opt(self.family(table), bounds);
        match direction {
            Direction::Ascending => rows.seek(&span.start),
            Direction::Descending => rows.seek_to_last(),
        }
        while let Some((key, row)) = rows.item() {
            if visit(key, stored(table, row)).is_break() {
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

    pub fn ledger(&self) -> Result<Ledger, Error> {
        Ok(Ledger::decode(&self.db.get(LEDGER_KEY)?.unwrap_or_default()))
    }

    /// Writes the batch together with these two records, to memory. A crash keeps all of that or none.
    pub fn write(&self, mut batch: WriteBatch, ledger: &Ledger, checkpointed: Lsn) -> Result<(), Error> {
        batch.put(LEDGER_KEY, ledger.encode());
        batch.put(CHECKPOINTED_KEY, checkpointed.to_le_bytes());
        self.db.write_without_wal(batch).inspect_err(|_| self.is_writable.store(false, Relaxed))
    }

    /// Makes all the batches so far durable.
    pub fn flush(&self) -> Result<(), Error> {
        let records = self.db.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("it is opened with the store");
        let families: Vec<_> =
            Table::VARIANTS.iter().map(|&table| self.family(table)).chain([records]).collect();
        self.db
            .flush_cfs_opt(&families, &FlushOptions::default())
            .inspect_err(|_| self.is_writable.store(false, Relaxed))
    }

    pub fn family(&self, table: Table) -> &ColumnFamily {
        self.db.cf_handle(table.into()).expect("every table is opened with the store")
    }
}

pub fn stored(table: Table, row: &[u8]) -> Stored<'_> {
    if may_point(table) { Stored::decode(row) } else { Stored::Inline(row) }
}

fn from_memory() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::BlockCache);
    options.set_max_skippable_internal_keys(MOST_DELETED_ROWS_PASSED);
    options
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn as_root_it_opens_and_compacts_on_a_file_system_without_direct_io() {
        let dir = tempfile::tempdir().unwrap();
        let run = |command: &mut Command| assert!(command.arg(dir.path()).status().unwrap().success());
        run(Command::new("mount").args(["-t", "ramfs", "ramfs"]));
        let compact = |key: u8| {
            let engine = Engine::open(dir.path(), Sizes::default())?;
            engine.db.put_cf(engine.family(Table::Meta), b"key", [key])?;
            engine.flush()?;
            engine.compact(Table::Meta);
            engine.flush()?;
            Ok::<_, OpenError>((engine.get(Table::Meta, b"key")?, engine.table_files()?.len()))
        };
        let outcomes = [1, 2].map(compact);
        run(&mut Command::new("umount"));
        assert_eq!(outcomes.map(Result::unwrap), [1, 2].map(|key| (Some(vec![key].into()), 1)));
    }
}
