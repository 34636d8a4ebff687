//! A store in memory, for the few rows of a gateway and for unit tests.

use std::cell::Cell;
use std::collections::BTreeMap;

use super::keys::{Direction, Value};
use super::store::{Change, Store, Table, Visitor};

#[derive(Default)]
pub struct Memory {
    rows: BTreeMap<(Table, Vec<u8>), Value>,
    /// Counts gets and scans.
    pub reads: Cell<usize>,
}

impl Store for Memory {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.reads.update(|reads| reads + 1);
        self.rows.get(&(table, key.to_vec())).cloned()
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.reads.update(|reads| reads + 1);
        let onward = self.rows.range((table, start.to_vec())..);
        let mut rows =
            onward.take_while(|((of, key), _)| *of == table && end.is_none_or(|end| key[..] < *end));
        let visit = |((_, key), value): (&(Table, Vec<u8>), &Value)| visit(key, value);
        let _ = match direction {
            Direction::Ascending => rows.try_for_each(visit),
            Direction::Descending => Vec::from_iter(rows).into_iter().rev().try_for_each(visit),
        };
    }

    fn write(&mut self, batch: Vec<Change>) {
        for change in batch {
            match change {
                Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
                    drop(self.rows.insert((table, key), value))
                }
                Change::Retire { key, from } => {
                    let value = self.rows.get(&(Table::Current, from)).cloned();
                    self.rows.extend(value.map(|value| ((Table::History, key), value)));
                }
                Change::Ingest { ingestion, .. } => self.write(Change::puts_of(&ingestion)),
                Change::Delete { table, key } => drop(self.rows.remove(&(table, key))),
                Change::DeleteRange { table, start, end } => self.rows.retain(|(of, key), _| {
                    *of != table || *key < start || end.as_ref().is_some_and(|end| key >= end)
                }),
            }
        }
    }
}
