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
}

impl Lookup {
    /// For a peer that is known to have a later view; it goes no further.
    pub fn direct(origin: Peer, key: Key, known: Epoch) -> Self {
        Self { origin, target: Position { arc: 0, key }, known, hops: MAX_HOPS }
    }
}

impl Ring {
    /// Every arc leads to the same view, so repeated lookups get round dead nodes by chance.
    pub fn look_up(&self, cx: &mut Context, key: Key, arcs: u8) {
        let known = cx.directory.epoch_at(&key);
        let target = Position { arc: cx.rng.u8(..arcs), key };
        // If the position is our own, we are the owner who does not know, and anyone may know better.
        let next = self.next_hop(cx, &target).or_else(|| cx.rng.choice(self.contacts.live(cx)));
        if let Some(next) = next {
            cx.count(Event::LookupBegun);
            cx.send(next.peer, Message::Lookup(Lookup { origin: cx.me.peer, target, known, hops: 1 }));
        }
    }

    /// `is_member`: whether this node serves the key on any arc, and so need not pass the lookup on.
    pub fn on_lookup(&mut self, cx: &mut Context, lookup: Lookup, is_member: bool) {
        let knows_better = cx.directory.epoch_at(&lookup.target.key) > lookup.known;
        let next = self.next_hop(cx, &lookup.target).filter(|_| lookup.hops < MAX_HOPS).map(|card| card.peer);
        if knows_better && (is_member || next.is_none()) {
            if let Some(count) = self.lookups_by_hops.get_mut(usize::from(lookup.hops)) {
                *count += 1;
            }
            let views = cx.directory.views_from(&lookup.target.key, VIEWS_PER_ANSWER);
            cx.send(lookup.origin, Message::Views(views));
        } else if let Some(next) = next {
            cx.send(next, Message::Lookup(Lookup { hops: lookup.hops + 1, ..lookup }));
        }
    }

    /// Passes a view on towards the ring owner of its seat on `arc`. Everyone on the way caches it.
    pub fn announce(&self, cx: &mut Context, view: Arc<View>, arc: u8, hops: u8) {
        let target = Position { arc, key: view.range.start.clone() };
        if let Some(next) = self.next_hop(cx, &target).filter(|_| hops < MAX_HOPS) {
            cx.send(next.peer, Message::Announce { view, arc, hops: hops + 1 });
        }
    }

    /// The pointer that gets furthest without passing `target`; none if this node owns it. A partner will
    /// do as well, which matters while many nodes change places and the long pointers are wrong.
    fn next_hop(&self, cx: &Context, target: &Position) -> Option<&Arc<Card>> {
        let here = self.card.place();
        let goal = clockwise(here, (Some(target), NodeId(u64::MAX)));
        let known = self
            .pointers
            .iter()
            .chain(&self.successors)
            .chain(self.partners.keys())
            .filter(|&&node| !cx.detector.suspects(node));
        known
            .filter_map(|&node| self.contacts.get(node))
            .filter(|card| clockwise(here, card.place()) <= goal)
            .max_by_key(|card| clockwise(here, card.place()))
    }
}
