//! The tombstone runs that a node knows, in memory and on its disk.
//!
//! The disk has all the runs as they were when they were last saved, since each saving is one batch.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Deref};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::{Change, Direction, Key, KeyRange, RangeMap, Ranged, Store, Table, decode};

const PREFIX: &[u8] = b"tombstones/";
const PREFIX_END: &[u8] = b"tombstones0";

#[derive(Debug)]
pub(super) struct RunTable<Run> {
    runs: RangeMap<Run>,
    /// The first keys of the runs that have come, gone or changed since the last saving.
    unsaved: BTreeSet<Key>,
}

impl<Run: Ranged + Serialize + DeserializeOwned> RunTable<Run> {
    pub fn load(store: &dyn Store) -> Self {
        let mut runs = RangeMap::default();
        store.scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, record| {
            runs.insert(decode(record));
            ControlFlow::Continue(())
        });
        Self { runs, unsaved: BTreeSet::new() }
    }

    pub fn insert(&mut self, run: Run) {
        self.unsaved.insert(run.range().start.clone());
        self.runs.insert(run);
    }

    pub fn carve(&mut self, range: &KeyRange) -> Vec<Run> {
        for run in self.runs.overlapping(range) {
            self.unsaved.insert(run.range().start.clone());
            self.unsaved.extend(run.range().without(range).map(|rest| rest.start));
        }
        self.runs.carve(range)
    }

    /// The batch that brings the disk up to date.
    pub fn take_unsaved(&mut self) -> Vec<Change> {
        let change = |start: Key| {
            let key = [PREFIX, &start].concat();
            match self.runs.get(&start).filter(|run| run.range().start == start) {
                Some(run) => Change::put(Table::Meta, key, run),
                None => Change::Delete { table: Table::Meta, key },
            }
        };
        std::mem::take(&mut self.unsaved).into_iter().map(change).collect()
    }
}

impl<Run> Deref for RunTable<Run> {
    type Target = RangeMap<Run>;

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}
