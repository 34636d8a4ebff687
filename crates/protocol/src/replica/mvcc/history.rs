//! Superseded versions. Each is filed under the timestamp of the version that took its place.
//!
//! So a key's versions form a chain that leads back from the newest, the table grows only at its end,
//! and all that is below the history GC timestamp goes in a few range deletions, without being read.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use super::layout::{Timeline, end_of_bucket, parse, timeline_key, timestamp_in, whole_buckets};
use crate::replica::state::Replica;
use crate::types::keys::successor;
use crate::types::{Change, Direction, Head, Heads, KeyRange, Source, Store, Table, Timestamp, Value};

/// After this many steps back along a key's versions, the search also works forwards from the wanted timestamp, one
/// bucket for each step. Either way can be long: one if the key has many versions, the other if it was long
/// unchanged.
const MAX_WALK: usize = 8;
/// Both are long if it was first unchanged and then busy. So each such step also tries a bucket in between. Multiples of
/// this, which is the golden ratio's share of 2^64, spread those tries evenly.
const GOLDEN_STRIDE: u64 = 0x9E37_79B9_7F4A_7C15;

/// The stored version that the one at `at` superseded.
pub(crate) fn before(store: &dyn Store, key: &[u8], at: Timestamp) -> Option<Value> {
    store.get(Table::History, &timeline_key(key, at))
}

/// The stored version that was the newest at `at`. The key's newest now is at `newest`, above that.
pub(crate) fn as_of(store: &dyn Store, key: &[u8], newest: Timestamp, at: Timestamp) -> Option<Value> {
    let (later, head) = step_over(store, key, newest, at);
    head.and_then(|head| if head.is_whole() { Some(head.bytes) } else { before(store, key, later) })
}

/// [`as_of`] for the keys of a range. Where keys are being appended, hundreds are newer than a reader's timestamp,
/// and one scan shows that none of them has an older version.
pub(crate) struct PastVersions<'a> {
    store: &'a dyn Store,
    superseded: Timeline<'a>,
    keys_asked: usize,
    is_empty: bool,
}

impl<'a> PastVersions<'a> {
    pub fn new(store: &'a dyn Store, range: &'a KeyRange, at: Timestamp) -> Self {
        let superseded = Timeline { table: Table::History, range, after: at, until: Timestamp::MAX };
        Self { store, superseded, keys_asked: 0, is_empty: false }
    }

    pub fn version_of(&mut self, key: &[u8], newest: Timestamp) -> Option<Value> {
        self.keys_asked += 1;
        if self.keys_asked == MAX_WALK {
            self.is_empty =
                self.superseded.scan(&Heads(self.store), &[], |_| ControlFlow::Break(())).is_none();
        }
        if self.is_empty { None } else { as_of(self.store, key, newest, self.superseded.after) }
    }
}

/// Tells which versions of a range's keys are their first. Where keys were appended or imported, whole buckets of the
/// history are empty, and one scan of each saves a lookup for every key.
pub(crate) struct FirstVersions<'a> {
    store: &'a dyn Store,
    range: &'a KeyRange,
    /// By the end of each bucket: how often it has been asked about, and whether it is known to be empty.
    buckets: BTreeMap<Timestamp, (usize, bool)>,
}

impl<'a> FirstVersions<'a> {
    pub fn new(store: &'a dyn Store, range: &'a KeyRange) -> Self {
        Self { store, range, buckets: BTreeMap::new() }
    }

    /// Whether the version at `at` is known to have superseded none that is stored.
    pub fn includes(&mut self, at: Timestamp) -> bool {
        let until = end_of_bucket(at);
        let (asked, is_empty) = self.buckets.entry(until).or_default();
        *asked += 1;
        if *asked == MAX_WALK {
            let after = whole_buckets(until.previous());
            let bucket = Timeline { table: Table::History, range: self.range, after, until };
            *is_empty = bucket.scan(&Heads(self.store), &[], |_| ControlFlow::Break(())).is_none();
        }
        *is_empty
    }
}

