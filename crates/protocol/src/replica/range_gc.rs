//! Deletes what a range tombstone hides once that has left the history, and the tombstone once every member has it too. The first
//! must not wait for the second, since a member may be unable to catch up until it has room.
//!
//! Rows go in stretches, between the keys that have been written since. Most of a dropped range is a known run of tombstones,
//! and is deleted without being read.

use std::ops::ControlFlow;
use std::task::Poll;

use super::mvcc::history;
use super::mvcc::layout::{parse, timeline_key};
use super::mvcc::versions::{deletion_of, estimate_bytes, scan_current};
use super::participant::Participant;
use super::state::Replica;
use super::wipe::{sampled_key_after, samples_per_step};
use crate::io::{Io, Prefetch};
use crate::types::{Change, Direction, End, Heads, Key, KeyRange, Store, Table, Timestamp, Tuning};
use crate::wire::RangeTombstone;

/// One step's work.
struct Garbage {
    /// The keys that it has dealt with.
    range: KeyRange,
    deletions: Vec<Change>,
    /// By how much the segment shrinks.
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct RangeCollector {
    /// What the tombstones up to here hide has been deleted.
    emptied_to: Timestamp,
    /// The goal of the pass that is under way, and its next key.
    pass: Option<(Timestamp, Key)>,
    prefetch: Prefetch,
}

impl RangeCollector {
    /// Ready with whether there was anything to do, unless it has to wait for the disk.
    pub fn step(&mut self, io: &mut Io, participant: &mut Participant, replica: &mut Replica) -> Poll<bool> {
        let (gc_ts, rows) = (replica.watermarks.tombstone_gc_ts, io.tuning.chunk_rows);
        let due = participant.range_tombstones.within(&replica.range, Timestamp::ZERO, gc_ts).next();
        let Some(RangeTombstone { range, at }) = due.or_else(|| self.next_to_empty(participant, replica))
        else {
            return Poll::Ready(false);
        };
        let find = |store: &dyn Store| participant.garbage_in(store, &range, at.max(gc_ts), &io.tuning);
        if self.prefetch.poll(&mut io.disk, rows + 1, |store| drop(find(store))).is_some() {
            return Poll::Pending;
        }
        let Garbage { range, mut deletions, bytes } = find(io.disk.store());
        deletions.extend(participant.range_tombstones.forget(&range, gc_ts));
        io.disk.write(deletions);
        replica.stats.bytes = replica.stats.bytes.saturating_sub(bytes);
        if let Some((goal, _)) = self.pass.take_if(|_| at > gc_ts) {
            match range.end {
                End::Before(next) => self.pass = Some((goal, next)),
                End::Open => self.emptied_to = goal,
            }
        }
        Poll::Ready(true)
    }

    /// A tombstone that has to stay, although nobody can read what it hides.
    fn next_to_empty(&mut self, participant: &Participant, replica: &Replica) -> Option<RangeTombstone> {
        let after = self.emptied_to.max(replica.watermarks.tombstone_gc_ts);
        let (goal, start) = self.pass.take().unwrap_or((replica.watermarks.history_gc_ts, Key::new()));
        let rest = replica.range.intersect(&KeyRange { start: start.clone(), ..KeyRange::ALL });
        let next = participant.range_tombstones.within(&rest, after, goal).next();
        match next {
            Some(_) => self.pass = Some((goal, start)),
            None => self.emptied_to = goal,
        }
        next
    }
}

impl Participant {
    /// Finds the keys that are deleted as of `gc_ts`. It goes through a few megabytes, or one chunk's rows.
    fn garbage_in(&self, store: &dyn Store, range: &KeyRange, gc_ts: Timestamp, tuning: &Tuning) -> Garbage {
        let end =
            sampled_key_after(store, range, samples_per_step(tuning)).map_or(range.end.clone(), End::Before);
        let range = KeyRange { start: range.start.clone(), end };
        let masked = self.range_tombstones.mask(store, gc_ts);
        let (mut stretches, mut deletions) = (Vec::new(), Vec::new());
        let (mut rest, mut allowance) = (range.clone(), 0..tuning.chunk_rows);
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
