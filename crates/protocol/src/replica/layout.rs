//! How keys and timestamps are laid out in the store's tables.
//!
//! - `Current` and `Sample`: the key itself.
//! - `History`: the escaped key, then the timestamp inverted, so that the newest version comes first.
//! - `Journal` and `Dockets` are timelines: a bucket of about a second, the escaped key, the
//!   timestamp, and any suffix. One segment's recent rows are then a few short runs, wherever its
//!   borders come to lie.

use std::ops::ControlFlow;

use crate::keys::{Direction, Key, KeyRange};
use crate::store::{Change, Store, Table};
use crate::time::Timestamp;

const BUCKET_BITS: u32 = 20;
const BUCKETS_WALKED: u64 = 16;
const TERMINATOR: [u8; 2] = [0, 0];

/// Keeps the order of keys whatever follows them: a zero byte becomes `0 1`, and `0 0` ends the key.
fn escape(key: &[u8], mut out: Vec<u8>) -> Vec<u8> {
    out.reserve(key.len() + 20);
    for &byte in key {
        out.push(byte);
        if byte == 0 {
            out.push(1);
        }
    }
    out.extend(TERMINATOR);
    out
}

/// Returns the key and what follows it.
fn unescape(mut bytes: &[u8]) -> (Key, &[u8]) {
    let mut key = Vec::with_capacity(bytes.len());
    while !bytes.starts_with(&TERMINATOR) {
        key.push(bytes[0]);
        bytes = &bytes[if bytes[0] == 0 { 2 } else { 1 }..];
    }
    (key.into(), &bytes[TERMINATOR.len()..])
}

fn leading_number(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |chunk| u64::from_be_bytes(*chunk))
}

pub(super) fn history_key(key: &[u8], at: Timestamp) -> Vec<u8> {
    let mut out = escape(key, Vec::new());
    out.extend((!at.0).to_be_bytes());
    out
}

/// Just past every version of `key`.
pub(super) fn history_end(key: &[u8]) -> Vec<u8> {
    let mut out = history_key(key, Timestamp::ZERO);
    out.push(0);
    out
}

pub(super) fn clear_history(range: &KeyRange) -> Change {
    let end = range.end.key().map(|end| escape(end, Vec::new()));
    Change::DeleteRange { table: Table::History, start: escape(&range.start, Vec::new()), end }
}

fn bucket_of(at: Timestamp) -> u64 {
    at.0 >> BUCKET_BITS
}

/// The last timestamp of the last bucket that lies wholly at or below `at`.
pub(crate) fn whole_buckets(at: Timestamp) -> Timestamp {
    Timestamp(bucket_of(at.next()) << BUCKET_BITS).previous()
}

pub(crate) fn timeline_key(key: &[u8], at: Timestamp) -> Vec<u8> {
    let mut out = escape(key, bucket_of(at).to_be_bytes().into());
    out.extend(at.0.to_be_bytes());
    out
}

pub(crate) struct TimelineRow<'a> {
    /// The row's own key in the table, which also serves as a cursor.
    pub place: &'a [u8],
    pub key: Key,
    pub at: Timestamp,
    pub value: &'a [u8],
}

/// The rows of one range of keys in a timeline, with timestamps above `after` and up to `until`.
#[derive(Clone, Copy)]
pub(crate) struct Timeline<'a> {
    pub table: Table,
    pub range: &'a KeyRange,
    pub after: Timestamp,
    pub until: Timestamp,
}

impl Timeline<'_> {
    /// Visits rows from the cursor `from` on. If the visitor breaks, returns a cursor at that row.
    pub fn scan(
        &self,
        store: &dyn Store,
        from: &[u8],
        mut visit: impl FnMut(TimelineRow) -> ControlFlow<()>,
    ) -> Option<Vec<u8>> {
        let mut stopped_at = None;
        let mut bucket = Some(bucket_of(self.after.next()).max(leading_number(from)))
            .filter(|&first| first <= bucket_of(self.until));
        while let Some(found) = bucket {
            let (start, end) = self.run_in(found);
            store.scan(
                self.table,
                from.max(&start),
                Some(&end),
                Direction::Ascending,
                &mut |place, value| {
                    let (key, rest) = unescape(&place[size_of::<u64>()..]);
                    let at = Timestamp(leading_number(rest));
                    if at > self.after
                        && at <= self.until
                        && visit(TimelineRow { place, key, at, value }).is_break()
                    {
                        stopped_at = Some(place.to_vec());
                        return ControlFlow::Break(());
                    }
                    ControlFlow::Continue(())
                },
            );
            if stopped_at.is_some() {
                break;
            }
            // Searching for the next bucket means wading through other segments' deleted rows.
            let is_near_end = bucket_of(self.until) - found <= BUCKETS_WALKED;
            bucket = if is_near_end {
                Some(found + 1).filter(|&next| next <= bucket_of(self.until))
            } else {
                self.first_bucket_from(store, found + 1)
            };
        }
        stopped_at
    }

    /// Deletes all of a range's rows.
    pub fn clear(store: &dyn Store, table: Table, range: &KeyRange) -> Vec<Change> {
        let all = Timeline { table, range, after: Timestamp::ZERO, until: Timestamp::MAX };
        let buckets = std::iter::successors(all.first_bucket_from(store, 0), |&last| {
            all.first_bucket_from(store, last + 1)
        });
        let runs = buckets
            .map(|bucket| all.run_in(bucket))
            .filter(|(start, end)| first_row(store, table, start, end).is_some());
        runs.map(|(start, end)| Change::DeleteRange { table, start, end: Some(end) }).collect()
    }

    fn first_bucket_from(&self, store: &dyn Store, bucket: u64) -> Option<u64> {
        first_row(store, self.table, &bucket.to_be_bytes(), &(bucket_of(self.until) + 1).to_be_bytes())
    }

    fn run_in(&self, bucket: u64) -> (Vec<u8>, Vec<u8>) {
        let border = |key: &Key| escape(key, bucket.to_be_bytes().into());
        (
            border(&self.range.start),
            self.range.end.key().map_or_else(|| (bucket + 1).to_be_bytes().into(), border),
        )
    }
}

/// The bucket of the first row between two places.
fn first_row(store: &dyn Store, table: Table, start: &[u8], end: &[u8]) -> Option<u64> {
    let mut found = None;
    store.scan(table, start, Some(end), Direction::Ascending, &mut |place, _| {
        found = Some(leading_number(place));
        ControlFlow::Break(())
    });
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaping_keeps_keys_and_their_order() {
        let keys: [&[u8]; 8] = [b"", b"\0", b"\0\0", b"\0\x01", b"\x01", b"a", b"a\0", b"a\xff"];
        for pair in keys.windows(2) {
            assert!(history_end(pair[0]) < history_key(pair[1], Timestamp::MAX), "{pair:?}");
        }
        for key in keys {
            assert_eq!(unescape(&history_key(key, Timestamp(7))).0, key);
        }
    }
}