/// The timestamp of the first version above `at`, and the head of the stored version before that one.
pub(in crate::replica) fn step_over(
    store: &dyn Store,
    key: &[u8],
    mut later: Timestamp,
    at: Timestamp,
) -> (Timestamp, Option<Head>) {
    let mut steps = 0;
    let mut searched_to = at;
    loop {
        match store.head(Table::History, &timeline_key(key, later)) {
            Some(head) if parse(&head.bytes).0.at > at => later = parse(&head.bytes).0.at,
            found => return (later, found),
        }
        steps += 1;
        if steps >= MAX_WALK {
            let searched_from = searched_to;
            searched_to = end_of_bucket(searched_from.next()).min(later);
            later = first_in_bucket(store, key, searched_from, later);
            let gap = u128::from(later.0.saturating_sub(searched_to.0));
            if gap == 0 {
                continue;
            }
            let offset = (gap * u128::from(GOLDEN_STRIDE.wrapping_mul(steps as u64))) >> u64::BITS;
            let between = whole_buckets(Timestamp(searched_to.0 + offset as u64)).max(searched_to);
            later = first_in_bucket(store, key, between, later);
        }
    }
}

/// The key's first version above `after`, if that lies in the next timestamp's bucket and below `later`, or else `later`.
fn first_in_bucket(store: &dyn Store, key: &[u8], after: Timestamp, mut later: Timestamp) -> Timestamp {
    // A busy key has thousands of other versions in the same bucket, so the scan begins and ends exactly.
    let start = timeline_key(key, after.next());
    let end = successor(&timeline_key(key, end_of_bucket(after.next()).min(later)));
    store.scan_heads(Table::History, &start, Some(&end), Direction::Ascending, &mut |table_key, _| {
        later = timestamp_in(table_key);
        ControlFlow::Break(())
    });
    later
}

/// Files `record` as superseded at `at`, unless no reader can ask for it any more. Only of the key's newest version is
/// the head enough.
pub(super) fn retire(replica: &mut Replica, key: &[u8], record: Head, at: Timestamp) -> Option<Change> {
    if at <= replica.watermarks.history_gc_ts {
        return None;
    }
    replica.stats.history.add(key, at, (key.len() + record.length) as u64);
    if !record.is_whole() {
        return Some(Change::Retire { key: timeline_key(key, at), from: key.to_vec() });
    }
    let source = Source::of(Table::Current, key, 0..record.length);
    Some(Change::put_from(Table::History, timeline_key(key, at), record.bytes, source))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::memory_store::Memory;
    use crate::wire::Version;

    /// How many reads it takes to find a key's first version, if the later ones are at these seconds. Another key is
    /// written every second.
    fn reads_back_over(seconds: impl Iterator<Item = u64>) -> usize {
        let record = |at| Version::tombstone(at).record(&[]);
        let link = |key, at, older| Change::Put {
            table: Table::History,
            key: timeline_key(key, at),
            value: record(older),
        };
        let (mut store, first) = (Memory::default(), Timestamp(1));
        store.write((0..3600).map(|second| link(b"other", Timestamp(second << 20), first)).collect());
        let newest = seconds.fold(first, |older, second| {
            let at = Timestamp(second << 20).max(older.next());
            store.write(vec![link(b"key", at, older)]);
            at
        });
        assert_eq!(as_of(&store, b"key", newest, first), Some(record(first)));
        store.reads.get()
    }

    #[test]
    fn neither_many_versions_nor_a_long_quiet_time_make_old_reads_expensive() {
        assert!(reads_back_over(1..3600) < 20);
        assert!(reads_back_over([3000; 10].into_iter()) < 20);
    }

    #[test]
    fn nor_do_many_versions_after_a_long_quiet_time() {
        for (quiet, every) in [(1800, 1), (20_000, 1), (20_000, 10)] {
            let reads = reads_back_over((quiet..2 * quiet).step_by(every));
            assert!(reads < 1000, "{reads} reads after {quiet} quiet seconds");
        }
    }
}
