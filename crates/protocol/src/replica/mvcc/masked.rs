//! A store in which each version that a range tombstone hides looks like an ordinary tombstone.
//!
//! It is right only for a reader at one timestamp. Later versions are shown as they are, since they lead to the earlier ones.

use super::layout::{key_in, parse};
use super::range_tombstones::RangeTombstones;
use crate::types::store::{Miss, Visitor};
use crate::types::{Change, Direction, End, Head, Key, KeyRange, Store, Table, Timestamp, Value};

pub(crate) struct Masked<'a> {
    store: &'a dyn Store,
    tombstones: &'a RangeTombstones,
    at: Timestamp,
}

impl RangeTombstones {
    /// The store as a reader at `at` must see it.
    pub fn mask<'a>(&'a self, store: &'a dyn Store, at: Timestamp) -> Masked<'a> {
        Masked { store, tombstones: self, at }
    }
}

impl Masked<'_> {
    /// A key that is not stored gets a tombstone too, since another replica may have an earlier version of it.
    fn substitute(&self, table: Table, key: &[u8], record: Option<&[u8]>) -> Option<Value> {
        if self.tombstones.is_empty() {
            return None;
        }
        let written = || record.map(|record| parse(record).0.at);
        let tombstone = match table {
            Table::Current => self.tombstones.hiding(key, written().unwrap_or_default(), self.at),
            Table::History => self.tombstones.hiding(&key_in(key), written()?, self.at),
            _ => None,
        };
        tombstone.map(|version| version.record(&[]))
    }

    fn shown(&self, table: Table, key: &[u8], record: Option<Value>) -> Option<Value> {
        self.substitute(table, key, record.as_deref()).or(record)
    }

    fn shown_head(&self, table: Table, key: &[u8], head: Option<Head>) -> Option<Head> {
        self.substitute(table, key, head.as_ref().map(|head| &head.bytes[..])).map(Head::whole).or(head)
    }

    /// Nobody scans the history for its versions.
    fn scan_by<T>(
        &self,
        (table, start, end): (Table, &[u8], Option<&[u8]>),
        visit: Visitor,
        scan: impl FnOnce(Visitor) -> T,
    ) -> T {
        let range = || KeyRange {
            start: Key::copy_from_slice(start),
            end: end.map_or(End::Open, |end| End::Before(Key::copy_from_slice(end))),
        };
        if table != Table::Current || self.tombstones.is_empty() || !self.tombstones.overlap(&range()) {
            return scan(visit);
        }
        scan(&mut |key, record| {
            visit(key, self.substitute(table, key, Some(record)).as_deref().unwrap_or(record))
        })
    }
}

impl Store for Masked<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.shown(table, key, self.store.get(table, key))
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, Miss> {
        Ok(self.shown(table, key, self.store.try_get(table, key)?))
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.shown_head(table, key, self.store.head(table, key))
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        Ok(self.shown_head(table, key, self.store.try_head(table, key)?))
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, way: Direction, visit: Visitor) {
        self.scan_by((table, start, end), visit, |visit| self.store.scan(table, start, end, way, visit));
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        way: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.scan_by((table, start, end), visit, |visit| self.store.try_scan(table, start, end, way, visit))
    }

    fn scan_heads(&self, table: Table, start: &[u8], end: Option<&[u8]>, way: Direction, visit: Visitor) {
        self.scan_by((table, start, end), visit, |visit| {
            self.store.scan_heads(table, start, end, way, visit)
        });
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        way: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.scan_by((table, start, end), visit, |visit| {
            self.store.try_scan_heads(table, start, end, way, visit)
        })
    }

    fn export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) {
        self.scan_by((Table::Current, start, end), visit, |visit| self.store.export(start, end, visit));
    }

    fn try_export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) -> Result<(), Miss> {
        self.scan_by((Table::Current, start, end), visit, |visit| self.store.try_export(start, end, visit))
    }

    fn visits(&self) -> usize {
        self.store.visits()
    }

    fn write(&mut self, _: Vec<Change>) {
        unreachable!("a masked store is only ever lent for reading");
    }
}
