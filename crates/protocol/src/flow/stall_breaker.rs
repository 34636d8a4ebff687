//! A circuit breaker that keeps a segment which has lost its majority from taking the rest of the ring with it.
//!
//! The segment's requests wait until their deadlines. Under load there would be tens of thousands, which would
//! leave no room for any others, and would all fall on the segment together when it is back. So stuck requests are
//! counted apart, and once a node has a few, it refuses more for that segment. Those few find out when it serves
//! again.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::io::RequestId;
use crate::types::Instant;
use crate::wire::{View, ViewRef};

const STUCK_AFTER: Duration = Duration::from_secs(1);
const MOST_STUCK: usize = 16;
const MOST_BULK_BYTES: usize = 256 << 20;
/// Longer than a call waits between its repeats.
const STALLED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct StallBreaker {
    /// When each request came, until it counts as stuck.
    moving: FxHashMap<RequestId, Instant>,
    stuck: usize,
    /// The size of each bulk write. These wait where others are refused, so their memory needs a bound of its own.
    bulk: FxHashMap<RequestId, usize>,
    /// The segments in which a call has lately failed to reach a majority, and when.
    stalled: BTreeMap<ViewRef, Instant>,
}

impl StallBreaker {
    pub fn begin(&mut self, now: Instant, request: RequestId) {
        self.moving.insert(request, now);
    }

    pub fn end(&mut self, request: RequestId) {
        if self.moving.remove(&request).is_none() {
            self.stuck -= 1;
        }
        self.bulk.remove(&request);
    }

    /// Counts a request as a bulk write, if there is room for it.
    #[expect(clippy::disallowed_methods, reason = "a sum is the same in any order")]
    pub fn reserve_bulk(&mut self, request: RequestId, bytes: usize) -> bool {
        let has_room = self.bulk.values().sum::<usize>() < MOST_BULK_BYTES;
        if has_room {
            self.bulk.insert(request, bytes);
        }
        has_room
    }

    /// The number of requests that have been submitted and not yet answered.
    pub fn len(&self) -> usize {
        self.moving.len() + self.stuck
    }

    pub fn has_too_many_stuck(&self) -> bool {
        self.stuck >= MOST_STUCK
    }

    pub fn is_stalled(&self, view: &View) -> bool {
        self.stalled.contains_key(&view.name())
    }

    pub fn stuck(&self) -> usize {
        self.stuck
    }

    #[expect(clippy::disallowed_methods, reason = "the entries taken out are only counted")]
    pub fn tick(&mut self, now: Instant) {
        self.stuck += self.moving.extract_if(|_, came| now - *came >= STUCK_AFTER).count();
        self.stalled.retain(|_, noted| now - *noted < STALLED_FOR);
    }

    pub fn note_stall(&mut self, now: Instant, view: &View) {
        self.stalled.insert(view.name(), now);
    }

    pub fn note_majority(&mut self, view: &View) {
        if !self.stalled.is_empty() {
            self.stalled.remove(&view.name());
        }
    }
}
