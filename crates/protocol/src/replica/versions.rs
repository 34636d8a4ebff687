//! Committed versions on disk.
//!
//! Every version here was committed, but a replica may lack some: only a majority knows the truth.
//! Applying versions is idempotent and works in any order.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use bytes::Buf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::heads::Heads;
use super::layout::{Timeline, clear_history, history_end, history_key, timeline_key};
use crate::keys::{Direction, Key, KeyRange, Value};
use crate::runtime::Context;
use crate::segment::Holding;
use crate::store::{Change, Store, Table, decode};
use crate::time::Timestamp;

const ROW_OVERHEAD: usize = 32;

/// All about one version of a key but its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub at: Timestamp,
    pub created: Timestamp,
    /// Counts writes since the key was created. A tombstone's is zero.
    pub generation: u64,
}

impl Version {
    pub const BYTES: usize = 24;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let numbers = [self.at.0, self.created.0, self.generation].map(u64::to_le_bytes);
        *numbers.as_flattened().first_chunk().expect("three numbers")
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let number = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self { at: Timestamp(number(0)), created: Timestamp(number(1)), generation: number(2) }
    }

    /// The value in a stored version.
    pub fn strip(mut record: Value) -> Value {
        record.advance(Self::BYTES);
        record
    }

    pub fn tombstone(at: Timestamp) -> Self {
        Self { at, created: Timestamp::ZERO, generation: 0 }
    }

    pub fn is_live(&self) -> bool {
        self.generation > 0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub key: Key,
    pub version: Version,
    pub value: Value,
}

impl Row {
    pub fn weight(&self) -> usize {
        size_of_row(&self.key, &self.value)
    }

    pub fn weigh(rows: &[Row]) -> usize {
        rows.iter().map(Row::weight).sum()
    }

    pub fn without_value(&self) -> Row {
        Row { key: self.key.clone(), version: self.version, value: Value::new() }
    }
}

pub(crate) fn size_of_row(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + ROW_OVERHEAD
}

/// A stored version is its encoded [`Version`], followed by its value.
pub(crate) fn parse(record: &[u8]) -> (Version, &[u8]) {
    let (version, value) = record.split_first_chunk().expect("a stored version is never this short");
    (Version::from_bytes(version), value)
}

pub(crate) fn row_of(key: Key, record: &[u8]) -> Row {
    let (version, value) = parse(record);
    Row { key, version, value: Value::copy_from_slice(value) }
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

/// Visits a key's superseded versions at or below `at`, newest first.
pub(crate) fn scan_history(
    store: &dyn Store,
    key: &[u8],
    at: Timestamp,
    mut visit: impl FnMut(&[u8]) -> ControlFlow<()>,
) {
    let (start, end) = (history_key(key, at), history_end(key));
    store.scan(Table::History, &start, Some(&end), Direction::Ascending, &mut |_, record| visit(record));
}

pub(crate) fn newest_in_history(store: &dyn Store, key: &[u8], at: Timestamp) -> Option<Vec<u8>> {
    let mut found = None;
    scan_history(store, key, at, |record| {
        found = Some(record.to_vec());
        ControlFlow::Break(())
    });
    found
}

/// The version of `key` that was written at exactly `at`, unless it has been collected.
pub(crate) fn exact(store: &dyn Store, key: Key, at: Timestamp) -> Option<Row> {
    let current = store.get(Table::Current, &key).filter(|record| parse(record).0.at == at);
    current.or_else(|| store.get(Table::History, &history_key(&key, at))).map(|record| row_of(key, &record))
}

/// What a write has left for the sweeper: nothing, an older version, or that and a tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum JournalEntry {
    Created,
    Changed,
    Deleted,
}

/// Where a version stands among those of its key.
pub(super) enum Place {
    /// It takes the place of this stored version, if there is one.
    Newest {
        after: Option<Value>,
    },
    Superseded,
}

pub(super) fn apply(cx: &mut Context, heads: &mut Heads, holding: &mut Holding, row: &Row) {
    let is_new_key = heads.cached(&row.key) == Some(None);
    let current = if is_new_key { None } else { cx.disk.store().get(Table::Current, &row.key) };
    let place = match current.as_deref().map(|record| parse(record).0.at.cmp(&row.version.at)) {
        Some(Ordering::Equal) => return,
        Some(Ordering::Greater) => Place::Superseded,
        Some(Ordering::Less) | None => Place::Newest { after: current },
    };
    let mut batch = Vec::with_capacity(4);
    store(cx, heads, holding, row, place, &mut batch);
    cx.disk.write(batch);
}

