//! The source's side of a pull. It keeps no state: each request says where to go on.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use crate::io::{Allowance, Io, Precedence};
use crate::replica::mvcc::history::{self, FirstVersions};
use crate::replica::mvcc::layout::{Timeline, parse, timeline_key};
use crate::replica::mvcc::range_tombstones::RangeTombstones;
use crate::replica::mvcc::versions;
use crate::replica::state::Replica;
use crate::types::{Direction, Key, KeyRange, Store, Table, Timestamp, Tuning, fingerprint};
use crate::wire::{Chunk, MAX_SCALE, PullCursor, PullPosition, RangeTombstone, Reply, RowWriter, Watermarks};

/// What a chunk is made of.
struct Found {
    rows: RowWriter,
    /// Where to go on.
    next: Option<PullPosition>,
}

impl PullCursor {
    /// The keys that are wanted of this replica, from `first` on.
    fn ranges_from<'a>(
        &'a self,
        replica: &'a Replica,
        first: &Key,
    ) -> impl Iterator<Item = KeyRange> + use<'a> {
        let rest = replica.range.intersect(&KeyRange { start: first.clone(), ..KeyRange::ALL });
        let wanted = if self.only.is_empty() { std::slice::from_ref(&replica.range) } else { &self.only };
        wanted.iter().map(move |range| range.intersect(&rest)).filter(|range| !range.is_empty())
    }

    /// The replica's watermarks, as if it had collected as much as the puller's earlier sources.
    fn watermarks_of(&self, replica: &Replica) -> Watermarks {
        let own = replica.watermarks;
        Watermarks { tombstone_gc_ts: own.tombstone_gc_ts.max(self.collected_to), ..own }
    }

    /// Those that go with a chunk which ends at `next`.
    fn range_tombstones(
        &self,
        replica: &Replica,
        dropped: &RangeTombstones,
        next: Option<&PullPosition>,
    ) -> Vec<RangeTombstone> {
        let PullPosition::Keys(first, _) = &self.from else {
            return dropped.within(&replica.range, self.after, self.until).collect();
        };
        let reached = match next {
            Some(PullPosition::Keys(key, _)) => KeyRange::ALL.split_after(key, Direction::Ascending).0,
            _ => KeyRange::ALL,
        };
        let ranges = Vec::from_iter(self.ranges_from(replica, first).map(|range| range.intersect(&reached)));
        ranges.iter().flat_map(|range| dropped.within(range, Timestamp::ZERO, Timestamp::MAX)).collect()
    }

    fn is_full(&self, tuning: &Tuning, rows: usize, bytes: usize) -> bool {
        let scale = usize::from(self.scale.clamp(1, MAX_SCALE));
        rows >= tuning.chunk_rows * scale || bytes >= tuning.chunk_bytes * scale
    }
}

pub(crate) fn next_chunk(
    io: &mut Io,
    replica: &Replica,
    dropped: &RangeTombstones,
    cursor: &PullCursor,
    precedence: Precedence,
) -> Reply {
    if !replica.is_source(io.me)
        || cursor.ranges_from(replica, &Key::new()).any(|range| replica.has_hole_in(&range))
    {
        return Reply::NotServing;
    }
    let Some(Found { rows, next }) = rows_of_chunk(io.disk.store(), &io.tuning, replica, cursor) else {
        return Reply::ChangeIndexTruncated;
    };
    let file = rows.finish();
    io.uplink.spend(precedence, io.pull_rate(precedence), io.now, file.size());
    let pause = io.uplink.next_at(precedence) - io.now;
    Reply::Chunk(Box::new(Chunk {
        file,
        range_tombstones: cursor.range_tombstones(replica, dropped, next.as_ref()),
        next,
        watermarks: cursor.watermarks_of(replica),
        repair_round: replica.repair_round,
        clock: io.timestamp(),
        pause,
    }))
}

