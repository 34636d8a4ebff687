//! Where in the key space the seats of some other nodes lie.
//!
//! A descriptor only names the version of its node's [`Holdings`]. They are fetched when that changes, so a calm ring sends none.
//! Together they are a sample of all seats, which gives every key a *place*: the bytes that the mean node holds below it. So
//! distances between seats can be measured without understanding any key.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::io::Io;
use crate::types::{Instant, Key, NodeId};
use crate::wire::{Holdings, Message, NodeDescriptor};

/// With fewer nodes in the sample, any contact is added to it. Partners alone may all hold the same stretch of keys.
const SAMPLE: usize = 64;
const FETCHES_PER_TICK: usize = 16;
/// In probe intervals.
const FETCH_AGAIN_AFTER: u32 = 2;
/// In probe intervals. In a large ring, a node is a contact only now and then.
const FORGET_AFTER: u32 = 120;
/// A node's holdings get a new version once this fraction of their bytes differs.
const CHANGE_DIVISOR: u64 = 128;

/// A seat's place and its bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Point {
    pub place: f64,
    pub bytes: f64,
}

#[derive(Clone, Debug, Default)]
struct Sampled {
    holdings: Arc<Holdings>,
    /// As of the last tick.
    points: Vec<Point>,
    seen_at: Instant,
    asked_at: Instant,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SeatMap {
    /// This node is one of them.
    nodes: BTreeMap<NodeId, Sampled>,
    /// The nodes whose holdings differ from those in `seats`.
    changed: Vec<NodeId>,
    /// The first key, the node and the bytes of every seat in the sample, in order.
    seats: Vec<(Key, NodeId, u64)>,
    /// The place at which each of them begins, and then that at which the last ends.
    places: Vec<f64>,
    /// The size of the seat that the typical byte lies in.
    typical_seat: f64,
}

impl SeatMap {
    pub fn holdings_of(&self, node: NodeId) -> Option<&Arc<Holdings>> {
        self.nodes.get(&node).map(|sampled| &sampled.holdings)
    }

    pub fn learn(&mut self, now: Instant, node: NodeId, holdings: Arc<Holdings>) {
        let sampled = self.nodes.entry(node).or_default();
        sampled.seen_at = now;
        if sampled.holdings.version != holdings.version {
            sampled.holdings = holdings;
            self.changed.push(node);
        }
    }

    /// Takes in this node's own `seats`, unless they have hardly changed.
    pub(super) fn publish(&mut self, io: &mut Io, seats: Vec<(Key, u64)>) {
        let own = self.nodes.entry(io.me.peer.id).or_default();
        own.seen_at = io.now;
        let mut holdings = Holdings { version: 0, seats };
        let slight = (holdings.bytes() / CHANGE_DIVISOR).max(io.tuning.min_segment_bytes / 4);
        if holdings.difference_from(&own.holdings) > slight {
            holdings.version = if holdings.seats.is_empty() { 0 } else { io.rng.u32(1..) };
            self.learn(io.now, io.me.peer.id, Arc::new(holdings));
        }
    }

    /// Runs at every tick. Asks the `live` contacts that are in the sample, or are wanted there, for holdings that have changed.
    pub(super) fn review(
        &mut self,
        io: &mut Io,
        live: &[&NodeDescriptor],
        is_wanted: impl Fn(&NodeDescriptor) -> bool,
    ) {
        let (now, interval) = (io.now, io.tuning.probe_interval);
        let mut outdated = Vec::new();
        for &node in live {
            if self.nodes.len() >= SAMPLE && !self.nodes.contains_key(&node.peer.id) && !is_wanted(node) {
                continue;
            }
            let sampled = self.nodes.entry(node.peer.id).or_default();
            sampled.seen_at = now;
            if sampled.holdings.version != node.terms.holdings_version
                && now - sampled.asked_at >= interval * FETCH_AGAIN_AFTER
            {
                outdated.push((sampled.asked_at, node.peer));
            }
        }
        outdated.sort_by_key(|(asked_at, _)| *asked_at);
        for (_, peer) in outdated.into_iter().take(FETCHES_PER_TICK) {
            self.nodes.entry(peer.id).or_default().asked_at = now;
            io.send(peer, Message::AskHoldings);
        }
        let gone = self.nodes.extract_if(.., |_, sampled| now - sampled.seen_at > interval * FORGET_AFTER);
        self.changed.extend(gone.map(|(node, _)| node));
        if !self.changed.is_empty() {
            self.merge_changes();
            self.measure(io.tuning.max_segment_bytes);
        }
    }

    fn merge_changes(&mut self) {
        self.changed.sort_unstable();
        self.changed.dedup();
        self.seats.retain(|(_, node, _)| self.changed.binary_search(node).is_err());
        for node in self.changed.drain(..) {
            let seats = self.nodes.get(&node).into_iter().flat_map(|sampled| &sampled.holdings.seats);
            self.seats.extend(seats.map(|(start, bytes)| (start.clone(), node, *bytes)));
        }
        // A stable sort is quick on what is mostly in order.
        self.seats.sort_by(|a, b| a.0.cmp(&b.0));
    }

    fn measure(&mut self, max_segment_bytes: u64) {
        self.nodes.values_mut().for_each(|sampled| sampled.points.clear());
        let holders = self.nodes.values().filter(|sampled| !sampled.holdings.seats.is_empty()).count() as f64;
        let (mut place, mut squares) = (0.0, 0.0);
        self.places = vec![place];
        for segment in self.seats.chunk_by(|a, b| a.0 == b.0) {
            let start = place;
            for &(_, _, bytes) in segment {
                place += bytes as f64 / holders;
                squares += bytes as f64 / holders * bytes.min(max_segment_bytes) as f64;
                self.places.push(place);
            }
            for (_, node, bytes) in segment {
                let point = Point { place: start.midpoint(place), bytes: *bytes as f64 };
                self.nodes.entry(*node).or_default().points.push(point);
            }
        }
        self.typical_seat = squares / place.max(1.0);
    }

    /// For the segment that begins at `start`.
    pub(super) fn point(&self, start: &Key, bytes: u64) -> Point {
        let first = self.seats.partition_point(|(key, ..)| key < start);
        let same = self.seats[first..].iter().take_while(|(key, ..)| key == start).count();
        let place = |index: usize| self.places.get(index).copied().unwrap_or_default();
        Point { place: place(first).midpoint(place(first + same)), bytes: bytes as f64 }
    }

    /// They may be some seconds old, and there are none for a node that is not in the sample.
    pub(super) fn points_of(&self, node: NodeId) -> &[Point] {
        self.nodes.get(&node).map_or(&[], |sampled| &sampled.points)
    }

    /// The place at which the key space ends.
    pub(super) fn end(&self) -> f64 {
        self.places.last().copied().unwrap_or_default()
    }

    /// A node whose seats lie evenly has one in every stretch of this length.
    pub(super) fn typical_seat(&self) -> f64 {
        self.typical_seat.max(1.0)
    }
}
