//! The runs of keys of one kind that a node knows, in memory and on its disk.
//!
//! The disk has all the runs as they were when they were last saved, since each saving is one batch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Deref};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::keys::prefix_range;
use crate::types::{Change, Direction, Key, KeyRange, RangeMap, Ranged, Store, Table, decode};

pub(super) trait SavedRun: Ranged + PartialEq + Serialize + DeserializeOwned {
    /// Of its rows in `Meta`.
    const PREFIX: &'static [u8];
}

#[derive(Debug)]
pub(super) struct RunTable<Run> {
    runs: RangeMap<Run>,
    /// What the disk has, by first key.
    saved: BTreeMap<Key, Run>,
    /// The first keys at which the two differ. Most runs that are taken out are put back as they were.
    unsaved: BTreeSet<Key>,
}

impl<Run: SavedRun> RunTable<Run> {
    pub fn load(store: &dyn Store) -> Self {
        let mut runs = RangeMap::<Run>::default();
        let end = prefix_range(Run::PREFIX).end;
        store.scan(
            Table::Meta,
            Run::PREFIX,
            end.key().map(|end| &end[..]),
            Direction::Ascending,
            &mut |_, record| {
                runs.insert(decode(record));
                ControlFlow::Continue(())
            },
        );
        let saved = runs.iter().map(|run| (run.range().start.clone(), run.clone())).collect();
        Self { runs, saved, unsaved: BTreeSet::new() }
    }

    pub fn insert(&mut self, run: Run) {
        let start = run.range().start.clone();
        self.runs.insert(run);
        self.compare_at(start);
    }

    pub fn carve(&mut self, range: &KeyRange) -> Vec<Run> {
        let mut starts = Vec::new();
        for run in self.runs.overlapping(range) {
            starts.push(run.range().start.clone());
            starts.extend(run.range().without(range).map(|rest| rest.start));
        }
        let carved = self.runs.carve(range);
        starts.into_iter().for_each(|start| self.compare_at(start));
        carved
    }

    /// The batch that brings the disk up to date.
    pub fn take_unsaved(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.unsaved).into_iter().map(|start| self.save_at(start)).collect()
    }

    fn save_at(&mut self, start: Key) -> Change {
        let key = [Run::PREFIX, &start].concat();
        let Some(run) = self.beginning_at(&start).cloned() else {
            self.saved.remove(&start);
            return Change::Delete { table: Table::Meta, key };
        };
        let change = Change::put(Table::Meta, key, &run);
        self.saved.insert(start, run);
        change
    }

    fn compare_at(&mut self, start: Key) {
        if self.beginning_at(&start) == self.saved.get(&start) {
            self.unsaved.remove(&start);
        } else {
            self.unsaved.insert(start);
        }
    }

    fn beginning_at(&self, start: &Key) -> Option<&Run> {
        self.runs.get(start).filter(|run| run.range().start == start)
    }
}

impl<Run> Deref for RunTable<Run> {
    type Target = RangeMap<Run>;

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}
