//! Committed versions on disk.
//!
//! Every version here was committed, but a replica may lack some: only a majority knows the truth.
//! Applying versions is idempotent and works in any order.

use std::ops::ControlFlow;

use bytes::Buf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::history;
use super::layout::{Timeline, timeline_key};
use crate::keys::{Direction, Key, KeyRange, Value};
use crate::runtime::Context;
use crate::segment::Holding;
use crate::store::{Change, Source, Store, Table, decode};
use crate::time::Timestamp;

const ROW_OVERHEAD: usize = 32;
/// The journal's entry for a write that has left a tombstone to sweep. The others are empty.
pub(crate) const JOURNALLED_DELETION: &[u8] = b"-";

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

pub(crate) fn newest(cx: &Context, key: &[u8]) -> Option<Version> {
    cx.disk.store().get(Table::Current, key).map(|record| parse(&record).0)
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
pub(super) enum Place {
    /// It takes the place of this stored version, if there is one.
    Newest { after: Option<Value> },
    /// It was superseded at this timestamp, and itself superseded this stored version.
    Superseded { at: Timestamp, after: Option<Value> },
}

pub(super) fn apply(cx: &mut Context, holding: &mut Holding, row: &Row, source: Option<Source>) {
    let (disk, at_of) = (cx.disk.store(), |record: &Value| parse(record).0.at);
    let current = disk.get(Table::Current, &row.key);
    let place = match current.as_ref().map(at_of).filter(|&newest| newest > row.version.at) {
        None => Place::Newest { after: current },
        Some(newest) => {
            let (at, after) = history::step_over(disk, &row.key, newest, row.version.at);
            Place::Superseded { at, after }
        }
    };
    let (Place::Newest { after } | Place::Superseded { after, .. }) = &place;
    if after.as_ref().map(at_of) != Some(row.version.at) {
        let mut batch = Vec::with_capacity(4);
        store(cx, holding, row, source, place, &mut batch);
        cx.disk.write(batch);
    }
}

pub(super) fn store(
    cx: &Context,
    holding: &mut Holding,
    row: &Row,
    source: Option<Source>,
    place: Place,
    batch: &mut Vec<Change>,
) {
    let Row { key, version, value } = row;
    let record = Value::from([&version.to_bytes()[..], value].concat());
    let (Place::Newest { after } | Place::Superseded { after, .. }) = &place;
    // It goes first, while the store can still see where it comes from.
    batch.extend(after.clone().and_then(|older| history::retire(holding, key, older, version.at)));
    match place {
        Place::Superseded { at, .. } => batch.extend(history::retire(holding, key, record, at)),
        Place::Newest { after } => {
            resample(cx, holding, key, after.as_deref().map(|older| parse(older).1), Some(value), batch);
            batch.push(Change::put_from(Table::Current, key.to_vec(), record, source));
        }
    }
    if version.at > holding.progress.swept {
        let value = Value::from_static(if version.is_live() { b"" } else { JOURNALLED_DELETION });
        batch.push(Change::Put { table: Table::Journal, key: timeline_key(key, version.at), value });
    }
    holding.latest = holding.latest.max(version.at);
}

/// Deletes the tombstone at `at` if it is still the key's last word. Returns whether it was.
pub(crate) fn collect_tombstone(
    cx: &Context,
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
        resample(cx, holding, key, Some(&[]), None, batch);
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
    let mut batch = vec![whole(Table::Current), whole(Table::Sample)];
    for table in [Table::History, Table::Journal] {
        batch.extend(Timeline::whole(table, range).clear(store).map(|(_, deletion)| deletion));
    }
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
