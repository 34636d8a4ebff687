//! What a node has been told of the bulk loads that are coming to its segments.

use std::cmp::Reverse;

use crate::io::Io;
use crate::replica::{Contents, Replica, Replicas};
use crate::types::presplit::{MAX_BORDER_BYTES, MAX_PLANNED_SEGMENTS, PLAN_LASTS, Phase};
use crate::types::{Key, KeyRange, RangeMap, Timestamp, encoded_size};
use crate::wire::Expected;

/// In units of `PLAN_LASTS`: for how long the segments of an abandoned load are gathered, so that they can merge.
const GATHERED_FOR: u32 = 30;
/// A node with so many seats splits no more for a plan, however many borders that has.
const MAX_SEATS: usize = 1024;
/// Every heartbeat names its segment's border, so a seat counts once more for each so many bytes of that.
const BORDER_BYTES_PER_SEAT: usize = 256;
/// What a range takes in memory besides its borders.
const RANGE_BYTES: usize = 256;
/// A node keeps this much, which is two of the largest plans.
const MAX_BYTES: usize = 2 * (MAX_BORDER_BYTES + MAX_PLANNED_SEGMENTS * RANGE_BYTES);
/// An invitation is repeated twice a second, and a repair waits for it.
const BYTES_PER_INVITATION: usize = 32 << 10;

#[derive(Debug, Default)]
pub(crate) struct Expectations {
    ranges: RangeMap<Expected>,
    /// What they take at most.
    bytes: usize,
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
            // It may cut another range in two, which then has its borders once more.
            self.bytes += 2 * weigh(&expected);
            if self.ranges.carve(&expected.range).iter().any(is_loading) && expected.phase == Phase::Spread {
                expected.phase = Phase::Load;
            }
            if expected.phase != Phase::Done {
                self.ranges.insert(expected);
            }
        }
        if self.bytes > MAX_BYTES + MAX_BYTES / 4 {
            self.trim();
        }
    }

    /// Plans are only hints. The lapsed ones go first, and then those with the longest borders.
    fn trim(&mut self) {
        self.bytes = self.ranges.iter().map(weigh).sum();
        if self.bytes <= MAX_BYTES {
            return;
        }
        let mut kept = Vec::from_iter(self.ranges.iter().cloned());
        kept.sort_by_key(|it| (it.until <= self.now, weigh(it), Reverse(it.until)));
        while self.bytes > MAX_BYTES
            && let Some(dropped) = kept.pop()
        {
            self.bytes -= weigh(&dropped);
            self.ranges.carve(&dropped.range);
        }
    }

    /// Runs at every tick. `is_awaited` says whether a segment is on its way here.
    pub(super) fn review(&mut self, io: &mut Io, replicas: &Replicas, is_awaited: impl Fn(&Key) -> bool) {
        if self.ranges.len() == 0 {
            return;
        }
        let now = io.timestamp();
        self.now = now;
        let seats = replicas.seats(io).map(|(seat, _)| 1 + seat.range.start.len() / BORDER_BYTES_PER_SEAT);
        self.has_too_many_seats = seats.sum::<usize>() >= MAX_SEATS;
        let is_here = |it: &Replica| {
            it.contents != Contents::Nothing || it.view.mentions(io.me.peer.id) || is_awaited(&it.range.start)
        };
        self.ranges.retain(|expected| {
            now < expected.until + PLAN_LASTS * GATHERED_FOR
                && replicas.overlapping(&expected.range).any(is_here)
        });
    }

    /// What a candidate for a seat in `range` needs to know. If that is much, neighbours are joined, and it learns their borders
    /// when the plan is repeated.
    pub fn within(&self, range: &KeyRange) -> Vec<Expected> {
        let abandoned = self.ranges.get(&range.start).filter(|it| it.until <= self.now);
        let live = Vec::from_iter(self.ranges.overlapping(range).filter(|it| self.now < it.until));
        let longest = live.iter().map(encoded_size).max().unwrap_or(1);
        let together = live.len().div_ceil(BYTES_PER_INVITATION.div_ceil(longest)).max(1);
        let joined = live.chunks(together).filter_map(|run| run.iter().copied().cloned().reduce(join));
        abandoned.cloned().into_iter().chain(joined).collect()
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

fn weigh(Expected { range, .. }: &Expected) -> usize {
    RANGE_BYTES + range.start.len() + range.end.key().map_or(0, |end| end.len())
}

fn join(lower: Expected, upper: Expected) -> Expected {
    Expected {
        range: lower.range.hull(&upper.range),
        bytes: lower.bytes.saturating_add(upper.bytes),
        phase: if lower.phase == Phase::Load { Phase::Load } else { upper.phase },
        // It must not replace the ranges themselves, where those are known.
        until: lower.until.min(upper.until).previous(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(name: usize, ranges: usize, padding: usize) -> Vec<Expected> {
        let border = |number: usize| format!("{name:03}/{number:05}{}", "x".repeat(padding));
        Vec::from_iter((0..ranges).map(|number| Expected {
            range: KeyRange::new(border(2 * number), border(2 * number + 1)),
            bytes: 1,
            phase: Phase::Spread,
            until: Timestamp(1 << 20),
        }))
    }

    #[test]
    fn plans_with_long_borders_neither_pile_up_nor_crowd_out_an_ordinary_one() {
        let mut known = Expectations::default();
        let ordinary = plan(0, MAX_PLANNED_SEGMENTS, 20);
        known.note(&ordinary);
        (1..20).for_each(|name| known.note(&plan(name, 500, 4000)));
        assert!(known.ranges.iter().map(encoded_size).sum::<usize>() < 20 << 20);
        assert!(ordinary.iter().all(|it| known.ranges.get(&it.range.start).is_some()));
    }

    #[test]
    fn an_invitation_is_short_and_tells_of_all_the_bytes_to_come() {
        for (ranges, padding) in [(1, 4000), (500, 4000), (MAX_PLANNED_SEGMENTS, 0)] {
            let mut known = Expectations::default();
            known.note(&plan(0, ranges, padding));
            let told = known.within(&KeyRange::ALL);
            assert!(encoded_size(&told) < 64 << 10, "{} bytes", encoded_size(&told));
            assert_eq!(told.iter().map(|it| it.bytes).sum::<u64>(), ranges as u64);
            known.note(&told);
            assert_eq!(known.ranges.len(), ranges);
        }
    }
}
