//! The store as the protocol sees it. A write goes to the caches and to the WAL's buffer, and waits
//! for the disk only if that has fallen far behind. A read goes to the engine, which is RocksDB, only for what the
//! caches do not know.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::mem;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use torc_protocol::keys::Direction;
use torc_protocol::room::{Room, Space};
use torc_protocol::store::{
    Change, Extent, Head, Ingestion, Loaded, LostRows, Miss, Source, Store, Table, Tidied, Visitor,
};
use torc_wal::{Action, Entry, Lsn};

use crate::cache::{Cache, CacheLimit, Retired, Row, SLOT_BYTES};
use crate::checkpoint;
use crate::disk::{Disk, Syncer, Unwritten};
use crate::export::{Piece, Pieces};
use crate::folder::Folder;
use crate::idle::IdleDetector;
use crate::loader::{Loader, may_pass_expired_rows, scan_from_memory};
use crate::lost;
use crate::meter::Meter;
use crate::open_error::OpenError;
use crate::options::Sizes;
use crate::overlay::Layer;
use crate::scrub::Scrubber;
use crate::span::{Span, successor};
use crate::tables::frees_room;
use crate::value_ref::ValueRef;
use crate::values::LARGE_BYTES;

/// A scan fetches this many rows at first, and then four times as many each time.
const FIRST_FETCHED_ROWS: usize = 16;
const MOST_FETCHED_ROWS: usize = 256;

pub struct DiskStore {
    disk: Arc<Disk>,
    caches: Vec<RefCell<Cache>>,
    sizes: Sizes,
    cache_limit: CacheLimit,
    /// Where the next batch will lie in the WAL.
    written: Lsn,
    /// The last checkpoint whose empty ends the caches have learned.
    ends_learned_at: Lsn,
    /// The end of the last batch whose checkpoint will give room back.
    freed_at: Lsn,
    pieces: Pieces,
    /// The rows that copies have written, each with the checkpoint after which they can leave the cache.
    cold_spans: VecDeque<(Lsn, Span)>,
    ingested: Vec<IngestedSpan>,
    is_rolled_back: bool,
    idleness: IdleDetector,
    blocking_reads: Arc<AtomicU64>,
}

/// Where a layer of a bulk file lies that was written since the last checkpoint.
struct IngestedSpan {
    /// Its place among all the overlay's layers, from 1 on.
    number: u64,
    written_at: Lsn,
    table: Table,
    span: Span,
}

impl DiskStore {
    /// A store that is damaged beyond salvage is set aside, and an empty one takes its place.
    pub fn open(folder: Folder) -> Result<Self, OpenError> {
        Self::open_with(folder, Sizes::default())
    }

    pub fn open_with(folder: Folder, sizes: Sizes) -> Result<Self, OpenError> {
        let (disk, caches, written) = Disk::open(folder, sizes)?;
        let store = Self {
            is_rolled_back: lost::is_rolled_back(&disk.folder().store())?,
            disk: Arc::new(disk),
            caches: caches.into_iter().map(RefCell::new).collect(),
            sizes,
            cache_limit: CacheLimit::new(sizes.cache),
            written,
            ends_learned_at: 0,
            freed_at: 0,
            pieces: Pieces::default(),
            cold_spans: VecDeque::new(),
            ingested: Vec::new(),
            idleness: IdleDetector::new(written),
            blocking_reads: Arc::default(),
        };
        // A table that starts out empty is known whole, until it outgrows its cache.
        if store.written == 0 {
            for cache in &store.caches {
                cache.borrow_mut().learn_gaps(&Span::new(&[], None));
            }
        }
        Ok(store)
    }

    pub fn syncer(&self) -> Syncer {
        Syncer(self.disk.clone())
    }

    /// Whether no node has written its identity here yet.
    pub fn is_blank(&self) -> bool {
        let mut is_blank = true;
        self.scan(Table::Meta, &[], None, Direction::Ascending, &mut |_, _| {
            is_blank = false;
            ControlFlow::Break(())
        });
        is_blank
    }

