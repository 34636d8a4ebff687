//! Counts the rows that the node visits in its store. It does nothing else meanwhile, so each piece of work has to end after
//! so many, however few of them it had a use for.

use std::cell::Cell;
use std::ops::ControlFlow;

use crate::types::room::Room;
use crate::types::store::{Loaded, LostRows, Miss, Visitor};
use crate::types::{Change, Direction, Head, Store, Table, Tidied, Tuning, Value};

/// To begin a scan counts as this many rows.
const ROWS_PER_SEEK: usize = 4;
/// A row of a page mostly takes two or three visits. An old version of a busy key takes twenty, or hundreds at worst.
const VISITS_PER_PAGE_ROW: usize = 16;

/// The visits that one page may take.
pub(crate) struct Allowance<'a> {
    store: &'a dyn Store,
    ends_at: usize,
}

impl<'a> Allowance<'a> {
    pub fn from_now(store: &'a dyn Store, tuning: &Tuning) -> Self {
        Self { store, ends_at: store.visits() + VISITS_PER_PAGE_ROW * tuning.page_rows }
    }

    pub fn is_used_up(&self) -> bool {
        self.store.visits() >= self.ends_at
    }
}

pub(super) struct CountingStore {
    store: Box<dyn Store + Send>,
    visits: Cell<usize>,
}

impl CountingStore {
    pub fn new(store: Box<dyn Store + Send>) -> Self {
        Self { store, visits: Cell::new(0) }
    }

    fn count(&self, rows: usize) -> &dyn Store {
        self.visits.update(|visits| visits + rows);
        &*self.store
    }

    fn counting<'a>(&'a self, visit: Visitor<'a>) -> impl FnMut(&[u8], &[u8]) -> ControlFlow<()> {
        |key, value| {
            self.count(1);
            visit(key, value)
        }
    }
}

#[warn(clippy::missing_trait_methods, reason = "a default would hide the store's own method")]
impl Store for CountingStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.count(1).get(table, key)
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, Miss> {
        self.count(1).try_get(table, key)
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.count(1).head(table, key)
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        self.count(1).try_head(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, way: Direction, visit: Visitor) {
        self.count(ROWS_PER_SEEK).scan(table, start, end, way, &mut self.counting(visit))
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        way: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.count(ROWS_PER_SEEK).try_scan(table, start, end, way, &mut self.counting(visit))
    }

    fn scan_heads(&self, table: Table, start: &[u8], end: Option<&[u8]>, way: Direction, visit: Visitor) {
        self.count(ROWS_PER_SEEK).scan_heads(table, start, end, way, &mut self.counting(visit))
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        way: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.count(ROWS_PER_SEEK).try_scan_heads(table, start, end, way, &mut self.counting(visit))
    }

    fn export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) {
        self.count(ROWS_PER_SEEK).export(start, end, &mut self.counting(visit))
    }

    fn try_export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) -> Result<(), Miss> {
        self.count(ROWS_PER_SEEK).try_export(start, end, &mut self.counting(visit))
    }

    fn visits(&self) -> usize {
        self.visits.get()
    }

    fn mark_cold(&mut self, first: &[u8], last: &[u8]) {
        self.store.mark_cold(first, last);
    }

    fn is_far_ahead_of_disk(&self) -> bool {
        self.store.is_far_ahead_of_disk()
    }

    fn has_deleted_enough(&self) -> bool {
        self.store.has_deleted_enough()
    }

    fn is_purging(&self) -> bool {
        self.store.is_purging()
    }

    fn learn(&mut self, loads: Vec<Loaded>) {
        self.store.learn(loads);
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.store.write(batch);
    }

    fn lost_rows(&self) -> Vec<LostRows> {
        self.store.lost_rows()
    }

    fn forget_lost_rows(&mut self) {
        self.store.forget_lost_rows();
    }

    fn is_rolled_back(&self) -> bool {
        self.store.is_rolled_back()
    }

    fn room(&self) -> Room {
        self.store.room()
    }

    fn tidy(&mut self) -> Tidied {
        self.store.tidy()
    }
}
