//! Carries a message to the owner of a position, each hop at least halving the nodes in between.

use std::sync::Arc;

use super::chord::{MAX_HOPS, Ring};
use super::contacts::clockwise;
use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Event, Key, NodeId, Peer};
use crate::wire::{Epoch, Lookup, Message, NodeDescriptor, Position, RingPlace, View};

const VIEWS_PER_ANSWER: usize = 24;
/// An answer also has some views below the key, for scans that walk down.
const VIEWS_BELOW: usize = 8;

impl Ring {
    /// Starts a lookup on a random arc. Every arc leads to the same view, so repeated lookups get round dead nodes
    /// by chance. If no view of the key is cached, a request is waiting with nobody to ask, so two arcs are tried
    /// at once.
    pub fn look_up(&self, cx: &mut Context, key: Key, arcs: u8) {
        let known = cx.peers.views.epoch_at(&key);
        let first_arc = cx.io.rng.u8(..arcs);
        let routes = if known == Epoch::default() { 2 } else { 1 };
        for route in 0..routes {
            // Arcs that lie far apart seldom share a hop.
            let target = Position { arc: (first_arc + route * (arcs / 2)) % arcs, key: key.clone() };
            // If this node owns the position and still lacks the view, any other node may know better.
            let next = self.next_hop(cx, &target).or_else(|| cx.io.rng.choice(self.contacts.live(cx)));
            if let Some(next) = next {
                cx.io.count(Event::LookupBegun);
                let lookup = Lookup { origin: cx.io.me.peer, target, known, hops: 0, passed_by: None };
                self.pass_on(&mut cx.io, next.peer, lookup);
            }
        }
    }

    /// `is_member` says whether this node serves the key on any arc, and so need not pass the lookup on.
    pub fn on_lookup(&mut self, cx: &mut Context, mut lookup: Lookup, is_member: bool) {
        self.learn(cx, lookup.passed_by.take());
        let knows_better = cx.peers.views.epoch_at(&lookup.target.key) > lookup.known;
        let next = if lookup.hops < MAX_HOPS {
            self.next_hop(cx, &lookup.target).map(|descriptor| descriptor.peer)
        } else {
            None
        };
        if knows_better && (is_member || next.is_none()) {
            if let Some(count) = self.lookups_by_hops.get_mut(usize::from(lookup.hops)) {
                *count += 1;
            }
            // A member that has been away asks for each of its segments by itself.
            let (below, onward) =
                if lookup.hops > MAX_HOPS { (1, 2) } else { (VIEWS_BELOW, VIEWS_PER_ANSWER) };
            let views = cx.peers.views.views_around(&lookup.target.key, below, onward);
            cx.io.send(lookup.origin, Message::Views(views));
        } else if let Some(next) = next {
            self.pass_on(&mut cx.io, next, lookup);
        }
    }

    fn pass_on(&self, io: &mut Io, next: Peer, lookup: Lookup) {
        let lookup = Lookup { hops: lookup.hops + 1, passed_by: Some(self.descriptor.clone()), ..lookup };
        io.send(next, Message::Lookup(lookup));
    }

    /// Passes a view on towards the ring owner of its seat on `arc`. Everyone on the way caches it.
    pub fn announce(&self, cx: &mut Context, view: Arc<View>, arc: u8) {
        let target = Position { arc, key: view.range.start.clone() };
        if let Some(next) = self.next_hop(cx, &target) {
            cx.io.send(
                next.peer,
                Message::AnnounceView { view, arc, passed_at: self.descriptor.position.clone() },
            );
        }
    }

    /// The `sender` may have taken this node for nearer to the seat than it still is. The announcement then ends here,
    /// for it would only come round again.
    pub fn on_announce(&self, cx: &mut Context, view: Arc<View>, arc: u8, sender: RingPlace) {
        let target = Position { arc, key: view.range.start.clone() };
        if is_on_the_way(sender, self.descriptor.place(), &target) {
            self.announce(cx, view, arc);
        }
    }

    /// The known node that is furthest round the ring without passing `target`, or nothing if this node owns it.
    /// Recent contacts count as well as pointers. They stand in for the long pointers, which are upset whenever one
    /// node among thousands moves.
    fn next_hop(&self, cx: &Context, target: &Position) -> Option<&Arc<NodeDescriptor>> {
        let here = self.descriptor.place();
        let kept = self.pointers.iter().chain(&self.successors).chain(self.partners.keys());
        kept.filter_map(|&node| self.contacts.get(node))
            .chain(self.contacts.all().filter(|descriptor| self.contacts.is_recent(descriptor)))
            .filter(|descriptor| {
                is_on_the_way(here, descriptor.place(), target)
                    && !cx.peers.detector.suspects(descriptor.peer.id)
            })
            .max_by_key(|descriptor| clockwise(here, descriptor.place()))
    }
}

fn is_on_the_way(from: RingPlace, place: RingPlace, target: &Position) -> bool {
    clockwise(from, place) <= clockwise(from, (Some(target), NodeId(u64::MAX)))
}
