//! What the rows that a store has lost come to for its keys.
//!
//! A stretch of a timeline may have had rows of any key, and to give up every key for it would destroy far more than the
//! damage has. So the indexes are made again from the versions, and the change index tells whose history was lost.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use super::mvcc::layout::{Timeline, TimelineRow, key_in, parse, timeline_key, timestamp_in};
use super::mvcc::versions::scan_current;
use super::replicas::Replicas;
use super::state::{Contents, Hole};
use crate::io::Io;
use crate::types::store::LostRows;
use crate::types::{Change, Direction, End, Heads, Key, KeyRange, Store, Table, Timestamp, Value};
use crate::wire::Version;

/// Every source's status lists its holes. Beyond this many for one stretch of the history, neighbours share one.
const MAX_HOLES: usize = 4096;

impl LostRows {
    fn includes(&self, row: &[u8]) -> bool {
        *self.start <= *row && self.end.as_deref().is_none_or(|end| row < end)
    }
}

/// The change index must have been made again.
pub(super) fn holes_of(store: &dyn Store, lost: &[LostRows]) -> Vec<Hole> {
    let holes_of = |rows @ LostRows { table, start, end }: &LostRows| match table {
        Table::Current => {
            let end = end.clone().map_or(End::Open, |end| End::Before(end.into()));
            vec![Hole { keys: KeyRange { start: start.clone().into(), end }, until: Timestamp::MAX }]
        }
        Table::History => holes_in_history(store, rows),
        // The sample only serves estimates.
        Table::ChangeIndex | Table::Deletions | Table::Sample => Vec::new(),
        _ => unreachable!("a store that has lost promises is set aside"),
    };
    lost.iter().flat_map(holes_of).collect()
}

/// An old version is filed under the write that superseded it, and the change index lists that write under the same
/// name. It lacks that entry only if the write's own version is collected or lost, and then a later hole covers the key.
fn holes_in_history(store: &dyn Store, LostRows { start, end, .. }: &LostRows) -> Vec<Hole> {
    let mut last_writes = BTreeMap::new();
    store.scan_heads(Table::ChangeIndex, start, end.as_deref(), Direction::Ascending, &mut |entry, _| {
        last_writes.insert(key_in(entry), timestamp_in(entry));
        ControlFlow::Continue(())
    });
    let writes = Vec::from_iter(last_writes);
    let hull = |writes: &[(Key, Timestamp)]| Hole {
        keys: KeyRange::single(&writes[0].0).hull(&KeyRange::single(&writes[writes.len() - 1].0)),
        until: writes.iter().map(|(_, at)| *at).max().unwrap_or_default(),
    };
    writes.chunks(writes.len().div_ceil(MAX_HOLES).max(1)).map(hull).collect()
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
    // A row is empty if the WAL had it as a copy of a newest version that is lost.
    change_by_rows(io, Table::History, |_, row| {
        if row.value.is_empty() { Vec::new() } else { entries_for(&row.key(), parse(row.value).0) }
    });
}

/// Goes through a whole timeline, and writes the changes that its rows call for.
pub(super) fn change_by_rows<C: IntoIterator<Item = Change>>(
    io: &mut Io,
    table: Table,
    changes_for: impl Fn(&dyn Store, TimelineRow) -> C,
) {
    let mut cursor = Some(Vec::new());
    while let Some(from) = cursor {
        let mut batch = Vec::new();
        let store = &Heads(io.disk.store());
        cursor = Timeline::whole(table, &KeyRange::ALL).scan(store, &from, |row| {
            batch.extend(changes_for(store, row));
            ControlFlow::Continue(())
        });
        io.disk.write(batch);
    }
}