    /// Whether this store stands in for one that was found damaged.
    pub fn replaces_damaged(&self) -> bool {
        self.disk.folder().has_damaged_store()
    }

    /// Some peers of the ring that this folder's last node has left, unless a new node has its data here since.
    pub fn former_peers(&self) -> Result<Vec<SocketAddr>, OpenError> {
        if !self.is_blank() {
            self.disk.folder().forget_former_peers()?;
        }
        Ok(self.disk.folder().former_peers()?)
    }

    pub fn cache_limit(&self) -> CacheLimit {
        self.cache_limit.clone()
    }

    fn heed_cache_limit(&mut self) {
        let cache = self.caches[Table::Current as usize].get_mut();
        cache.set_capacity(self.cache_limit.exchange(cache.bytes()));
    }

    pub fn meter(&self) -> Meter {
        Meter(self.disk.clone())
    }

    pub fn scrubber(&self) -> Scrubber {
        Scrubber::new(self.disk.clone())
    }

    pub fn loader(&self) -> Loader {
        Loader(self.disk.clone())
    }

    /// Counts the reads for which the store's own thread has had to go to the disk.
    pub fn blocking_reads(&self) -> Arc<AtomicU64> {
        self.blocking_reads.clone()
    }

    fn load_here(&self, miss: Miss, most_rows: usize) -> Loaded {
        self.blocking_reads.fetch_add(1, Relaxed);
        self.loader().load(miss, most_rows)
    }

    /// Makes room in the cache for so many rows.
    fn trim(&self, table: Table, rows: usize) {
        let cache = &mut *self.caches[table as usize].borrow_mut();
        for _ in 0..=rows / 4 {
            cache.trim(self.disk.checkpointed());
        }
    }

    /// Nothing may have been evicted that was checkpointed after the rows were read.
    fn teach_cache(&self, Loaded { miss, mut rows, .. }: Loaded) {
        let cache = &mut *self.caches[miss.table() as usize].borrow_mut();
        match miss {
            Miss::Row { key, extent, .. } => {
                cache.learn(&key, Row::loaded(rows.pop().map(|(_, row)| row), extent))
            }
            Miss::Export { .. } => unreachable!("its rows are kept apart"),
            Miss::Retired { key, .. } => {
                if let Some((_, value)) = rows.pop() {
                    cache.learn_retired(&key, value);
                }
            }
            Miss::Scan { start, end, extent, .. } => {
                let rows = rows.into_iter().map(|(key, row)| (key, Row::loaded(Some(row), extent)));
                cache.learn_scanned(Span::new(&start, end.as_deref()), rows);
            }
        }
    }

    /// Eviction makes a cache forget that a table has no rows at its end. Each row that is appended there, and each scan
    /// for recent ones, would then have to ask the engine.
    fn learn_empty_ends(&mut self, checkpointed: Lsn) {
        for (table, span) in self.disk.empty_ends_at(checkpointed) {
            self.caches[table as usize].get_mut().learn_gaps(&span);
        }
    }

    /// Scans the cache, and has `load` fill in each stretch that it does not know. Stops where `load` cannot.
    fn scan_by_loading(
        &self,
        table: Table,
        mut span: Span,
        direction: Direction,
        extent: Extent,
        visit: Visitor,
        load: impl Fn(&Miss, usize) -> Option<Loaded>,
    ) -> Result<(), Miss> {
        let mut most_rows = FIRST_FETCHED_ROWS;
        while !span.is_empty() {
            let unknown = self.caches[table as usize].borrow().scan(&span, direction, extent, visit);
            match unknown {
                Some(rest) if !rest.is_empty() => span = rest,
                _ => break,
            }
            let miss = self.miss_in(table, &span, direction, extent);
            self.trim(table, most_rows);
            self.teach_cache(load(&miss, most_rows).ok_or(miss)?);
            most_rows = MOST_FETCHED_ROWS.min(4 * most_rows);
        }
        Ok(())
    }

