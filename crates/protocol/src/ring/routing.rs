//! Carries a message to the owner of a position, each hop at least halving the nodes in between.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::contacts::clockwise;
use super::{Card, Position, Ring};
use crate::events::Event;
use crate::identity::{NodeId, Peer};
use crate::keys::Key;
use crate::message::Message;
use crate::runtime::Context;
use crate::segment::{Epoch, View};

/// Stale pointers can form loops.
pub(super) const MAX_HOPS: u8 = 24;
const VIEWS_PER_ANSWER: usize = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lookup {
    origin: Peer,
    pub target: Position,
    /// Only a later view than this is worth an answer.
    known: Epoch,
    hops: u8,
    /// Whoever sent it last. A node that has moved can so hand it back, which puts the sender's card of it right.
    passed_by: Option<Arc<Card>>,
}

impl Lookup {
    /// For a peer that is known to have a later view; it goes no further.
    pub fn direct(origin: Peer, key: Key, known: Epoch) -> Self {
        Self { origin, target: Position { arc: 0, key }, known, hops: u8::MAX, passed_by: None }
    }
}

impl Ring {
    /// Every arc leads to the same view, so repeated lookups get round dead nodes by chance. With no view at all, a
    /// request is waiting and has nobody else to ask, so the lookup takes two routes at once.
    pub fn look_up(&self, cx: &mut Context, key: Key, arcs: u8) {
        let known = cx.directory.epoch_at(&key);
        let first_arc = cx.rng.u8(..arcs);
        let routes = if known == Epoch::default() { 2 } else { 1 };
        for route in 0..routes {
            // Arcs that lie far apart seldom share a hop.
            let target = Position { arc: (first_arc + route * (arcs / 2)) % arcs, key: key.clone() };
            // If the position is our own, we are the owner who does not know, and anyone may know better.
            let next = self.next_hop(cx, &target).or_else(|| cx.rng.choice(self.contacts.live(cx)));
            if let Some(next) = next {
                cx.count(Event::LookupBegun);
                let lookup = Lookup { origin: cx.me.peer, target, known, hops: 0, passed_by: None };
                self.pass_on(cx, next.peer, lookup);
            }
        }
    }

    /// `is_member`: whether this node serves the key on any arc, and so need not pass the lookup on.
    pub fn on_lookup(&mut self, cx: &mut Context, mut lookup: Lookup, is_member: bool) {
        self.learn(cx, lookup.passed_by.take());
        let knows_better = cx.directory.epoch_at(&lookup.target.key) > lookup.known;
        let next = self.next_hop(cx, &lookup.target).filter(|_| lookup.hops < MAX_HOPS).map(|card| card.peer);
        if knows_better && (is_member || next.is_none()) {
            if let Some(count) = self.lookups_by_hops.get_mut(usize::from(lookup.hops)) {
                *count += 1;
            }
            let views = cx.directory.views_from(&lookup.target.key, VIEWS_PER_ANSWER);
            cx.send(lookup.origin, Message::Views(views));
        } else if let Some(next) = next {
            self.pass_on(cx, next, lookup);
        }
    }

    fn pass_on(&self, cx: &mut Context, next: Peer, lookup: Lookup) {
        let lookup = Lookup { hops: lookup.hops + 1, passed_by: Some(self.card.clone()), ..lookup };
        cx.send(next, Message::Lookup(lookup));
    }

    /// Passes a view on towards the ring owner of its seat on `arc`. Everyone on the way caches it.
    pub fn announce(&self, cx: &mut Context, view: Arc<View>, arc: u8, hops: u8) {
        let target = Position { arc, key: view.range.start.clone() };
        if let Some(next) = self.next_hop(cx, &target).filter(|_| hops < MAX_HOPS) {
            cx.send(next.peer, Message::Announce { view, arc, hops: hops + 1 });
        }
    }

    /// The pointer that gets furthest without passing `target`; none if this node owns it. Any recent contact
    /// will do as well. They stand in for the long pointers, which one move among thousands of nodes upsets.
    fn next_hop(&self, cx: &Context, target: &Position) -> Option<&Arc<Card>> {
        let here = self.card.place();
        let goal = clockwise(here, (Some(target), NodeId(u64::MAX)));
        let kept = self.pointers.iter().chain(&self.successors).chain(self.partners.keys());
        kept.filter_map(|&node| self.contacts.get(node))
            .chain(self.contacts.all().filter(|card| self.contacts.is_recent(card)))
            .filter(|card| clockwise(here, card.place()) <= goal && !cx.detector.suspects(card.peer.id))
            .max_by_key(|card| clockwise(here, card.place()))
    }
}
