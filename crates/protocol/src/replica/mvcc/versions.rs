//! Committed versions on disk.
//!
//! Every version here was committed, but a replica may lack some: only a majority knows the truth.
//! Applying versions is idempotent and works in any order.

use std::ops::ControlFlow;

use xxhash_rust::xxh3::xxh3_64;

use super::history;
use super::layout::{parse, timeline_key};
use crate::io::Io;
use crate::replica::state::Replica;
use crate::types::{Change, Direction, Key, KeyRange, Source, Store, Table, Timestamp, Value, decode};
use crate::wire::{Row, Version, size_of_row};

pub(crate) fn row_of(key: Key, record: &[u8]) -> Row {
    let (version, value) = parse(record);
    Row { key, version, value: Value::copy_from_slice(value) }
}

pub(crate) fn newest(io: &Io, key: &[u8]) -> Option<Version> {
    io.disk.store().get(Table::Current, key).map(|record| parse(&record).0)
}

/// Visits the newest version of each key in `range`.
pub(crate) fn scan_current(
    store: &dyn Store,
    range: &KeyRange,
    direction: Direction,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) {
    match range.only_key() {
        Some(key) => {
            store.get(Table::Current, key).map(|record| visit(key, &record));
        }
        None => store.scan(
            Table::Current,
            &range.start,
            range.end.key().map(|end| &end[..]),
            direction,
            &mut visit,
        ),
    }
}

/// The version of `key` that was written at exactly `at`, unless it has been collected.
pub(crate) fn exact(store: &dyn Store, key: Key, at: Timestamp) -> Option<Row> {
    let current = store.get(Table::Current, &key)?;
    let newest = parse(&current).0.at;
    let record = if newest > at { history::as_of(store, &key, newest, at)? } else { current };
    Some(row_of(key, &record)).filter(|row| row.version.at == at)
}

/// Where a version stands among those of its key.
pub(crate) enum VersionPosition {
    /// It takes the place of this stored version, if there is one.
    Newest { after: Option<Value> },
    /// It was superseded at this timestamp, and itself superseded this stored version.
    Superseded { at: Timestamp, after: Option<Value> },
}

pub(crate) fn apply(io: &mut Io, replica: &mut Replica, row: &Row, source: Option<Source>) {
    let disk = io.disk.store();
    let at_of = |record: &Value| parse(record).0.at;
    let current = disk.get(Table::Current, &row.key);
    let position = match current.as_ref().map(at_of).filter(|&newest| newest > row.version.at) {
        None => VersionPosition::Newest { after: current },
        Some(newest) => {
            let (at, after) = history::step_over(disk, &row.key, newest, row.version.at);
            VersionPosition::Superseded { at, after }
        }
    };
    let (VersionPosition::Newest { after } | VersionPosition::Superseded { after, .. }) = &position;
    if after.as_ref().map(at_of) != Some(row.version.at) {
        let mut batch = Vec::with_capacity(4);
        store(io, replica, row, source, position, &mut batch);
        io.disk.write(batch);
    }
}

pub(crate) fn store(
    io: &Io,
    replica: &mut Replica,
    row: &Row,
    source: Option<Source>,
    position: VersionPosition,
    batch: &mut Vec<Change>,
) {
    let Row { key, version, value } = row;
    let record = version.record(value);
    let (VersionPosition::Newest { after } | VersionPosition::Superseded { after, .. }) = &position;
    // The older version is filed first, while its value reference still points at it.
    batch.extend(after.clone().and_then(|older| history::retire(replica, key, older, version.at)));
    match position {
        VersionPosition::Superseded { at, .. } => batch.extend(history::retire(replica, key, record, at)),
        VersionPosition::Newest { after } => {
            resample(io, replica, key, after.as_deref().map(|older| parse(older).1), Some(value), batch);
            batch.push(Change::put_from(Table::Current, key.to_vec(), record, source));
        }
    }
    if version.at > replica.watermarks.tombstone_gc_ts {
        let entry_in = |table| Change::Put { table, key: timeline_key(key, version.at), value: Value::new() };
        batch.push(entry_in(Table::ChangeIndex));
        if !version.is_live() {
            batch.push(entry_in(Table::Deletions));
        }
    }
    replica.last_activity_ts = replica.last_activity_ts.max(version.at);
}

/// Deletes the tombstone at `at` if it is still the key's newest version. Returns whether it was.
pub(crate) fn collect_tombstone(
    io: &Io,
    replica: &mut Replica,
    key: &[u8],
    at: Timestamp,
    batch: &mut Vec<Change>,
) -> bool {
    let is_last = io
        .disk
        .store()
        .get(Table::Current, key)
        .is_some_and(|record| parse(&record).0 == Version::tombstone(at));
    if is_last {
        resample(io, replica, key, Some(&[]), None, batch);
        batch.push(Change::Delete { table: Table::Current, key: key.to_vec() });
    }
    is_last
}

/// For the tables whose keys are the clients' own.
pub(crate) fn deletion_of(table: Table, range: &KeyRange) -> Change {
    Change::DeleteRange { table, start: range.start.to_vec(), end: range.end.key().map(|end| end.to_vec()) }
}

/// A key is in the sample with a chance in proportion to its size, and then stands for the keys
/// that are not. The choice is by hash, so all replicas agree on how large a range is.
fn resample(
    io: &Io,
    replica: &mut Replica,
    key: &[u8],
    old: Option<&[u8]>,
    new: Option<&[u8]>,
    batch: &mut Vec<Change>,
) {
    let unit = io.tuning.sample_bytes.max(1);
    let threshold = xxh3_64(key) % unit;
    let stands_for = |value: Option<&[u8]>| {
        value
            .map(|value| size_of_row(key, value) as u64)
            .filter(|&size| size > threshold)
            .map(|size| size.max(unit))
    };
    let old = stands_for(old);
    let new = stands_for(new);
    if old != new {
        replica.stats.bytes = (replica.stats.bytes + new.unwrap_or(0)).saturating_sub(old.unwrap_or(0));
        batch.push(match new {
            Some(bytes) => Change::put(Table::Sample, key, &bytes),
            None => Change::Delete { table: Table::Sample, key: key.to_vec() },
        });
    }
}

/// Visits the sampled keys of a range, each with the bytes that it stands for.
pub(crate) fn scan_sample(
    store: &dyn Store,
    range: &KeyRange,
    mut visit: impl FnMut(&[u8], u64) -> ControlFlow<()>,
) {
    let end = range.end.key().map(|end| &end[..]);
    store.scan(Table::Sample, &range.start, end, Direction::Ascending, &mut |key, bytes| {
        visit(key, decode(bytes))
    });
}

pub(crate) fn estimate_bytes(store: &dyn Store, range: &KeyRange) -> u64 {
    let mut total = 0;
    scan_sample(store, range, |_, bytes| {
        total += bytes;
        ControlFlow::Continue(())
    });
    total
}