/// For a dry run: reads the stretch of a table that the chunk is made from, and the version before each key's newest.
pub(in crate::replica) fn touch_chunk(
    store: &dyn Store,
    tuning: &Tuning,
    replica: &Replica,
    cursor: &PullCursor,
    most_rows: usize,
) {
    match &cursor.from {
        PullPosition::ChangeIndex(start) => {
            let index = Timeline {
                table: Table::ChangeIndex,
                range: &replica.range,
                after: cursor.after,
                until: cursor.until,
            };
            index.touch(store, start, 2 * most_rows);
        }
        PullPosition::Keys(first, _) => {
            let range = replica.range.intersect(&KeyRange { start: first.clone(), ..KeyRange::ALL });
            let mut rows = 0;
            let mut bytes = 0;
            let mut first_versions = FirstVersions::new(store, &range);
            scan_ranges(store, cursor, replica, first, |key, record| {
                let is_full = cursor.is_full(tuning, rows, bytes);
                let (version, value) = parse(record);
                let may_have_older =
                    version.at > replica.watermarks.history_gc_ts && !first_versions.includes(version.at);
                let older = may_have_older.then(|| history::before(store, key, version.at)).flatten();
                rows += 1;
                bytes += version.weigh(key, value) + older.map_or(0, |record| record.len());
                if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
    }
}

fn scan_ranges(
    store: &dyn Store,
    cursor: &PullCursor,
    replica: &Replica,
    first: &Key,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) {
    for range in cursor.ranges_from(replica, first) {
        let mut flow = ControlFlow::Continue(());
        let mut visit = |key: &[u8], record: &[u8]| {
            flow = visit(key, record);
            flow
        };
        if cursor.only.is_empty() {
            store.export(&range.start, range.end.key().map(|end| &end[..]), &mut visit);
        } else {
            versions::scan_current(store, &range, Direction::Ascending, visit);
        }
        if flow.is_break() {
            break;
        }
    }
}

/// Returns nothing if the change index no longer reaches back to the cursor.
fn rows_of_chunk(
    store: &dyn Store,
    tuning: &Tuning,
    replica: &Replica,
    cursor: &PullCursor,
) -> Option<Found> {
    match &cursor.from {
        PullPosition::ChangeIndex(_) if cursor.after < replica.watermarks.tombstone_gc_ts => None,
        PullPosition::ChangeIndex(start) => {
            Some(missing_from_change_index(store, tuning, replica, cursor, start))
        }
        PullPosition::Keys(key, at) => Some(all_versions(store, tuning, replica, cursor, key, *at)),
    }
}

/// Names a version in [`PullCursor::have`], by its key in a timeline.
pub(super) fn hash_of(timeline_key: &[u8]) -> u64 {
    u64::from_le_bytes(fingerprint(timeline_key))
}

fn missing_from_change_index(
    store: &dyn Store,
    tuning: &Tuning,
    replica: &Replica,
    cursor: &PullCursor,
    start: &[u8],
) -> Found {
    let have: BTreeSet<u64> = cursor.have.iter().copied().collect();
    let mut rows = RowWriter::default();
    let mut bytes = 0;
    let change_index = Timeline {
        table: Table::ChangeIndex,
        range: &replica.range,
        after: cursor.after,
        until: cursor.until,
    };
    let (mut visited, allowance) = (0, Allowance::from_now(store, tuning));
    let stopped_at = change_index.scan(store, start, |entry| {
        let is_unlisted = cursor.listed_to.as_ref().is_some_and(|end| entry.table_key >= &end[..]);
        if is_unlisted || cursor.is_full(tuning, visited / 2, bytes) || visited > 0 && allowance.is_used_up()
        {
            return ControlFlow::Break(());
        }
        visited += 1;
        if !have.contains(&hash_of(entry.table_key))
            && let Some(row) = versions::exact(store, entry.key(), entry.at)
        {
            bytes += row.weight();
            rows.push(&row.key, &row.version.record(&row.value));
        }
        ControlFlow::Continue(())
    });
    Found { rows, next: stopped_at.map(PullPosition::ChangeIndex) }
}

/// One chunk of a full copy. It leaves out what garbage collection would delete, since the copy gets no change index
/// entries by which to find that later.
fn all_versions(
    store: &dyn Store,
    tuning: &Tuning,
    replica: &Replica,
    cursor: &PullCursor,
    first: &Key,
    first_at: Timestamp,
) -> Found {
    let range = replica.range.intersect(&KeyRange { start: first.clone(), ..KeyRange::ALL });
    let mut rows = RowWriter::default();
    let mut visited = 0;
    let mut bytes = 0;
    let mut next = None;
    let allowance = Allowance::from_now(store, tuning);
    let mut first_versions = FirstVersions::new(store, &range);
    let have: BTreeSet<u64> = cursor.have.iter().copied().collect();
    scan_ranges(store, cursor, replica, first, |key, newest| {
        if cursor.listed_to.as_ref().is_some_and(|end| key >= &end[..]) {
            next = Some(PullPosition::Keys(Key::copy_from_slice(key), Timestamp::MAX));
            return ControlFlow::Break(());
        }
        let up_to = if key == &first[..] { first_at } else { Timestamp::MAX };
        let mut offer = |record: &[u8]| {
            let (version, value) = parse(record);
            let is_last_needed = version.at <= cursor.watermarks_of(replica).tombstone_gc_ts;
            if version.at <= up_to {
                if cursor.is_full(tuning, visited, bytes) || visited > 0 && allowance.is_used_up() {
                    // A key of which nothing has been sent may get a later version, for which this one is collected.
                    let from = if version.at == parse(newest).0.at { up_to } else { version.at };
                    next = Some(PullPosition::Keys(Key::copy_from_slice(key), from));
                    return ControlFlow::Break(());
                }
                visited += 1;
                bytes += version.weigh(key, value);
                let is_wanted = cursor.only.is_empty() || version.at > cursor.after;
                let is_there = !have.is_empty() && have.contains(&hash_of(&timeline_key(key, version.at)));
                if is_wanted && !is_there && (version.is_live() || !is_last_needed) {
                    rows.push(key, record);
                }
            }
            if is_last_needed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        // The first version at or below the history GC timestamp is the oldest that anybody can read.
        let mut flow = offer(newest);
        let mut later = parse(newest).0.at;
        while flow.is_continue()
            && later > replica.watermarks.history_gc_ts
            && !first_versions.includes(later)
            && let Some(record) = history::as_of(store, key, later, later.previous().min(up_to))
        {
            flow = offer(&record);
            later = parse(&record).0.at;
        }
        if next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    Found { rows, next }
}
