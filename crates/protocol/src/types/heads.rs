//! A store as it looks to a reader who needs versions and no values.

use super::keys::{Direction, Value};
use super::store::{Change, Head, Miss, Store, Table, Visitor};

/// Cuts each value short, to its [`Head`]. A stored version begins with its metadata, which a head has room for.
pub(crate) struct Heads<'a>(pub &'a dyn Store);

impl Store for Heads<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.0.head(table, key).map(|head| head.bytes)
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.0.scan_heads(table, start, end, direction, visit);
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, Miss> {
        Ok(self.0.try_head(table, key)?.map(|head| head.bytes))
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.0.try_scan_heads(table, start, end, direction, visit)
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.0.head(table, key)
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        self.0.try_head(table, key)
    }

    fn visits(&self) -> usize {
        self.0.visits()
    }

    fn write(&mut self, _: Vec<Change>) {
        unreachable!("heads are only ever lent for reading");
    }
}