    /// What to load for a scan that has stopped at the near end of `span`.
    fn miss_in(&self, table: Table, span: &Span, direction: Direction, extent: Extent) -> Miss {
        let nearest = match direction {
            Direction::Ascending => Some(&span.start[..]),
            Direction::Descending => span.end.as_deref().and_then(|end| end.strip_suffix(&[0])),
        };
        let nearest = nearest.filter(|_| extent == Extent::Whole);
        let retired =
            nearest.and_then(|key| self.caches[table as usize].borrow().get(key).miss_of_retired(key));
        retired.unwrap_or_else(|| Miss::Scan {
            table,
            start: span.start.to_vec(),
            end: span.end.as_deref().map(<[u8]>::to_vec),
            direction,
            extent,
        })
    }

    fn scan_waiting(&self, table: Table, span: Span, direction: Direction, extent: Extent, visit: Visitor) {
        self.idleness.note_read();
        let load = |miss: &Miss, most_rows| {
            scan_from_memory(&self.disk, miss, most_rows)
                .or_else(|| Some(self.load_here(miss.clone(), most_rows)))
        };
        let scanned = self.scan_by_loading(table, span, direction, extent, visit, load);
        scanned.expect("a load from the disk succeeds, or ends the process");
    }

    fn scan_in_memory(
        &self,
        table: Table,
        span: Span,
        direction: Direction,
        extent: Extent,
        visit: Visitor,
    ) -> Result<(), Miss> {
        let load = |miss: &Miss, most_rows| {
            if may_pass_expired_rows(&self.disk, miss) {
                None
            } else {
                scan_from_memory(&self.disk, miss, most_rows)
            }
        };
        self.scan_by_loading(table, span, direction, extent, visit, load)
    }

    /// The row is absent, or has at least this much of its value.
    fn row(&self, table: Table, key: &[u8], extent: Extent) -> Row {
        self.idleness.note_read();
        self.try_row(table, key, extent).unwrap_or_else(|miss| {
            let row = Row::loaded(self.load_here(miss, 1).rows.pop().map(|(_, row)| row), extent);
            self.remember_row(table, key, row.clone());
            row
        })
    }

    fn try_row(&self, table: Table, key: &[u8], extent: Extent) -> Result<Row, Miss> {
        let row = self.caches[table as usize].borrow().get(key);
        if matches!(row, Row::Absent) || row.bytes_for(extent).is_some() {
            return Ok(row);
        }
        if let Some(miss) = row.miss_of_retired(key) {
            return Err(miss);
        }
        // Most often the key is new, and the engine's filters show that without the disk.
        let Some(row) = self.disk.or_stop("read", self.disk.engine().get_from_memory(table, key, extent))
        else {
            return Err(Miss::Row { table, key: key.to_vec(), extent });
        };
        let row = Row::loaded(row, extent);
        self.remember_row(table, key, row.clone());
        Ok(row)
    }

    fn has_missed_a_bulk_file(&self, Loaded { miss, ingested_to, .. }: &Loaded) -> bool {
        let mut later =
            self.ingested.iter().filter(|it| it.number > *ingested_to && it.table == miss.table());
        later.any(|IngestedSpan { span, .. }| match miss {
            Miss::Row { key, .. } | Miss::Retired { key, .. } => span.contains(key),
            Miss::Scan { start, end, .. } | Miss::Export { start, end } => {
                !span.intersect(&Span::new(start, end.as_deref())).is_empty()
            }
        })
    }

