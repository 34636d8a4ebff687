//! Counts the bytes of keys' values that a node asks its store for. A real store may have to read those from the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use torc_protocol::keys::{Direction, Value};
use torc_protocol::room::Room;
use torc_protocol::store::{Change, HEAD_BYTES, Head, Loaded, LostRows, Miss, Store, Table, Visitor};

pub(super) struct Metered<S> {
    pub store: S,
    pub bytes_read: Arc<AtomicUsize>,
}

impl<S> Metered<S> {
    fn count(&self, table: Table, value: &[u8]) {
        if matches!(table, Table::Current | Table::History) {
            self.bytes_read.fetch_add(value.len().saturating_sub(HEAD_BYTES), Relaxed);
        }
    }
}

impl<S: Store> Store for Metered<S> {
    fn is_far_ahead_of_disk(&self) -> bool {
        self.store.is_far_ahead_of_disk()
    }

    fn has_deleted_enough(&self) -> bool {
        self.store.has_deleted_enough()
    }

    fn is_purging(&self) -> bool {
        self.store.is_purging()
    }

    fn room(&self) -> Room {
        self.store.room()
    }

    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.store.get(table, key).inspect(|value| self.count(table, value))
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, Miss> {
        Ok(self.store.try_get(table, key)?.inspect(|value| self.count(table, value)))
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.store.scan(table, start, end, direction, &mut |key, value| {
            self.count(table, value);
            visit(key, value)
        });
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.store.try_scan(table, start, end, direction, &mut |key, value| {
            self.count(table, value);
            visit(key, value)
        })
    }

    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.store.head(table, key)
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        self.store.try_head(table, key)
    }

    fn scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) {
        self.store.scan_heads(table, start, end, direction, visit);
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.store.try_scan_heads(table, start, end, direction, visit)
    }

    fn learn(&mut self, loads: Vec<Loaded>) {
        self.store.learn(loads);
    }

    fn lost_rows(&self) -> Vec<LostRows> {
        self.store.lost_rows()
    }

    fn forget_lost_rows(&mut self) {
        self.store.forget_lost_rows();
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.store.write(batch);
    }
}
