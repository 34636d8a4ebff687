//! Requests that walk through a timeline or through many rows wait here until a turn has room for them.
//!
//! Short walks have a queue of their own, so that watches of the present do not wait behind catch-ups.
//! Every request passes that first.

use std::collections::VecDeque;

use super::incoming::Incoming;
use crate::flow::WalkBudget;
use crate::replica::{count_buckets, is_long_walk};
use crate::types::encoded_size;
use crate::wire::{Caller, Cost, Request};

/// Any more long walks are lost, and will be repeated. So are short ones beyond these bytes.
const MAX_QUEUED: usize = 4096;
const MAX_WAITING_BYTES: usize = 32 << 20;
/// A turn begins no further short walk once they have passed so many buckets. Each of a node's feeds may ask for one at once.
const BUCKETS_PER_TURN: u64 = 4096;
/// Nor does it begin any walk once they have visited so many rows. Those that have waited get as many again, or newcomers
/// would starve them.
const VISITS_PER_TURN: usize = 1 << 15;

#[derive(Debug, Default)]
pub(in crate::node) struct WalkQueue {
    short: ShortWalks,
    long: LongWalks,
    is_draining: bool,
}

impl WalkQueue {
    /// Keeps a request that has to wait, and gives any other back.
    pub fn hold(&mut self, incoming: Incoming) -> Option<Incoming> {
        // A learner that heard nothing would begin again, and queue up behind its own walks.
        if matches!(incoming.request, Request::Ping { marker: Some(_), .. }) {
            return Some(incoming);
        }
        self.long.hold(self.short.hold(incoming)?)
    }

    pub fn holds(&self, caller: Caller) -> bool {
        self.short.waiting.iter().chain(&self.long.waiting).any(|waiting| waiting.caller == caller)
    }

    /// The next request that this turn has room for.
    pub fn next(&mut self) -> Option<Incoming> {
        if !std::mem::replace(&mut self.is_draining, true) {
            self.short.visits = 0;
        }
        // Half is kept for the short walks.
        (self.short.visits < VISITS_PER_TURN / 2)
            .then(|| self.long.next())
            .flatten()
            .or_else(|| std::iter::from_fn(|| self.short.next()).find_map(|it| self.long.hold(it)))
    }

    pub fn note_visits(&mut self, rows: usize) {
        self.short.visits += rows;
    }

    pub fn is_empty(&self) -> bool {
        self.short.waiting.is_empty() && self.long.waiting.is_empty()
    }

    pub fn end_turn(&mut self) {
        (self.short.buckets_this_turn, self.short.visits, self.is_draining) = (0, 0, false);
        self.long.budget = WalkBudget::default();
    }
}

#[derive(Debug, Default)]
struct ShortWalks {
    waiting: VecDeque<Incoming>,
    bytes: usize,
    buckets_this_turn: u64,
    /// Those of long walks too.
    visits: usize,
}

impl ShortWalks {
    fn hold(&mut self, incoming: Incoming) -> Option<Incoming> {
        let buckets = buckets_of_short_walk(&incoming.request);
        let may_go = match &incoming.request {
            // It must not overtake the request that it follows.
            Request::Ping { .. } => self.waiting.is_empty(),
            request if may_visit_many_rows(request) && self.visits >= VISITS_PER_TURN => false,
            _ => buckets == 0 || self.waiting.is_empty() && self.has_room(),
        };
        if may_go {
            self.buckets_this_turn += buckets;
            return Some(incoming);
        }
        if self.bytes < MAX_WAITING_BYTES {
            self.bytes += weigh(&incoming);
            self.waiting.push_back(incoming);
        }
        None
    }

    fn next(&mut self) -> Option<Incoming> {
        let next = self.has_room().then(|| self.waiting.pop_front())??;
        self.bytes -= weigh(&next);
        self.buckets_this_turn += buckets_of_short_walk(&next.request);
        Some(next)
    }

    fn has_room(&self) -> bool {
        self.buckets_this_turn < BUCKETS_PER_TURN && self.visits < VISITS_PER_TURN
    }
}

#[derive(Debug, Default)]
struct LongWalks {
    waiting: VecDeque<Incoming>,
    budget: WalkBudget,
}

impl LongWalks {
    fn hold(&mut self, incoming: Incoming) -> Option<Incoming> {
        let may_go = match &incoming.request {
            Request::Ping { .. } => self.waiting.is_empty(),
            request => !walks_far(request) || self.waiting.is_empty() && self.budget.take(),
        };
        if may_go {
            return Some(incoming);
        }
        if self.waiting.len() < MAX_QUEUED {
            self.waiting.push_back(incoming);
        }
        None
    }

    fn next(&mut self) -> Option<Incoming> {
        self.waiting.pop_front_if(|next| !walks_far(&next.request) || self.budget.take())
    }
}

fn weigh(incoming: &Incoming) -> usize {
    size_of::<Incoming>() + encoded_size(&incoming.segment) + encoded_size(&incoming.request)
}

pub(in crate::node) fn may_visit_many_rows(request: &Request) -> bool {
    !matches!(request.traits().cost, Cost::Light | Cost::Commit)
}

/// Zero for a request that takes no short walk.
fn buckets_of_short_walk(request: &Request) -> u64 {
    match request.traits().cost {
        Cost::Timeline(after, until) if !is_long_walk(after, until) => count_buckets(after, until),
        Cost::Present => 2,
        Cost::Light
        | Cost::Commit
        | Cost::Page
        | Cost::Walk
        | Cost::Timeline(..)
        | Cost::CopiedTimeline(..) => 0,
    }
}

fn walks_far(request: &Request) -> bool {
    match request.traits().cost {
        Cost::Timeline(after, until) | Cost::CopiedTimeline(after, until) => is_long_walk(after, until),
        Cost::Walk => true,
        Cost::Light | Cost::Commit | Cost::Page | Cost::Present => false,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::types::{KeyRange, NodeId, Peer, Timestamp};
    use crate::wire::{CallId, Caller, TaskId, View};

    #[test]
    fn requests_that_visit_many_rows_wait_for_a_turn_with_room() {
        let (range, at) = (KeyRange::ALL, Timestamp::ZERO);
        let peer = Peer { id: NodeId(0), address: (Ipv4Addr::LOCALHOST, 0).into() };
        for request in [Request::DigestedRows { range, at }, Request::Repair { rows: [].into(), at }] {
            let (mut queue, segment) = (WalkQueue::default(), View::placeholder(KeyRange::ALL).name());
            queue.note_visits(VISITS_PER_TURN);
            assert!(
                queue
                    .hold(Incoming {
                        caller: Caller { peer, call: CallId { task: TaskId(0), serial: 0, epochs_later: 0 } },
                        segment,
                        request
                    })
                    .is_none()
            );
            queue.end_turn();
            assert!(queue.next().is_some());
        }
    }
}
