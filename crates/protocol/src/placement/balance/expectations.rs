//! What a node has been told of the bulk loads that are coming to its segments.

use crate::io::Io;
use crate::replica::{Contents, Replica, Replicas};
use crate::types::presplit::{PLAN_LASTS, Phase};
use crate::types::{Key, KeyRange, RangeMap, Timestamp};
use crate::wire::Expected;

/// In units of `PLAN_LASTS`: for how long the segments of an abandoned load are gathered, so that they can merge.
const GATHERED_FOR: u32 = 30;
/// A node with so many seats splits no more for a plan, however many borders that has.
const MAX_SEATS: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Expectations {
    ranges: RangeMap<Expected>,
    /// As of the last tick.
    now: Timestamp,
    has_too_many_seats: bool,
}

impl Expectations {
    /// The later word on a range holds. But a tool that starts late must not set seats moving that another is loading.
    pub fn note(&mut self, news: &[Expected]) {
        for mut expected in news.iter().filter(|it| !it.range.is_empty()).cloned() {
            if self.ranges.overlapping(&expected.range).any(|known| known.until > expected.until) {
                continue;
            }
            let is_loading = |known: &Expected| {
                known.range == expected.range && known.phase == Phase::Load && self.now < known.until
            };
            if self.ranges.carve(&expected.range).iter().any(is_loading) && expected.phase == Phase::Spread {
                expected.phase = Phase::Load;
            }
            if expected.phase != Phase::Done {
                self.ranges.insert(expected);
            }
        }
    }

    /// Runs at every tick. `is_awaited` says whether a segment is on its way here.
    pub(super) fn review(&mut self, io: &mut Io, replicas: &Replicas, is_awaited: impl Fn(&Key) -> bool) {
        if self.ranges.len() == 0 {
            return;
        }
        let now = io.timestamp();
        self.now = now;
        self.has_too_many_seats = replicas.seats(io).count() >= MAX_SEATS;
        let is_here = |it: &Replica| {
            it.contents != Contents::Nothing || it.view.mentions(io.me.peer.id) || is_awaited(&it.range.start)
        };
        self.ranges.retain(|expected| {
            now < expected.until + PLAN_LASTS * GATHERED_FOR
                && replicas.overlapping(&expected.range).any(is_here)
        });
    }

    /// What a candidate for a seat in `range` needs to know.
    pub fn within(&self, range: &KeyRange) -> Vec<Expected> {
        let matters = |it: &&Expected| self.now < it.until || it.range.contains(&range.start);
        self.ranges.overlapping(range).filter(matters).cloned().collect()
    }

    fn live<'a>(&'a self, replica: &'a Replica) -> impl Iterator<Item = &'a Expected> {
        self.ranges.overlapping(&replica.range).filter(|expected| self.now < expected.until)
    }

    /// Whether the segment is shaped and placed by a plan, and not by what it holds so far. One that has far outgrown the
    /// plan is not.
    pub fn governs(&self, io: &Io, replica: &Replica) -> bool {
        let planned = self.live(replica).map(|expected| expected.bytes).reduce(u64::saturating_add);
        planned.is_some_and(|planned| {
            let most = planned.saturating_mul(2).max(io.tuning.min_segment_bytes);
            replica.stats.bytes <= most.min(io.tuning.max_segment_bytes)
        })
    }

    pub fn has_plan_for(&self, replica: &Replica) -> bool {
        self.live(replica).next().is_some()
    }

    pub fn is_abandoned(&self, replica: &Replica) -> bool {
        self.ranges.get(&replica.range.start).is_some_and(|expected| expected.until <= self.now)
    }

    pub(super) fn is_loading(&self, replica: &Replica) -> bool {
        self.live(replica).any(|expected| expected.phase == Phase::Load)
    }

    pub(super) fn bytes_to_come(&self, replica: &Replica) -> u64 {
        let planned = self.live(replica).map(|expected| expected.bytes).fold(0, u64::saturating_add);
        planned.saturating_sub(replica.stats.bytes)
    }

    /// Whether the seat may still move for what is to come, at the price of hardly any copying.
    pub fn is_spreadable(&self, replica: &Replica) -> bool {
        replica.stats.bytes < self.bytes_to_come(replica) / 16 && !self.is_loading(replica)
    }

    /// The next planned border that the segment lacks. The outermost come first, since they part it from any data.
    pub fn border(&self, io: &Io, replica: &Replica) -> Option<Key> {
        let inside = Vec::from_iter(self.live(replica));
        let (first, last) = inside.first().zip(inside.last())?;
        let planned = inside.iter().map(|expected| expected.bytes).fold(0, u64::saturating_add);
        if planned <= io.tuning.min_segment_bytes || self.has_too_many_seats {
            return None;
        }
        let borders =
            [Some(&first.range.start), last.range.end.key(), Some(&inside[inside.len() / 2].range.start)];
        borders.into_iter().flatten().find(|border| replica.range.is_divided_by(border)).cloned()
    }
}
