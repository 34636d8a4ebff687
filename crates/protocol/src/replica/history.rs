//! Superseded versions. Each is filed under the timestamp of the version that took its place.
//!
//! So a key's versions form a chain that leads back from the newest, the table grows only at its end,
//! and all that has passed the horizon goes in a few range deletions, without being read.

use std::ops::ControlFlow;

use super::layout::{Timeline, timeline_key};
use super::versions::parse;
use crate::keys::{KeyRange, Value};
use crate::segment::Holding;
use crate::store::{Change, Store, Table};
use crate::time::Timestamp;

/// A key with more versions than this since the timestamp in question is searched from the other end.
const LONGEST_WALK: usize = 8;

/// The stored version that the one at `at` superseded.
pub(crate) fn before(store: &dyn Store, key: &[u8], at: Timestamp) -> Option<Value> {
    store.get(Table::History, &timeline_key(key, at))
}

/// The stored version that was the newest at `at`. The key's newest now is at `newest`, above that.
pub(crate) fn as_of(store: &dyn Store, key: &[u8], newest: Timestamp, at: Timestamp) -> Option<Value> {
    step_over(store, key, newest, at).1
}

/// The timestamp of the first version above `at`, and the stored version before that one.
pub(super) fn step_over(
    store: &dyn Store,
    key: &[u8],
    mut later: Timestamp,
    at: Timestamp,
) -> (Timestamp, Option<Value>) {
    let mut steps = 0;
    loop {
        match before(store, key, later) {
            Some(record) if parse(&record).0.at > at => later = parse(&record).0.at,
            found => return (later, found),
        }
        steps += 1;
        if steps == LONGEST_WALK {
            let range = &KeyRange::single(key);
            Timeline { table: Table::History, range, after: at, until: later }.scan(store, &[], |row| {
                later = row.at;
                ControlFlow::Break(())
            });
        }
    }
}

/// Files `record` as superseded at `at`, unless no reader can ask for it any more.
pub(super) fn retire(holding: &Holding, key: &[u8], record: Value, at: Timestamp) -> Option<Change> {
    let change = || Change::Put { table: Table::History, key: timeline_key(key, at), value: record };
    (at > holding.progress.horizon).then(change)
}
