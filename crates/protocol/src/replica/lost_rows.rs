//! What the rows that a store has lost come to for its keys.
//!
//! A stretch of a timeline may have had rows of any key, and to give up every key for it would destroy far more than the
//! damage has. So the indexes are made again from the versions, and the change index tells whose history was lost.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use super::mvcc::layout::{Timeline, TimelineRow, key_in, keys_between, parse, timeline_key};
use super::mvcc::versions::scan_current;
use super::replicas::Replicas;
use super::state::Contents;
use crate::io::Io;
use crate::types::store::LostRows;
use crate::types::{Change, Direction, End, Heads, Key, KeyRange, Store, Table, Value};
use crate::wire::Version;

/// Every source's status lists its holes. Beyond this many for one stretch of the history, neighbours share one.
const MAX_HOLES: usize = 4096;

impl LostRows {
    fn includes(&self, row: &[u8]) -> bool {
        *self.start <= *row && self.end.as_deref().is_none_or(|end| row < end)
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.includes(&other.start) || other.includes(&self.start)
    }
}

/// The keys that may have lost a version.
pub(super) fn lost_keys(store: &dyn Store, lost: &[LostRows]) -> Vec<KeyRange> {
    let index_gaps = Vec::from_iter(lost.iter().filter(|it| it.table == Table::ChangeIndex));
    let keys_of = |rows @ LostRows { table, start, end }: &LostRows| match table {
        Table::Current => {
            let end = end.clone().map_or(End::Open, |end| End::Before(end.into()));
            vec![KeyRange { start: start.clone().into(), end }]
        }
        Table::History if !index_gaps.iter().any(|gap| gap.overlaps(rows)) => keys_written_in(store, rows),
        // The sample only serves estimates.
        Table::ChangeIndex | Table::Deletions | Table::Sample => Vec::new(),
        _ => vec![keys_between(start, end.as_deref())],
    };
    lost.iter().flat_map(keys_of).collect()
}

/// An old version is filed under the write that superseded it, and the change index lists that write under the same
/// name. Its entry goes only after nobody can read the old version any more.
fn keys_written_in(store: &dyn Store, LostRows { start, end, .. }: &LostRows) -> Vec<KeyRange> {
    let mut keys = BTreeSet::new();
    store.scan_heads(Table::ChangeIndex, start, end.as_deref(), Direction::Ascending, &mut |entry, _| {
        keys.insert(key_in(entry));
        ControlFlow::Continue(())
    });
    let keys = Vec::from_iter(keys);
    let hull = |keys: &[Key]| KeyRange::single(&keys[0]).hull(&KeyRange::single(&keys[keys.len() - 1]));
    keys.chunks(keys.len().div_ceil(MAX_HOLES).max(1)).map(hull).collect()
}

/// Writes the lost entries of the change index and of the list of deletions again, for the versions that are left.
pub(super) fn rebuild_indexes(io: &mut Io, replicas: &Replicas, lost: &[LostRows]) {
    let gaps =
        Vec::from_iter(lost.iter().filter(|it| matches!(it.table, Table::ChangeIndex | Table::Deletions)));
    if gaps.is_empty() {
        return;
    }
    let entries_for = |key: &Key, version: Version| {
        let replica = replicas.get(key).filter(|it| it.contents == Contents::Whole);
        let is_listed = |table| match table {
            Table::Deletions => replica.is_some() && !version.is_live(),
            _ => replica.is_some_and(|it| version.at > it.watermarks.tombstone_gc_ts),
        };
        let row = timeline_key(key, version.at);
        let missing = gaps.iter().filter(|gap| is_listed(gap.table) && gap.includes(&row));
        Vec::from_iter(missing.map(|gap| Change::Put {
            table: gap.table,
            key: row.clone(),
            value: Value::new(),
        }))
    };
    let mut next = Some(Key::new());
    while let Some(start) = next.take() {
        let (rest, mut batch) = (KeyRange { start, ..KeyRange::ALL }, Vec::new());
        let mut steps = 0..io.tuning.chunk_rows;
        scan_current(&Heads(io.disk.store()), &rest, Direction::Ascending, |key, record| {
            let key = Key::copy_from_slice(key);
            if steps.next().is_none() {
                next = Some(key);
                return ControlFlow::Break(());
            }
            batch.extend(entries_for(&key, parse(record).0));
            ControlFlow::Continue(())
        });
        io.disk.write(batch);
    }
    change_by_rows(io, Table::History, |row| entries_for(&row.key(), parse(row.value).0));
}

/// Goes through a whole timeline, and writes the changes that its rows call for.
pub(super) fn change_by_rows<C: IntoIterator<Item = Change>>(
    io: &mut Io,
    table: Table,
    changes_for: impl Fn(TimelineRow) -> C,
) {
    let mut cursor = Some(Vec::new());
    while let Some(from) = cursor {
        let mut batch = Vec::new();
        cursor = Timeline::whole(table, &KeyRange::ALL).scan(&Heads(io.disk.store()), &from, |row| {
            batch.extend(changes_for(row));
            ControlFlow::Continue(())
        });
        io.disk.write(batch);
    }
}
