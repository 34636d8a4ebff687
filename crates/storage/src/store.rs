//! The store as the protocol sees it. A write goes to the caches and to a draft of the log, and waits
//! for nothing. A read goes to the engine only for what the caches do not know.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Source, Store, Table, Tidied, Visitor};

use crate::cache::{Cache, Row, SLOT_BYTES, Span, successor};
use crate::disk::{Disk, Syncer};
use crate::engine::fold_rank;
use crate::folder::{Folder, OpenError};
use crate::log::{Action, Draft, Entry, Position};
use crate::lull::Lull;
use crate::options::Sizes;
use crate::quotes::Quote;

/// A scan fetches this many rows at first, and then four times as many each time, within these bounds.
const FETCHED_ROWS: (usize, usize) = (16, 256);
const FETCHED_BYTES: usize = 256 << 10;

pub struct DiskStore {
    disk: Arc<Disk>,
    caches: Vec<RefCell<Cache>>,
    /// Where the next batch will lie in the log.
    written: Position,
    lull: Lull,
}

impl DiskStore {
    /// A damaged store is set aside, and an empty one takes its place.
    pub fn open(folder: Folder) -> Result<Self, OpenError> {
        Self::open_with(folder, Sizes::default())
    }

    pub fn open_with(folder: Folder, sizes: Sizes) -> Result<Self, OpenError> {
        let disk = Arc::new(Disk::open(folder, sizes)?);
        let caches = Table::VARIANTS.iter().map(|&table| Cache::new(sizes.cache_of(table)).into()).collect();
        let store = Self { written: disk.folded(), lull: Lull::new(disk.folded()), disk, caches };
        // A table that starts out empty is known whole, until it outgrows its cache.
        if store.written == 0 {
            store.caches.iter().for_each(|cache| cache.borrow_mut().learn_gaps(&Span::new(&[], None)));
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

    /// Teaches the cache the near end of `span`.
    fn fetch(&self, table: Table, span: &Span, direction: Direction, most_rows: usize) {
        let cache = &mut *self.caches[table as usize].borrow_mut();
        (0..most_rows / 4).for_each(|_| cache.trim(self.disk.folded()));
        let (mut covered, mut rows, mut bytes) = (span.clone(), 0, 0);
        let scanned = self.disk.engine().scan(table, span, direction, &mut |key, value| {
            cache.learn(key, Some(Bytes::copy_from_slice(value)));
            (rows, bytes) = (rows + 1, bytes + value.len());
            match direction {
                _ if rows < most_rows && bytes < FETCHED_BYTES => return ControlFlow::Continue(()),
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
        self.lull.note_read();
        let cache = &self.caches[table as usize];
        match cache.borrow().get(key) {
            Row::Present(value) => return Some(value),
            Row::Absent => return None,
            Row::Unknown => {}
        }
        let value = self.disk.or_stop("read", self.disk.engine().get(table, key));
        // It is taken while a scan of this table is under way.
        if let Ok(mut cache) = cache.try_borrow_mut() {
            cache.trim(self.disk.folded());
            cache.learn(key, value.clone());
        }
        value
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.lull.note_read();
        let (mut span, mut rows) = (Span::new(start, end), FETCHED_ROWS.0);
        while !span.is_empty() {
            let rest = self.caches[table as usize].borrow().scan(&span, direction, visit);
            let Some(rest) = rest.filter(|rest| !rest.is_empty()) else { return };
            self.fetch(table, &rest, direction, rows);
            (span, rows) = (rest, FETCHED_ROWS.1.min(4 * rows));
        }
    }

    fn write(&mut self, batch: Vec<Change>) {
        let (at, folded) = (self.written + 1, self.disk.folded());
        let (caches, weight) =
            (&mut self.caches, batch.iter().map(|change| change.weight() + SLOT_BYTES).sum());
        let fill =
            |draft: &mut Draft| batch.into_iter().for_each(|change| apply(change, caches, draft, at, folded));
        self.written += self.disk.append(weight, fill) as u64;
    }

    fn tidy(&mut self) -> Tidied {
        let cached_bytes = self.caches.iter_mut().map(|cache| cache.get_mut().bytes()).sum();
        if !self.lull.end_round(self.written, cached_bytes) {
            return Tidied::TooBusy;
        }
        self.caches.iter_mut().for_each(|cache| cache.get_mut().shrink(self.disk.folded()));
        if self.lull.has_just_begun() {
            self.disk.engine().forget_blocks();
        }
        if !self.lull.calls_for_a_fold() {
            return Tidied::Done;
        }
        self.disk.fold_at_next_sync();
        Tidied::WantsSync
    }
}

fn apply(change: Change, caches: &mut [RefCell<Cache>], draft: &mut Draft, at: Position, folded: Position) {
    let (Change::Put { table, .. }
    | Change::Repeat { table, .. }
    | Change::Delete { table, .. }
    | Change::DeleteRange { table, .. }) = change;
    let unquoted = match &change {
        Change::Repeat { value, source, .. } => quote(table, value, source, caches, draft),
        _ => None,
    };
    let cache = caches[table as usize].get_mut();
    let mut log = |action, key: &[u8], operand: &[u8]| draft.add(Entry { action, table, key, operand });
    match change {
        Change::Put { key, value, .. } | Change::Repeat { key, value, .. } => {
            cache.put(&key, value, at, |value, was_absent| {
                let action = if was_absent { Action::Create } else { Action::Put };
                log(action, &key, &value[..unquoted.unwrap_or(value.len())]);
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
    cache.trim(folded);
}

/// Logs a quote if the source is in memory and as it is said to be. Gives how much of `value` is left to log.
fn quote(
    table: Table,
    value: &Bytes,
    source: &Source,
    caches: &[RefCell<Cache>],
    draft: &mut Draft,
) -> Option<usize> {
    let Row::Present(row) = caches[source.table as usize].borrow().get(&source.key) else { return None };
    let (head, quote) = Quote::ending(value, &row, source.bytes.clone())
        .filter(|_| fold_rank(table) < fold_rank(source.table))?;
    draft.add(Entry {
        action: Action::Quote,
        table: source.table,
        key: &source.key,
        operand: &quote.to_bytes(),
    });
    draft.values.push(value.clone());
    Some(head.len())
}
