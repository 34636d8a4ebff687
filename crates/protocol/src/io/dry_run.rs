//! A dry run of some reads, which finds the rows that they would have to wait for.

use std::cell::RefCell;

use crate::types::store::{Miss, Visitor};
use crate::types::{Change, Direction, Head, Store, Table, Value};

/// A reader that is told of no rows goes on to further scans, which the real read would seldom reach.
const MAX_MISSED_SCANS: usize = 8;

/// Treats whatever is not in memory as absent, and notes it. Its answers are therefore wrong, and must be thrown away.
pub(super) struct DryRun<'a> {
    store: &'a dyn Store,
    rows: RefCell<Vec<Miss>>,
    scans: RefCell<Vec<Miss>>,
}

impl<'a> DryRun<'a> {
    pub fn misses_of(store: &'a dyn Store, most_rows: usize, reads: impl FnOnce(&dyn Store)) -> Vec<Miss> {
        let dry_run = Self { store, rows: RefCell::default(), scans: RefCell::default() };
        reads(&dry_run);
        let mut misses = dry_run.rows.into_inner();
        misses.truncate(most_rows);
        misses.extend(dry_run.scans.into_inner().into_iter().take(MAX_MISSED_SCANS));
        misses
    }
}

impl Store for DryRun<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.store.try_get(table, key).unwrap_or_else(|miss| {
            self.rows.borrow_mut().push(miss);
            None
        })
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        _ = self.try_scan(table, start, end, direction, visit);
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        let scanned = self.store.try_scan(table, start, end, direction, visit);
        scanned.inspect_err(|miss| self.scans.borrow_mut().push(miss.clone()))
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.store.try_head(table, key).unwrap_or_else(|miss| {
            self.rows.borrow_mut().push(miss);
            None
        })
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        Ok(self.head(table, key))
    }

    fn scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) {
        _ = self.try_scan_heads(table, start, end, direction, visit);
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        let scanned = self.store.try_scan_heads(table, start, end, direction, visit);
        scanned.inspect_err(|miss| self.scans.borrow_mut().push(miss.clone()))
    }

    fn export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) {
        if let Err(miss) = self.store.try_export(start, end, visit) {
            // Nothing can go on without it, however many scans the visitor has missed.
            self.scans.borrow_mut().insert(0, miss);
        }
    }

    fn visits(&self) -> usize {
        self.store.visits()
    }

    fn write(&mut self, _: Vec<Change>) {
        unreachable!("a dry run is only ever lent for reading");
    }
}
