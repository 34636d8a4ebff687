//! The clients' requests that this node has yet to answer, and how many of them are in progress in each segment.
//!
//! It also notes which segments have lost their majorities. Requests for those wait until their deadlines. Under load
//! there would be thousands, which would all fall on the segment together when it is back. So once a few are stuck,
//! such a segment gets no more. Those few find out when it serves again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::io::RequestId;
use crate::types::config::SpareMemory;
use crate::types::{Instant, Key};
use crate::wire::{View, ViewRef};

const STUCK_AFTER: Duration = Duration::from_secs(1);
const MAX_STUCK: usize = 16;
/// Longer than a call waits between its repeats.
const STALLED_FOR: Duration = Duration::from_secs(2);
/// For all large requests together.
const MAX_RESERVED_BYTES: usize = 256 << 20;
/// Requests of up to the first size have the second to themselves, so that one huge request that is stuck does not keep them out.
const MODEST_BYTES: usize = 4 << 20;
const BYTES_FOR_MODEST: usize = 32 << 20;
/// A node with fewer requests in each tick for this long has no clients to speak of.
const REQUESTS_WHEN_BUSY: usize = 12;
const QUIET_AFTER: Duration = Duration::from_secs(4);

/// Segments, by their first keys.
pub(crate) type Segments = SmallVec<[Key; 1]>;

#[derive(Debug, Default)]
struct OpenRequest {
    came: Instant,
    is_stuck: bool,
    is_shared_page: bool,
    is_bulk: bool,
    is_write: bool,
    segments: Segments,
    reserved_bytes: usize,
}

fn if_modest(bytes: usize) -> usize {
    if bytes <= MODEST_BYTES { bytes } else { 0 }
}

#[derive(Debug, Default)]
pub(crate) struct OpenRequests {
    requests: FxHashMap<RequestId, OpenRequest>,
    /// The reads, and the writes.
    in_segment: FxHashMap<Key, [usize; 2]>,
    stuck: usize,
    /// How many wait for shared pages. They cost the replicas next to nothing, so they take no place in a segment's window.
    pub shared_pages: usize,
    begun_this_tick: usize,
    busy_until: Instant,
    bulk: usize,
    reserved_bytes: usize,
    reserved_by_modest: usize,
    largest_stuck: usize,
    /// The segments in which a call has lately failed to reach a majority, and when.
    stalled: BTreeMap<ViewRef, Instant>,
}

impl OpenRequests {
    pub fn begin(&mut self, now: Instant, request: RequestId) {
        self.requests.insert(request, OpenRequest { came: now, ..OpenRequest::default() });
        self.begun_this_tick += 1;
    }