    /// No row of the file is touched here. The caches forget its spans, and so ask the overlay.
    fn ingest(&mut self, ingestion: &Ingestion, source: Option<Source>, wal: &mut Unwritten, at: Lsn) {
        let file = ingestion.file.bytes();
        let length = source.and_then(|source| log_value_ref(file, &source, &self.caches, wal));
        let (key, operand) = (&ingestion.encode_commit(), &file[..length.unwrap_or(file.len())]);
        wal.entries.add(Entry { action: Action::Ingest, table: Table::Current, key, operand });
        let both = Layer::both_of(ingestion, at);
        self.pieces.forget(&both[0].span);
        for layer in &both {
            self.caches[layer.table as usize].get_mut().forget(&layer.span);
            let number = self.disk.engine().overlay.add(layer.clone());
            let (table, span) = (layer.table, layer.span.clone());
            self.ingested.push(IngestedSpan { number, written_at: at, table, span });
        }
        wal.layers.push(both);
    }

    fn remember_row(&self, table: Table, key: &[u8], row: Row) {
        // The cache is taken while a scan of this table is under way.
        if let Ok(mut cache) = self.caches[table as usize].try_borrow_mut() {
            cache.trim(self.disk.checkpointed());
            cache.learn(key, row);
        }
    }
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.row(table, key, Extent::Whole).value().cloned()
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.scan_waiting(table, Span::new(start, end), direction, Extent::Whole, visit);
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Miss> {
        Ok(self.try_row(table, key, Extent::Whole)?.value().cloned())
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.scan_in_memory(table, Span::new(start, end), direction, Extent::Whole, visit)
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.row(table, key, Extent::Head).head()
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        Ok(self.try_row(table, key, Extent::Head)?.head())
    }

