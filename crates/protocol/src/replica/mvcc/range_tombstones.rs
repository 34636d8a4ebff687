//! The range tombstones on this node's disk, which are all kept in memory too.
//!
//! The versions that they hide stay where they are, for readers of the past. A tombstone is stored before any row that
//! a copy brings from under it, and is forgotten only once those rows are gone.

use serde::{Deserialize, Serialize};

use super::run_table::{RunTable, SavedRun};
use crate::types::{Change, Direction, Key, KeyRange, Ranged, Store, Timestamp};
use crate::wire::{RangeTombstone, Version};

/// A range whose keys have all been dropped at the same timestamps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DroppedRange {
    range: KeyRange,
    /// They ascend, and there is at least one.
    times: Vec<Timestamp>,
}

impl Ranged for DroppedRange {
    fn range(&self) -> &KeyRange {
        &self.range
    }

    fn set_range(&mut self, range: KeyRange) {
        self.range = range;
    }
}

impl SavedRun for DroppedRange {
    const PREFIX: &'static [u8] = b"dropped/";
}

impl DroppedRange {
    fn times_up_to(&self, until: Timestamp) -> &[Timestamp] {
        &self.times[..self.times.partition_point(|&at| at <= until)]
    }
}

#[derive(Debug)]
pub(crate) struct RangeTombstones(RunTable<DroppedRange>);

impl RangeTombstones {
    pub fn load(store: &dyn Store) -> Self {
        Self(RunTable::load(store))
    }

    /// What a reader at `at` must see instead of the key's version, which was `written` then, if that is hidden.
    pub fn hiding(&self, key: &[u8], written: Timestamp, at: Timestamp) -> Option<Version> {
        if self.is_empty() {
            return None;
        }
        let &latest = self.0.get(&Key::copy_from_slice(key))?.times_up_to(at).last()?;
        (written < latest).then(|| Version::tombstone(latest))
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == 0
    }

    pub fn overlap(&self, range: &KeyRange) -> bool {
        self.0.overlapping(range).next().is_some()
    }

    /// Those above `after` and up to `until`, as far as they lie in `range`, in key order. One may come in several pieces.
    pub fn within<'a>(
        &'a self,
        range: &'a KeyRange,
        after: Timestamp,
        until: Timestamp,
    ) -> impl Iterator<Item = RangeTombstone> {
        self.0.overlapping(range).flat_map(move |dropped| {
            let times = dropped.times_up_to(until).iter().rev().take_while(move |&&at| at > after);
            times.map(|&at| RangeTombstone { range: dropped.range.intersect(range), at })
        })
    }

    /// The whole pieces that overlap `range`, each with its timestamps up to `until`, which ascend.
    pub fn pieces_over<'a>(
        &'a self,
        range: &'a KeyRange,
        until: Timestamp,
    ) -> impl Iterator<Item = (&'a KeyRange, &'a [Timestamp])> {
        self.0.overlapping(range).map(move |dropped| (&dropped.range, dropped.times_up_to(until)))
    }

    /// The batch saves it, and is empty if it was known.
    #[must_use]
    pub fn insert(&mut self, RangeTombstone { range, at }: &RangeTombstone) -> Vec<Change> {
        self.change(range, |times| {
            if let Err(place) = times.binary_search(at) {
                times.insert(place, *at);
            }
        })
    }

    /// The batch must not be written before the rows that they hide are deleted.
    #[must_use]
    pub fn forget(&mut self, range: &KeyRange, until: Timestamp) -> Vec<Change> {
        self.change(range, |times| times.retain(|&at| at > until))
    }

    fn change(&mut self, range: &KeyRange, change: impl Fn(&mut Vec<Timestamp>)) -> Vec<Change> {
        let (mut pieces, mut rest) = (Vec::new(), range.clone());
        for known in self.0.carve(range) {
            let gap;
            (gap, rest) = rest.around(&known.range, Direction::Ascending);
            pieces.extend([DroppedRange { range: gap, times: Vec::new() }, known]);
        }
        pieces.push(DroppedRange { range: rest, times: Vec::new() });
        for mut piece in pieces {
            change(&mut piece.times);
            if !piece.range.is_empty() && !piece.times.is_empty() {
                self.join_neighbours(piece);
            }
        }
        self.0.take_unsaved()
    }

    /// A copy brings a tombstone in as many pieces as it has chunks.
    fn join_neighbours(&mut self, mut piece: DroppedRange) {
        let neighbours =
            [self.0.below(&piece.range.start), piece.range.end.key().and_then(|end| self.0.get(end))];
        for neighbour in neighbours.into_iter().flatten().filter(|it| it.times == piece.times) {
            piece.range = piece.range.hull(&neighbour.range);
        }
        self.0.carve(&piece.range);
        self.0.insert(piece);
    }
}
