//! The real store, with a tally of the rows that pass.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Head, Loaded, Miss, Store, Table, Visitor};
use torc_storage::DiskStore;

use crate::tally::{Tally, Work};

/// One node's, which its store adds to as well.
#[derive(Clone, Default)]
pub struct SharedTally(Arc<Mutex<Tally>>);

impl SharedTally {
    pub fn get(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().expect("a panic ends the scene")
    }
}

pub struct Counted(pub DiskStore, pub SharedTally);

macro_rules! counted {
    (gets: $($get:ident -> $row:ty),*; scans: $($scan:ident -> $end:ty),*) => {
        $(fn $get(&self, table: Table, key: &[u8]) -> $row {
            self.1.get().add(Work::Lookup(table), 1);
            self.0.$get(table, key)
        })*
        $(fn $scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, way: Direction, visit: Visitor) -> $end {
            self.1.get().add(Work::Lookup(table), 1);
            self.0.$scan(table, start, end, way, &mut |key, value| {
                self.1.get().add(Work::Scanned(table), 1);
                visit(key, value)
            })
        })*
    };
}

impl Store for Counted {
    counted! {
        gets: get -> Option<Bytes>, try_get -> Result<Option<Bytes>, Miss>,
            head -> Option<Head>, try_head -> Result<Option<Head>, Miss>;
        scans: scan -> (), try_scan -> Result<(), Miss>, scan_heads -> (), try_scan_heads -> Result<(), Miss>
    }

    fn learn(&mut self, loads: Vec<Loaded>) {
        self.0.learn(loads);
    }

    fn write(&mut self, batch: Vec<Change>) {
        let mut tally = self.1.get();
        for change in &batch {
            tally.add(Work::Written(change.table()), 1);
            tally.add(Work::Logged, change.weight());
        }
        self.0.write(batch);
    }
}
