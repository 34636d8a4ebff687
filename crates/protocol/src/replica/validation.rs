//! Validates a transaction's reads: whether this replica knows of no write that would have changed them. It may well have
//! missed some.
//!
//! A range may hold very many rows, or deleted ones that no known run covers, so the walk stops after some and goes on in a later
//! turn. To the rest of the protocol, the prepare is meanwhile one that the network has yet to deliver. What has been walked stays
//! valid, since the walk is set back for whatever is stored behind it.

use std::ops::ControlFlow;
use std::task::Poll;

pub(super) use super::locks::validations::Validated;
use super::locks::waiters::WaitingPrepare;
use super::mvcc::layout::parse;
use super::mvcc::versions::newest_in;
use super::participant::Participant;
use super::range_writes::may_have_changed;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::keys::successor;
use crate::types::{Bug, Direction, End, Heads, Key, KeyRange, Store, Timestamp, Tuning};
use crate::wire::{Observation, Prepare, Reply, Row, TxnPart, Version};

/// One step passes the deleted rows of this many pages, and as many that were read.
const PAGES_PER_STEP: usize = 2;

impl Participant {
    /// Gives the objection to a read that no longer holds, if there is one. Pending if it has only moved `validated` on.
    pub(super) fn validate(
        &mut self,
        io: &Io,
        replica: &Replica,
        prepare: &Prepare,
        validated: &mut Validated,
    ) -> Poll<Option<Reply>> {
        let reads = if prepare.is_blind { &[] } else { &prepare.part.reads[..] };
        let present = self.range_tombstones.mask(io.disk.store(), Timestamp::MAX);
        let mut step = Step::new(&io.tuning);
        for (index, range) in validated.clone().rest(reads) {
            let (read, mut is_all_seen, mut still_alive) = (&reads[index], true, 0);
            let since = prepare.guard_of(read).unwrap_or(Timestamp::MAX);
            let (range, mut breaks_guard) = (step.shorten(range, read), false);
            self.tombstone_runs.scan(&Heads(&present), &range, Direction::Ascending, since, |key, record| {
                let here = parse(record).0;
                if here.at > since && (here.is_live() || !io.planted(Bug::GuardIgnoresTombstones)) {
                    breaks_guard = true;
                    return ControlFlow::Break(());
                }
                if !here.is_live() {
                    return step.pass(&range, key);
                }
                match version_seen(io, read, key) {
                    Some(seen) if seen.at >= here.at => still_alive += usize::from(seen.is_live()),
                    _ => is_all_seen = false,
                }
                if is_all_seen { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            let walked = KeyRange { end: step.ended_before.clone().map_or(range.end, End::Before), ..range };
            if breaks_guard
                || since < Timestamp::MAX
                    && self.may_have_lost_keys(replica, &walked, since)
                    && !io.planted(Bug::GuardIgnoresCollection)
            {
                return Poll::Ready(Some(Reply::HistoryCollected));
            }
            let mut seen_alive =
                walked.slice_of(&read.rows, |row| &row.key).iter().filter(|row| row.version.is_live());
            let is_superseded = |Row { key, version, .. }: &Row| {
                let here = newest_in(&present, key);
                if here.is_none() {
                    validated.oldest_missing = validated.oldest_missing.into_iter().chain([version.at]).min();
                }
                here.is_some_and(|here| here.at > version.at)
            };
            let has_changed =
                !is_all_seen || still_alive < seen_alive.clone().count() && seen_alive.any(is_superseded);
            // A key that was read alive and is simply not here may have been deleted since, and its tombstone collected.
            if has_changed
                || validated.oldest_missing.is_some_and(|at| at <= replica.watermarks.tombstone_gc_ts)
            {
                return Poll::Ready(Some(Reply::Conflict(read.range.only_key().cloned())));
            }
            if let Some(from) = step.ended_before {
                (validated.read, validated.from) = (index, from);
                return Poll::Pending;
            }
        }
        Poll::Ready(None)
    }

    /// For a dry run: reads what the next step will.
    pub(super) fn touch_reads(
        &self,
        store: &dyn Store,
        tuning: &Tuning,
        TxnPart { reads, ranges, .. }: &TxnPart,
        mut validated: Validated,
    ) {
        if may_have_changed(store, tuning, ranges, &mut validated.drops).is_pending() {
            return;
        }
        let present = self.range_tombstones.mask(store, Timestamp::MAX);
        let mut step = Step::new(tuning);
        for (index, range) in validated.rest(reads) {
            // One live row more than was read ends the real walk.
            let range = step.shorten(range, &reads[index]);
            let mut live = 0..range.slice_of(&reads[index].rows, |row| &row.key).len();
            self.tombstone_runs.preview(
                &Heads(&present),
                &range,
                Direction::Ascending,
                Timestamp::MAX,
                |key, record| match parse(record).0.is_live() {
                    true => live.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(())),
                    false => step.pass(&range, key),
                },
            );
            if step.ended_before.is_some() {
                return;
            }
        }
    }

    /// Takes one step for one unfinished validation, and serves its prepare if that was the last.
    pub fn go_on_validating(&mut self, io: &mut Io, replicas: &mut Replicas) {
        let Some(mut next) = self.validations.0.pop_front() else { return };
        let part = &next.request.prepare.part;
        let touch = |store: &dyn Store| self.touch_reads(store, &io.tuning, part, next.validated.clone());
        next.awaits_rows =
            next.prefetch.poll(&mut io.disk, PAGES_PER_STEP * io.tuning.page_rows, touch).is_some();
        if next.awaits_rows {
            return self.validations.0.push_front(next);
        }
        let WaitingPrepare { caller, segment, prepare } = next.request;
        match replicas.admit(io, &segment, true) {
            Ok(replica) if self.defers(io, replica, caller, &prepare) => {}
            Ok(replica) => self.lock_validated(io, replica, caller, prepare, next.validated),
            Err(reply) => io.reply(caller, reply),
        }
    }
}

/// Counts the rows that one turn passes.
struct Step {
    rows_left: usize,
    seen_left: usize,
    ended_before: Option<Key>,
}

impl Step {
    fn new(tuning: &Tuning) -> Self {
        let rows = PAGES_PER_STEP * tuning.page_rows;
        Self { rows_left: rows, seen_left: rows, ended_before: None }
    }

    /// Ends `range` before the first row of `read` for which the step has no room.
    fn shorten(&mut self, range: KeyRange, read: &Observation) -> KeyRange {
        if range.only_key().is_some() {
            return range;
        }
        let seen = range.slice_of(&read.rows, |row| &row.key);
        let Some(Row { key, .. }) = seen.get(self.seen_left) else {
            self.seen_left -= seen.len();
            return range;
        };
        self.ended_before = Some(key.clone());
        KeyRange::new(range.start, key.clone())
    }

    fn pass(&mut self, range: &KeyRange, key: &[u8]) -> ControlFlow<()> {
        // The size of a request limits its single keys.
        self.rows_left -= usize::from(range.only_key().is_none());
        if self.rows_left > 0 {
            return ControlFlow::Continue(());
        }
        self.ended_before = Some(successor(key));
        ControlFlow::Break(())
    }
}

fn version_seen(io: &Io, read: &Observation, key: &[u8]) -> Option<Version> {
    if io.planted(Bug::ValidateByHighestTimestamp) {
        return read.rows.iter().map(|row| row.version).max_by_key(|version| version.at);
    }
    let index = read.rows.binary_search_by(|row| row.key[..].cmp(key)).ok()?;
    Some(read.rows[index].version)
}