    fn scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) {
        self.scan_waiting(table, Span::new(start, end), direction, Extent::Head, visit);
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.scan_in_memory(table, Span::new(start, end), direction, Extent::Head, visit)
    }

    fn export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) {
        if let Err(Miss::Export { start, .. } | Miss::Scan { start, .. }) = self.try_export(start, end, visit)
        {
            self.scan(Table::Current, &start, end, Direction::Ascending, visit);
        }
    }

    fn try_export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) -> Result<(), Miss> {
        let has_enough = Cell::new(false);
        let visit = &mut |key: &[u8], value: &[u8]| {
            has_enough.set(has_enough.get() || visit(key, value).is_break());
            if has_enough.get() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let mut next = Some(Span::new(start, end));
        while let Some(rest) = next.filter(|rest| !rest.is_empty() && !has_enough.get()) {
            let miss = || Miss::Export { start: rest.start.to_vec(), end: end.map(<[u8]>::to_vec) };
            let piece = self.pieces.find(&rest.start, self.disk.checkpointed()).ok_or_else(miss)?;
            let border = piece.span.end.as_deref().filter(|border| rest.reaches(border));
            let mut unread = Span::new(&rest.start, border.or(end));
            let changed = self.caches[Table::Current as usize].borrow().changed_parts(&unread, piece.as_of);
            for part in changed {
                piece.scan(&Span::new(&unread.start, Some(&part.start)), visit);
                let beyond = part.end.clone();
                if !has_enough.get() {
                    self.scan_in_memory(Table::Current, part, Direction::Ascending, Extent::Whole, visit)?;
                }
                let Some(beyond) = beyond.filter(|_| !has_enough.get()) else { return Ok(()) };
                unread.start = beyond;
            }
            piece.scan(&unread, visit);
            next = border.map(|border| Span::new(border, end));
        }
        Ok(())
    }

    fn mark_cold(&mut self, first: &[u8], last: &[u8]) {
        self.cold_spans.push_back((self.written, Span::new(first, Some(&successor(last)))));
    }

    fn is_far_ahead_of_disk(&self) -> bool {
        self.disk.is_far_ahead()
    }

    fn has_deleted_enough(&self) -> bool {
        self.disk.has_deleted_enough()
    }

    fn is_purging(&self) -> bool {
        self.disk.is_purging()
    }

    fn learn(&mut self, mut loads: Vec<Loaded>) {
        loads.retain(|loaded| !self.has_missed_a_bulk_file(loaded));
        loads.retain_mut(|Loaded { miss, rows, as_of, .. }| {
            let Miss::Export { start, end } = miss else { return true };
            self.pieces.add(Piece {
                span: Span::new(start, end.as_deref()),
                rows: mem::take(rows),
                as_of: *as_of,
            });
            false
        });
        self.heed_cache_limit();
        for loaded in &loads {
            self.trim(loaded.miss.table(), loaded.rows.len());
        }
        // A changed row stays in the cache until it is checkpointed, and the cache's word counts before the engine's.
        // But after a checkpoint the row may have been evicted, and what was read before would pass for its value.
        let checkpointed = self.disk.checkpointed();
        for loaded in loads {
            if loaded.as_of == checkpointed {
                self.teach_cache(loaded);
            }
        }
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.heed_cache_limit();
        let changed_at = self.written + 1;
        let checkpointed = self.disk.checkpointed();
        if mem::replace(&mut self.ends_learned_at, checkpointed) != checkpointed {
            self.learn_empty_ends(checkpointed);
            self.ingested.retain(|it| it.written_at > checkpointed);
        }
        if let Some((_, span)) = self.cold_spans.pop_front_if(|(written, _)| *written <= checkpointed) {
            self.caches[Table::Current as usize].get_mut().evict(&span, checkpointed);
        }
        // Intents are gone by the time of their checkpoint.
        let lasting = batch.iter().filter(|change| change.table() != Table::Intents);
        let weight = lasting.map(memory_until_checkpoint).sum();
        let frees = batch.iter().any(|change| {
            matches!(change, Change::Delete { .. } | Change::DeleteRange { .. })
                && frees_room(change.table(), Action::Delete)
        });
        if batch.iter().any(|change| matches!(change, Change::DeleteRange { table: Table::Current, .. })) {
            self.idleness.note_range_deletion();
        }
        let size = self.disk.clone().append(weight, |wal| {
            for change in batch {
                match change {
                    Change::Ingest { ingestion, source } => self.ingest(&ingestion, source, wal, changed_at),
                    _ => apply(change, &self.disk, &mut self.caches, wal, changed_at, checkpointed),
                }
            }
        });
        self.written += size as u64;
        if frees {
            self.freed_at = self.written;
        }
    }

    fn lost_rows(&self) -> Vec<LostRows> {
        self.disk.engine().lost.clone()
    }

    fn is_rolled_back(&self) -> bool {
        self.is_rolled_back
    }

    fn forget_lost_rows(&mut self) {
        let has_any = self.is_rolled_back || !self.disk.engine().lost.is_empty();
        self.disk.append(0, |wal| wal.has_noted_lost_rows = has_any);
    }

    fn room(&self) -> Room {
        self.disk.room(self.written)
    }

    /// Room is reclaimed at syncs, and a node that is full makes few by itself.
    fn tidy(&mut self) -> Tidied {
        self.pieces.drop_older_half();
        let tidied = self.give_up_memory();
        if self.room().space == Space::Enough {
            return tidied;
        }
        if self.freed_at > self.disk.checkpointed() || self.disk.has_wasteful_files() {
            // An empty file of the WAL has no checkpoint.
            self.write(vec![Change::Delete { table: Table::Meta, key: Vec::new() }]);
            self.disk.checkpoint_at_next_sync();
        }
        Tidied::WantsSync
    }
}

impl DiskStore {
    fn give_up_memory(&mut self) -> Tidied {
        let cached_bytes = self.caches.iter_mut().map(|cache| cache.get_mut().bytes()).sum();
        self.idleness.end_round(self.written, cached_bytes);
        if !self.idleness.is_idle() {
            return Tidied::TooBusy;
        }
        for cache in &mut self.caches {
            cache.get_mut().shrink(self.disk.checkpointed());
        }
        if self.idleness.has_just_become_idle() {
            self.disk.engine().empty_block_cache(self.sizes);
        }
        if !self.idleness.take_due_checkpoint(self.disk.has_much_to_free()) && !self.disk.has_dropped_much() {
            return Tidied::Done;
        }
        self.disk.checkpoint_at_next_sync();
        Tidied::WantsSync
    }
}

