//! Bounds the work that a node's watches of wide ranges cause. Each asks all its segments every few seconds even while
//! nothing is written, and a client may have thousands.
//!
//! The feeds that wait are served by weighted fair queueing (Demers, Keshav and Shenker, 1989), so one of ten segments does
//! not wait for thousands that are a hundred times as wide.

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Instant, KeyRange};
use crate::wire::TaskId;

const SEGMENTS_A_SECOND: u32 = 12_000;
/// The budget of so much time can be used at once.
const BURST: Duration = Duration::from_millis(40);
/// What a wide range counts as at least, while some of its views are unknown.
const UNKNOWN_SEGMENTS: usize = 256;
/// The steps in which the virtual time counts one segment.
const TICKS_PER_SEGMENT: u64 = 1 << 20;

/// How many segments `range` has, if that is more than `few`. Pending only while it may yet turn out to be narrow.
pub(super) fn count_if_wide(cx: &mut Context, range: &KeyRange, few: usize) -> Poll<Option<usize>> {
    if range.only_key().is_some() {
        return Poll::Ready(None);
    }
    let Poll::Ready(tiles) = cx.tile(range) else {
        let known = cx.peers.views.views_in(range).count();
        return if known > few { Poll::Ready(Some(known.max(UNKNOWN_SEGMENTS))) } else { Poll::Pending };
    };
    Poll::Ready(Some(tiles.len()).filter(|&segments| segments > few))
}

/// As far as their views are known.
pub(super) fn count_segments(cx: &Context, ranges: &[KeyRange]) -> usize {
    ranges.iter().map(|range| cx.peers.views.views_in(range).count()).sum()
}

#[derive(Debug, Default)]
pub(super) struct Allowance {
    /// When all that has been spent will have been earned.
    paid_at: Instant,
}

impl Allowance {
    pub fn has_room(&self, now: Instant) -> bool {
        self.paid_at <= now + BURST
    }

    pub fn spend(&mut self, now: Instant, segments: usize) {
        self.paid_at = self.paid_at.max(now) + Duration::from_secs(segments as u64) / SEGMENTS_A_SECOND;
    }

    pub fn poll_room(&self, io: &mut Io) -> Poll<()> {
        if self.has_room(io.now) {
            Poll::Ready(())
        } else {
            io.sleep_until(io.now + (self.paid_at - (io.now + BURST)))
        }
    }
}

/// A feed's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// The virtual time at which it would be done, if all who wait were served side by side.
    finishes: u64,
    feed: TaskId,
    segments: usize,
}

#[derive(Debug, Default)]
pub(super) struct WideQueue {
    allowance: Allowance,
    /// Only the first keeps asking.
    places: BTreeSet<Place>,
    virtual_time: u64,
    has_moved: bool,
}

impl WideQueue {
    pub fn join(&mut self, io: &Io, segments: usize) -> Place {
        let finishes = self.virtual_time + segments as u64 * TICKS_PER_SEGMENT;
        let place = Place { finishes, feed: io.running.task, segments };
        self.places.insert(place);
        place
    }

    /// Ready once the feed may sweep, and has left the queue. It must then spend what that takes.
    pub fn poll_turn(&mut self, io: &mut Io, place: Place) -> Poll<()> {
        if self.places.first() != Some(&place) {
            return Poll::Pending;
        }
        ready!(self.allowance.poll_room(io));
        self.virtual_time += place.segments as u64 * TICKS_PER_SEGMENT / self.places.len() as u64;
        self.leave(place);
        Poll::Ready(())
    }

    pub fn spend(&mut self, now: Instant, segments: usize) {
        self.allowance.spend(now, segments);
    }

    pub fn leave(&mut self, place: Place) {
        self.has_moved |= self.places.first() == Some(&place);
        self.places.remove(&place);
        if self.places.is_empty() {
            self.virtual_time = 0;
        }
    }

    /// The feed that has to be run, since it has become the first.
    pub fn take_woken(&mut self) -> Option<TaskId> {
        std::mem::take(&mut self.has_moved).then(|| self.places.first().map(|place| place.feed))?
    }
}
