//! A replica's side of dropping a range: when it may be locked, and how its tombstone is stored.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::task::Poll;

use super::locks::validations::DropCheck;
use super::mvcc::layout::{Timeline, TimelineRow, key_at};
use super::mvcc::versions;
use super::participant::Participant;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::{Allowance, Io};
use crate::types::{Direction, Key, KeyRange, Source, Space, Store, Table, Timestamp, Tuning, Value};
use crate::wire::{Decision, RangeTombstone, RangeWrite, Reply, Row, Version};

/// One message may carry all of a segment's range tombstones, each with two of the longest keys. Until some have been collected,
/// clients must delete key by key.
const MAX_PER_SEGMENT: usize = 1024;
/// After more pages of writes just before a drop, it is left to later walks to find out which stretches are empty.
const PAGES_PASSED: usize = 32;

impl Participant {
    /// The key's newest version, which may be a range's tombstone.
    pub(super) fn newest(&self, io: &Io, key: &[u8]) -> Option<Version> {
        versions::newest_in(&self.range_tombstones.mask(io.disk.store(), Timestamp::MAX), key)
    }

    /// The rows as a reader of the present would see them.
    pub(super) fn masked<'a>(&self, rows: &'a [Row]) -> Cow<'a, [Row]> {
        let mut masked = Cow::Borrowed(rows);
        for (index, Row { key, version, .. }) in rows.iter().enumerate() {
            if let Some(version) = self.range_tombstones.hiding(key, version.at, Timestamp::MAX) {
                masked.to_mut()[index] = Row { key: key.clone(), version, value: Value::new() };
            }
        }
        masked
    }

    pub fn has_room_for_drops(&self, segment: &KeyRange) -> bool {
        self.range_tombstones.within(segment, Timestamp::ZERO, Timestamp::MAX).count() < MAX_PER_SEGMENT
    }

    /// Pending if it has only moved `check` on.
    pub(super) fn objection_to(
        &self,
        io: &Io,
        replica: &Replica,
        writes: &[RangeWrite],
        check: &mut DropCheck,
    ) -> Poll<Option<Reply>> {
        if let Some(objection) = writes.iter().find_map(|write| self.plain_objection_to(io, replica, write)) {
            return Poll::Ready(Some(objection));
        }
        may_have_changed(io.disk.store(), &io.tuning, writes, check)
            .map(|it| it.then_some(Reply::HistoryCollected))
    }

    fn plain_objection_to(&self, io: &Io, replica: &Replica, write: &RangeWrite) -> Option<Reply> {
        if write.file.is_some() {
            return (io.disk.space() >= Space::Low).then_some(Reply::NoRoom);
        }
        let objects = self.may_have_lost_keys(replica, &write.range, write.since)
            || !self.has_room_for_drops(&replica.range);
        objects.then_some(Reply::HistoryCollected)
    }

    /// Whether keys in `range` may have been deleted after `since` without leaving a tombstone of their own.
    pub(super) fn may_have_lost_keys(&self, replica: &Replica, range: &KeyRange, since: Timestamp) -> bool {
        since < replica.watermarks.tombstone_gc_ts
            || self.range_tombstones.within(range, since, Timestamp::MAX).next().is_some()
    }

    pub(super) fn apply_range(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        write: &RangeWrite,
        source: Option<Source>,
        decision: &Decision,
    ) {
        let Decision::Commit { at, .. } = *decision else { return };
        if let Some(file) = &write.file {
            return self.apply_file(io, replicas, (file, source), &write.range, at);
        }
        let tombstone = RangeTombstone { range: write.range.clone(), at };
        #[cfg(feature = "invariants")]
        io.facts.note(|| crate::io::Fact::Dropped { range: write.range.clone(), at });
        for start in Vec::from_iter(replicas.overlapping(&write.range).map(|it| it.range.start.clone())) {
            self.apply_tombstone(io, replicas.get_mut(&start).expect("it has just been found"), &tombstone);
        }
    }

    /// Stores a range tombstone, unless the cursor shows that it is here already, or not needed.
    pub(super) fn apply_tombstone(&mut self, io: &mut Io, replica: &mut Replica, tombstone: &RangeTombstone) {
        let (range, at) = (tombstone.range.intersect(&replica.range), tombstone.at);
        if replica.takes(at) && self.store_tombstone(io, replica, tombstone) {
            replica.note_version(io, &range.start, at);
            self.sleepers.wake_range(io, &range, at);
            for run in unwritten_since(io, range, at) {
                io.disk.write(self.tombstone_runs.note_dropped(run, at));
            }
        }
    }

    /// Returns whether it was news.
    pub(super) fn store_tombstone(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        tombstone: &RangeTombstone,
    ) -> bool {
        let (range, at) = (tombstone.range.intersect(&replica.range), tombstone.at);
        let batch = self.range_tombstones.insert(&RangeTombstone { range: range.clone(), at });
        if batch.is_empty() {
            return false;
        }
        self.validations.set_back_for(std::iter::once(range));
        self.mark(io, at);
        io.disk.write(batch);
        replica.last_activity_ts = replica.last_activity_ts.max(at);
        replica.void_comparison();
        true
    }
}

/// Whether a range that is to be dropped may have been written since the client looked. The search gives up after about a
/// minute's worth of the change index. Pending if it has passed many earlier rows of the first second, and has moved `check` on.
pub(super) fn may_have_changed(
    store: &dyn Store,
    tuning: &Tuning,
    writes: &[RangeWrite],
    check: &mut DropCheck,
) -> Poll<bool> {
    let allowance = Allowance::from_now(store, tuning);
    while let Some(RangeWrite { range, since, file: None }) = writes.get(check.passed)
        && !check.is_written
    {
        if allowance.is_used_up() {
            return Poll::Pending;
        }
        let index = Timeline { table: Table::ChangeIndex, range, after: *since, until: Timestamp::MAX };
        let found = |_: TimelineRow| {
            check.is_written = true;
            ControlFlow::Break(())
        };
        match index.scan_passing(tuning.page_rows, store, &check.cursor, found) {
            Some(cursor) if key_at(&cursor).is_none() => return Poll::Ready(true),
            Some(cursor) => check.cursor = cursor,
            None => (check.passed, check.cursor) = (check.passed + 1, Vec::new()),
        }
    }
    Poll::Ready(check.is_written)
}

/// The parts of `range` in which every stored version is below `at`, or none if that takes long to find out. The change
/// index must reach back to `at`.
fn unwritten_since(io: &Io, mut range: KeyRange, at: Timestamp) -> Vec<KeyRange> {
    let mut written = BTreeSet::<Key>::new();
    let mut allowance = 0..io.tuning.page_rows;
    let index =
        Timeline { table: Table::ChangeIndex, range: &range, after: at.previous(), until: Timestamp::MAX };
    let stopped_at = index.scan_passing(PAGES_PASSED * io.tuning.page_rows, io.disk.store(), &[], |entry| {
        written.insert(entry.key());
        if allowance.next().is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    if stopped_at.is_some() {
        return Vec::new();
    }
    let mut parts = Vec::new();
    for key in written {
        let below;
        (below, range) = range.around(&KeyRange::single(&key), Direction::Ascending);
        parts.push(below);
    }
    parts.push(range);
    parts.retain(|part| !part.is_empty());
    parts
}
