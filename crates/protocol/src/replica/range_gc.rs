//! Deletes what the range tombstones below the tombstone GC timestamp hide, and with it those tombstones.
//!
//! Rows go in stretches, between the keys that have been written since. Most of a dropped range is a known run of tombstones,
//! and is deleted without being read.

use std::ops::ControlFlow;

use super::mvcc::history;
use super::mvcc::layout::{parse, timeline_key};
use super::mvcc::versions::{deletion_of, estimate_bytes, scan_current};
use super::participant::Participant;
use super::state::Replica;
use super::wipe::sampled_key_after;
use crate::io::{Io, Prefetch};
use crate::types::{Change, Direction, End, Heads, Key, KeyRange, Store, Table, Timestamp};

/// One step's work.
struct Garbage {
    /// The keys that it has dealt with.
    range: KeyRange,
    deletions: Vec<Change>,
    /// By how much the segment shrinks.
    bytes: u64,
}

impl Participant {
    /// The first range whose tombstone can be collected.
    pub(super) fn next_dropped(&self, replica: &Replica) -> Option<KeyRange> {
        let mut due =
            self.range_tombstones.within(&replica.range, Timestamp::ZERO, replica.watermarks.tombstone_gc_ts);
        due.next().map(|tombstone| tombstone.range)
    }

    /// Collects the beginning of such a range. Returns false if it has to wait for the disk.
    pub(super) fn collect_dropped(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        range: &KeyRange,
        prefetch: &mut Prefetch,
    ) -> bool {
        let (gc_ts, rows) = (replica.watermarks.tombstone_gc_ts, io.tuning.chunk_rows);
        if prefetch
            .poll(&mut io.disk, rows + 1, |store| drop(self.garbage_in(store, range, gc_ts, rows)))
            .is_some()
        {
            return false;
        }
        let Garbage { range, mut deletions, bytes } = self.garbage_in(io.disk.store(), range, gc_ts, rows);
        deletions.extend(self.range_tombstones.forget(&range, gc_ts));
        io.disk.write(deletions);
        replica.stats.bytes = replica.stats.bytes.saturating_sub(bytes);
        true
    }

    /// Goes through `most` sampled keys, or as many rows.
    fn garbage_in(&self, store: &dyn Store, range: &KeyRange, gc_ts: Timestamp, most: usize) -> Garbage {
        let end = sampled_key_after(store, range, most).map_or(range.end.clone(), End::Before);
        let range = KeyRange { start: range.start.clone(), end };
        let masked = self.range_tombstones.mask(store, gc_ts);
        let (mut stretches, mut deletions) = (Vec::new(), Vec::new());
        let (mut rest, mut allowance) = (range.clone(), 0..most);
        self.tombstone_runs.preview(&Heads(&masked), &range, Direction::Ascending, gc_ts, |key, record| {
            if allowance.next().is_none() {
                rest.end = End::Before(Key::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            let newest = parse(record).0;
            if newest.is_live() || newest.at > gc_ts {
                let below;
                (below, rest) = rest.around(&KeyRange::single(key), Direction::Ascending);
                stretches.push(below);
            }
            // A key that was made again has the hidden version in its history, where it would show once the tombstone is gone.
            if newest.at > gc_ts
                && let (later, Some(older)) = history::step_over(&masked, key, newest.at, gc_ts)
                && !parse(&older.bytes).0.is_live()
            {
                deletions.push(Change::Delete { table: Table::History, key: timeline_key(key, later) });
            }
            ControlFlow::Continue(())
        });
        let range = KeyRange { start: range.start, end: rest.end.clone() };
        stretches.push(rest);
        stretches.retain(|stretch| has_rows(store, stretch));
        for stretch in &stretches {
            deletions.extend([Table::Current, Table::Sample].map(|table| deletion_of(table, stretch)));
        }
        Garbage {
            range,
            deletions,
            bytes: stretches.iter().map(|stretch| estimate_bytes(store, stretch)).sum(),
        }
    }
}

fn has_rows(store: &dyn Store, range: &KeyRange) -> bool {
    let mut has_rows = false;
    scan_current(&Heads(store), range, Direction::Ascending, |_, _| {
        has_rows = true;
        ControlFlow::Break(())
    });
    has_rows
}