fn memory_until_checkpoint(change: &Change) -> usize {
    match change {
        // The change index has each key once more, and there a zero byte takes two.
        Change::Ingest { ingestion, .. } => {
            let file = &ingestion.file;
            file.plain_bytes().max(file.bytes().len()) + 2 * (file.index_bytes() + file.keys() * SLOT_BYTES)
        }
        _ => change.weight() + SLOT_BYTES,
    }
}

fn apply(
    change: Change,
    disk: &Disk,
    caches: &mut [RefCell<Cache>],
    wal: &mut Unwritten,
    at: Lsn,
    checkpointed: Lsn,
) {
    let table = change.table();
    let prefix_length = match &change {
        Change::Repeat { value, source, .. } => {
            log_value_ref(value, source, caches, wal).inspect(|_| wal.values.push(value.clone()))
        }
        _ => None,
    };
    let retiring = match &change {
        Change::Retire { from, .. } => newest_version(from, disk, caches),
        _ => Row::Unknown,
    };
    let cache = caches[table as usize].get_mut();
    let mut log = |action, key: &[u8], operand: &[u8]| wal.entries.add(Entry { action, table, key, operand });
    match change {
        Change::Put { key, value, .. } | Change::Repeat { key, value, .. } => {
            cache.put(&key, value, at, |value, former| {
                let action = match former {
                    Row::Absent => Action::Create,
                    Row::Present(former) if former.len() < LARGE_BYTES => Action::Update,
                    _ => Action::Put,
                };
                log(action, &key, &value[..prefix_length.unwrap_or(value.len())]);
            });
        }
        Change::Retire { key, from } => match retiring {
            Row::Unread(digest) => {
                log(Action::Retire, &key, &from);
                cache.retire(&key, Retired { from, digest: *digest, value: None }, at);
            }
            Row::Present(value) => cache.put(&key, value, at, |value, _| log(Action::Put, &key, value)),
            Row::Absent => {}
            Row::Unknown | Row::Retired(_) => unreachable!("a newest version is known, and is never retired"),
        },
        Change::Ingest { .. } => unreachable!("it is not of one table"),
        Change::Delete { key, .. } => {
            cache.delete(&key, at);
            log(Action::Delete, &key, &[]);
        }
        Change::DeleteRange { start, end, .. } => {
            let span = Span::new(&start, end.as_deref());
            if !span.is_empty() {
                cache.delete_span(&span, at);
                disk.note_deleted(table, &span);
                let action = if end.is_some() { Action::DeleteRange } else { Action::DeleteOnward };
                log(action, &start, &end.unwrap_or_default());
            }
        }
    }
    cache.trim(checkpointed);
}

/// Its head has mostly just been read, and is still in memory.
fn newest_version(key: &[u8], disk: &Disk, caches: &[RefCell<Cache>]) -> Row {
    match caches[Table::Current as usize].borrow().get(key) {
        Row::Unknown => {
            Row::loaded(disk.read(|| Ok(disk.engine().get_head(Table::Current, key)?)), Extent::Head)
        }
        row => row,
    }
}

/// Logs a reference to the source if that is in memory and as it is said to be. Gives how much of `value` is left to log.
fn log_value_ref(
    value: &Bytes,
    source: &Source,
    caches: &[RefCell<Cache>],
    wal: &mut Unwritten,
) -> Option<usize> {
    let Row::Present(row) = caches[source.table as usize].borrow().get(&source.key) else { return None };
    if !checkpoint::SOURCES.contains(&source.table) {
        return None;
    }
    let (prefix, value_ref) = ValueRef::split_suffix(value, &row, source.bytes.clone())?;
    wal.entries.add(Entry {
        action: Action::ValueRef,
        table: source.table,
        key: &source.key,
        operand: &value_ref.to_bytes(),
    });
    Some(prefix.len())
}
