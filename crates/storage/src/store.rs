//! The store as the protocol sees it. A write goes to the caches and to the WAL's buffer, and waits
//! for the disk only if that has fallen far behind. A read goes to the engine, which is RocksDB, only for what the
//! caches do not know.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Source, Store, Table, Tidied, Visitor};
use torc_wal::{Action, Entry, Lsn};

use crate::cache::{Cache, Row, SLOT_BYTES};
use crate::checkpoint;
use crate::disk::{Disk, Syncer, Unwritten};
use crate::folder::{Folder, OpenError};
use crate::idle::IdleDetector;
use crate::options::Sizes;
use crate::span::{Span, successor};
use crate::value_ref::ValueRef;

/// A scan fetches this many rows at first, and then four times as many each time.
const FIRST_FETCHED_ROWS: usize = 16;
const MOST_FETCHED_ROWS: usize = 256;
const FETCHED_BYTES: usize = 256 << 10;

pub struct DiskStore {
    disk: Arc<Disk>,
    caches: Vec<RefCell<Cache>>,
    /// Where the next batch will lie in the WAL.
    written: Lsn,
    idleness: IdleDetector,
}

impl DiskStore {
    /// A damaged store is set aside, and an empty one takes its place.
    pub fn open(folder: Folder) -> Result<Self, OpenError> {
        Self::open_with(folder, Sizes::default())
    }

    pub fn open_with(folder: Folder, sizes: Sizes) -> Result<Self, OpenError> {
        let disk = Arc::new(Disk::open(folder, sizes)?);
        let caches = Table::VARIANTS.iter().map(|&table| Cache::new(sizes.cache_of(table)).into()).collect();
        let written = disk.checkpointed();
        let store = Self { disk, caches, written, idleness: IdleDetector::new(written) };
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

    /// Teaches the cache the near end of `span`.
    fn fetch(&self, table: Table, span: &Span, direction: Direction, most_rows: usize) {
        let cache = &mut *self.caches[table as usize].borrow_mut();
        for _ in 0..most_rows / 4 {
            cache.trim(self.disk.checkpointed());
        }
        let mut covered = span.clone();
        let mut rows = 0;
        let mut bytes = 0;
        let scanned = self.disk.engine().scan(table, span, direction, &mut |key, value| {
            cache.learn(key, Some(Bytes::copy_from_slice(value)));
            rows += 1;
            bytes += value.len();
            if rows < most_rows && bytes < FETCHED_BYTES {
                return ControlFlow::Continue(());
            }
            match direction {
                Direction::Ascending => covered.end = Some(successor(key)),
                Direction::Descending => covered.start = key.into(),
            }
            ControlFlow::Break(())
        });
        self.disk.or_stop("read", scanned);
        cache.learn_gaps(&covered);
    }
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.idleness.note_read();
        let cache = &self.caches[table as usize];
        match cache.borrow().get(key) {
            Row::Present(value) => return Some(value),
            Row::Absent => return None,
            Row::Unknown => {}
        }
        let value = self.disk.or_stop("read", self.disk.engine().get(table, key));
        // It is taken while a scan of this table is under way.
        if let Ok(mut cache) = cache.try_borrow_mut() {
            cache.trim(self.disk.checkpointed());
            cache.learn(key, value.clone());
        }
        value
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.idleness.note_read();
        let mut span = Span::new(start, end);
        let mut most_rows = FIRST_FETCHED_ROWS;
        while !span.is_empty() {
            let unknown = self.caches[table as usize].borrow().scan(&span, direction, visit);
            match unknown {
                Some(rest) if !rest.is_empty() => span = rest,
                _ => return,
            }
            self.fetch(table, &span, direction, most_rows);
            most_rows = MOST_FETCHED_ROWS.min(4 * most_rows);
        }
    }

    fn write(&mut self, batch: Vec<Change>) {
        let changed_at = self.written + 1;
        let checkpointed = self.disk.checkpointed();
        let weight = batch.iter().map(|change| change.weight() + SLOT_BYTES).sum();
        let frame_size = self.disk.append(weight, |wal| {
            for change in batch {
                apply(change, &mut self.caches, wal, changed_at, checkpointed);
            }
        });
        self.written += frame_size as u64;
    }

    fn tidy(&mut self) -> Tidied {
        let cached_bytes = self.caches.iter_mut().map(|cache| cache.get_mut().bytes()).sum();
        self.idleness.end_round(self.written, cached_bytes);
        if !self.idleness.is_idle() {
            return Tidied::TooBusy;
        }
        for cache in &mut self.caches {
            cache.get_mut().shrink(self.disk.checkpointed());
        }
        if self.idleness.has_just_become_idle() {
            self.disk.engine().empty_block_cache();
        }
        if !self.idleness.take_due_checkpoint() {
            return Tidied::Done;
        }
        self.disk.checkpoint_at_next_sync();
        Tidied::WantsSync
    }
}

fn apply(change: Change, caches: &mut [RefCell<Cache>], wal: &mut Unwritten, at: Lsn, checkpointed: Lsn) {
    let (Change::Put { table, .. }
    | Change::Repeat { table, .. }
    | Change::Delete { table, .. }
    | Change::DeleteRange { table, .. }) = change;
    let prefix_length = match &change {
        Change::Repeat { value, source, .. } => log_value_ref(table, value, source, caches, wal),
        _ => None,
    };
    let cache = caches[table as usize].get_mut();
    let mut log = |action, key: &[u8], operand: &[u8]| wal.frames.add(Entry { action, table, key, operand });
    match change {
        Change::Put { key, value, .. } | Change::Repeat { key, value, .. } => {
            cache.put(&key, value, at, |value, was_absent| {
                let action = if was_absent { Action::Create } else { Action::Put };
                log(action, &key, &value[..prefix_length.unwrap_or(value.len())]);
            });
        }
        Change::Delete { key, .. } => {
            cache.delete(&key, at);
            log(Action::Delete, &key, &[]);
        }
        Change::DeleteRange { start, end, .. } => {
            let span = Span::new(&start, end.as_deref());
            if !span.is_empty() {
                cache.delete_span(&span, at);
                let action = if end.is_some() { Action::DeleteRange } else { Action::DeleteOnward };
                log(action, &start, &end.unwrap_or_default());
            }
        }
    }
    cache.trim(checkpointed);
}

/// Logs a reference to the source if that is in memory and as it is said to be. Gives how much of `value` is left to log.
fn log_value_ref(
    table: Table,
    value: &Bytes,
    source: &Source,
    caches: &[RefCell<Cache>],
    wal: &mut Unwritten,
) -> Option<usize> {
    let Row::Present(row) = caches[source.table as usize].borrow().get(&source.key) else { return None };
    if !checkpoint::may_refer(table, source.table) {
        return None;
    }
    let (prefix, value_ref) = ValueRef::split_suffix(value, &row, source.bytes.clone())?;
    wal.frames.add(Entry {
        action: Action::ValueRef,
        table: source.table,
        key: &source.key,
        operand: &value_ref.to_bytes(),
    });
    wal.values.push(value.clone());
    Some(prefix.len())
}