    pub fn has_clients(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// The request takes a place in the window of each of these segments.
    pub fn enter(&mut self, request: RequestId, segments: Segments, is_write: bool) {
        let Some(open) = self.requests.get_mut(&request) else { return };
        for segment in &segments {
            self.in_segment.entry(segment.clone()).or_default()[usize::from(is_write)] += 1;
        }
        (open.segments, open.is_write) = (segments, is_write);
    }

    pub fn enter_as_shared_page(&mut self, request: RequestId) {
        if let Some(open) = self.requests.get_mut(&request) {
            open.is_shared_page = true;
            self.shared_pages += 1;
        }
    }

    pub fn enter_as_bulk(&mut self, request: RequestId) {
        if let Some(open) = self.requests.get_mut(&request) {
            open.is_bulk = true;
            self.bulk += 1;
        }
    }

    /// Sets memory aside for a large request, if there is room. There always is for one, even beside a few modest ones.
    /// If it `avoids_outage`, the largest one that is stuck does not keep it out.
    pub fn reserve(
        &mut self,
        request: RequestId,
        bytes: usize,
        spare: SpareMemory,
        avoids_outage: bool,
    ) -> bool {
        let Some(open) = self.requests.get_mut(&request) else { return true };
        let others = self.reserved_bytes - open.reserved_bytes;
        let modest_others = self.reserved_by_modest - if_modest(open.reserved_bytes);
        let budget = spare.budget(MAX_RESERVED_BYTES);
        let excused = if avoids_outage && spare == SpareMemory::PLENTY { self.largest_stuck } else { 0 };
        let has_room = others < spare.budget(BYTES_FOR_MODEST)
            || others.saturating_sub(excused).max(bytes) < budget
            || others < budget && others + bytes <= spare.0
            || bytes <= MODEST_BYTES && modest_others < spare.budget(BYTES_FOR_MODEST);
        if has_room {
            self.reserved_by_modest = modest_others + if_modest(bytes);
            open.reserved_bytes = bytes;
            self.reserved_bytes = others + bytes;
        }
        has_room
    }

    pub fn has_bulk(&self) -> bool {
        self.bulk > 0
    }

    pub fn end(&mut self, request: RequestId) {
        let Some(open) = self.requests.remove(&request) else { return };
        self.stuck -= usize::from(open.is_stuck);
        self.shared_pages -= usize::from(open.is_shared_page);
        self.bulk -= usize::from(open.is_bulk);
        self.reserved_bytes -= open.reserved_bytes;
        self.reserved_by_modest -= if_modest(open.reserved_bytes);
        if open.is_stuck && open.reserved_bytes >= self.largest_stuck {
            self.largest_stuck = 0;
        }
        self.free_places(open.segments, open.is_write);
    }

    /// For a write that has gone to a combiner. That has one batch in progress however many wait, and bounds its own queue.
    pub fn leave_windows(&mut self, request: RequestId) {
        let Some(open) = self.requests.get_mut(&request) else { return };
        let (segments, is_write) = (std::mem::take(&mut open.segments), open.is_write);
        self.free_places(segments, is_write);
    }

    fn free_places(&mut self, segments: Segments, is_write: bool) {
        for segment in segments {
            if let Entry::Occupied(mut count) = self.in_segment.entry(segment) {
                count.get_mut()[usize::from(is_write)] -= 1;
                if *count.get() == [0, 0] {
                    count.remove();
                }
            }
        }
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    #[expect(clippy::disallowed_methods, reason = "a set has its own order")]
    pub fn ids(&self) -> BTreeSet<RequestId> {
        self.requests.keys().copied().collect()
    }

    #[expect(clippy::disallowed_methods, reason = "each segment is dealt with by itself")]
    pub fn by_segment(&self) -> impl Iterator<Item = (&Key, usize)> {
        self.in_segment.iter().map(|(segment, [reads, writes])| (segment, reads + writes))
    }

    pub fn in_segment(&self, segment: &Key) -> usize {
        self.in_segment.get(segment).map_or(0, |[reads, writes]| reads + writes)
    }

    pub fn of_kind_in(&self, segment: &Key, is_write: bool) -> usize {
        self.in_segment.get(segment).map_or(0, |counts| counts[usize::from(is_write)])
    }

    pub fn has_too_many_stuck(&self) -> bool {
        self.stuck >= MAX_STUCK
    }

    pub fn is_any_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub fn is_stalled(&self, view: &View) -> bool {
        self.stalled.contains_key(&view.name())
    }

    #[expect(clippy::disallowed_methods, reason = "the requests are only counted")]
    pub fn tick(&mut self, now: Instant) {
        for open in self.requests.values_mut().filter(|open| !open.is_stuck && now - open.came >= STUCK_AFTER)
        {
            open.is_stuck = true;
            self.stuck += 1;
        }
        let stuck = self.requests.values().filter(|open| open.is_stuck);
        self.largest_stuck = stuck.map(|open| open.reserved_bytes).max().unwrap_or(0);
        if std::mem::take(&mut self.begun_this_tick) >= REQUESTS_WHEN_BUSY {
            self.busy_until = now + QUIET_AFTER;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_request_leaves_room_for_some_modest_ones() {
        let mut open = OpenRequests::default();
        let mut reserve = |number, bytes| {
            open.begin(Instant(0), RequestId(number));
            open.reserve(RequestId(number), bytes, SpareMemory::PLENTY, false)
        };
        assert!(reserve(0, MAX_RESERVED_BYTES) && !reserve(1, 2 * MODEST_BYTES));
        assert_eq!((2..100).filter(|&number| reserve(number, 1 << 20)).count(), BYTES_FOR_MODEST >> 20);
    }

    fn admits(open: &mut OpenRequests, number: u64, mib: usize, avoids_outage: bool) -> bool {
        open.begin(Instant(0), RequestId(number));
        open.reserve(RequestId(number), mib << 20, SpareMemory::PLENTY, avoids_outage)
    }

    #[test]
    fn a_huge_request_need_not_be_alone() {
        for (other, huge) in [(1, 600), (100, 300)] {
            let open = &mut OpenRequests::default();
            assert!(admits(open, 0, other, false) && admits(open, 1, huge, false));
            assert!(!admits(open, 2, huge, false));
        }
    }

    #[test]
    fn a_huge_request_that_is_stuck_keeps_out_only_those_that_share_its_outage() {
        let open = &mut OpenRequests::default();
        assert!(admits(open, 0, 300, false));
        open.tick(Instant(0) + STUCK_AFTER);
        assert!(!admits(open, 1, 8, false));
        assert_eq!((2..100).filter(|&number| admits(open, number, 8, true)).count(), 32);
        open.end(RequestId(0));
        assert!(!admits(open, 100, 8, true), "the budget is full");
    }
}