pub(super) fn store(
    cx: &Context,
    heads: &mut Heads,
    holding: &mut Holding,
    row: &Row,
    place: Place,
    batch: &mut Vec<Change>,
) {
    let Row { key, version, value } = row;
    let record = Value::from([&version.to_bytes()[..], value].concat());
    let retire = |record: Value| Change::Put {
        table: Table::History,
        key: history_key(key, parse(&record).0.at),
        value: record,
    };
    let entry = match (version.generation, &place) {
        (0, _) => JournalEntry::Deleted,
        (1, Place::Newest { after: None }) => JournalEntry::Created,
        _ => JournalEntry::Changed,
    };
    match place {
        Place::Superseded => batch.push(retire(record)),
        Place::Newest { after } => {
            resample(cx, holding, key, after.as_deref().map(|older| parse(older).1), Some(value), batch);
            batch.extend(after.map(retire));
            batch.push(Change::Put { table: Table::Current, key: key.to_vec(), value: record });
            heads.update(key, Some(*version));
        }
    }
    if version.at > holding.progress.swept {
        batch.push(Change::put(Table::Journal, timeline_key(key, version.at), &entry));
    }
    holding.latest = holding.latest.max(version.at);
}

/// Deletes the version that the one at `at` superseded. Returns whether there was one.
pub(crate) fn collect_superseded(
    store: &dyn Store,
    key: &[u8],
    at: Timestamp,
    batch: &mut Vec<Change>,
) -> bool {
    let older = newest_in_history(store, key, at.previous()).map(|record| parse(&record).0.at);
    batch.extend(older.map(|at| Change::Delete { table: Table::History, key: history_key(key, at) }));
    older.is_some()
}

/// Deletes the tombstone at `at` if it is still the key's last word. Returns whether it was.
pub(crate) fn collect_tombstone(
    cx: &Context,
    heads: &mut Heads,
    holding: &mut Holding,
    key: &[u8],
    at: Timestamp,
    batch: &mut Vec<Change>,
) -> bool {
    let is_last = cx
        .disk
        .store()
        .get(Table::Current, key)
        .is_some_and(|record| parse(&record).0 == Version::tombstone(at));
    if is_last {
        // Whatever history is left would come back to life if the key were written again.
        scan_history(cx.disk.store(), key, at, |record| {
            batch.push(Change::Delete { table: Table::History, key: history_key(key, parse(record).0.at) });
            ControlFlow::Continue(())
        });
        resample(cx, holding, key, Some(&[]), None, batch);
        heads.update(key, None);
        batch.push(Change::Delete { table: Table::Current, key: key.to_vec() });
    }
    is_last
}

pub(super) fn clear(store: &dyn Store, range: &KeyRange) -> Vec<Change> {
    let whole = |table| Change::DeleteRange {
        table,
        start: range.start.to_vec(),
        end: range.end.key().map(|end| end.to_vec()),
    };
    let mut batch = vec![whole(Table::Current), whole(Table::Sample), clear_history(range)];
    batch.extend(Timeline::clear(store, Table::Journal, range));
    batch
}

/// A key is in the sample with a chance in proportion to its size, and then stands for the keys
/// that are not. The choice is by hash, so all replicas agree on how large a range is.
fn resample(
    cx: &Context,
    holding: &mut Holding,
    key: &[u8],
    old: Option<&[u8]>,
    new: Option<&[u8]>,
    batch: &mut Vec<Change>,
) {
    let unit = cx.tuning.sample_bytes.max(1);
    let threshold = xxh3_64(key) % unit;
    let stands_for = |value: Option<&[u8]>| {
        value
            .map(|value| size_of_row(key, value) as u64)
            .filter(|&size| size > threshold)
            .map(|size| size.max(unit))
    };
    let (old, new) = (stands_for(old), stands_for(new));
    if old != new {
        holding.bytes = (holding.bytes + new.unwrap_or(0)).saturating_sub(old.unwrap_or(0));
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
