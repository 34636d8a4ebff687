//! A bounded sample of the ring's nodes, kept fresh by gossip. No node needs to know them all.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::load::{Load, Terms};
use crate::identity::{Incarnation, Location, NodeId, Peer};
use crate::keys::Key;
use crate::runtime::Context;
use crate::time::Timestamp;

const CAPACITY: usize = 72;
/// Some suspects are kept and probed now and then: they are the way back after a partition.
const MAX_SUSPECTS: usize = 16;
/// In probe intervals. Older cards are not passed on, so those of dead nodes die out.
const CARD_LIFETIME: u32 = 120;
/// In probe intervals. The node of an older card may well have moved or died since.
const RECENT: u32 = 12;
/// How many successors a node keeps track of, and how many predecessors.
const NEIGHBOURS: usize = 3;

/// A place on the ring: `arc` whole copies of the key space, and then `key`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub arc: u8,
    pub key: Key,
}

/// Orders nodes round the ring. Spares, whose stretch is empty, come before the first arc.
pub(crate) type Place<'a> = (Option<&'a Position>, NodeId);

/// What a node says about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Card {
    pub peer: Peer,
    pub incarnation: Incarnation,
    pub client_address: SocketAddr,
    pub location: Location,
    /// Where its stretch begins. The stretch ends where its successor's begins.
    pub position: Option<Position>,
    pub load: Load,
    pub terms: Terms,
    pub leaving: bool,
    /// Whether its disk holds its id and its ring. Until then a crash would make it another node, so
    /// nobody may count on it.
    pub is_enrolled: bool,
    /// Whether its last few runs were all short, so that it should hold no seats.
    pub keeps_restarting: bool,
    /// Whether this run is not its first, and may yet turn out shorter than a slow copy.
    pub has_restarted_lately: bool,
    /// How many microseconds its wall clock is ahead of the ring's time, once it knows that.
    pub wall_lead: Option<i64>,
    pub issued: Timestamp,
}

impl Card {
    pub fn place(&self) -> Place<'_> {
        (self.position.as_ref(), self.peer.id)
    }

    pub fn is_spare(&self) -> bool {
        self.position.is_none()
    }
}

/// Sorts places by how far round the ring they lie from `origin`, which itself comes last.
pub(crate) fn clockwise<'a>(origin: Place<'_>, place: Place<'a>) -> (bool, Place<'a>) {
    (place <= origin, place)
}

#[derive(Debug, Default)]
pub(crate) struct Contacts {
    cards: BTreeMap<NodeId, Arc<Card>>,
    /// Cards issued before this are stale.
    cutoff: Timestamp,
    recent_from: Timestamp,
}

impl Contacts {
    pub fn learn(&mut self, cx: &Context, card: Arc<Card>) {
        let known = self.cards.get(&card.peer.id);
        if card.is_enrolled
            && card.peer.id != cx.me.peer.id
            && card.issued > known.map_or(self.cutoff, |known| known.issued)
        {
            self.cards.insert(card.peer.id, card);
        }
    }

    pub fn get(&self, node: NodeId) -> Option<&Arc<Card>> {
        self.cards.get(&node)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Card>> {
        self.cards.values()
    }

    pub fn live<'a>(&'a self, cx: &Context) -> Vec<&'a Arc<Card>> {
        self.all().filter(|card| self.is_live(cx, card)).collect()
    }

    fn is_live(&self, cx: &Context, card: &Card) -> bool {
        card.issued > self.cutoff && !cx.detector.suspects(card.peer.id)
    }

    pub fn is_recent(&self, card: &Card) -> bool {
        card.issued >= self.recent_from
    }

    pub fn snapshot(&self, cx: &Context) -> Vec<Arc<Card>> {
        self.live(cx).into_iter().cloned().collect()
    }

    /// The live contacts just after `origin`, in ring order, and any others just before it. An old card counts
    /// only for the `trusted`: those of nodes that have moved would be handed round their former neighbours.
    pub fn around<'a>(
        &'a self,
        cx: &Context,
        origin: Place<'_>,
        trusted: &[NodeId],
    ) -> [Vec<&'a Arc<Card>>; 2] {
        let counts = |card: &Card| self.is_recent(card) || trusted.contains(&card.peer.id);
        let others =
            self.all().filter(|card| card.peer.id != origin.1 && counts(card) && self.is_live(cx, card));
        let mut cards: Vec<_> = others.map(|card| (clockwise(origin, card.place()), card)).collect();
        // Sorting the middle, which is dropped, was much of an idle node's work.
        if let Some(middle) = cards.len().checked_sub(2 * NEIGHBOURS + 1) {
            let (_, _, rest) = cards.select_nth_unstable_by_key(NEIGHBOURS, |(way, _)| *way);
            rest.select_nth_unstable_by_key(middle, |(way, _)| *way);
            cards.drain(NEIGHBOURS..=NEIGHBOURS + middle);
        }
        cards.sort_by_key(|(way, _)| *way);
        let mut cards = cards.into_iter().map(|(_, card)| card);
        [cards.by_ref().take(NEIGHBOURS).collect(), cards.collect()]
    }

    /// The contact after `node` by id, so that all get their turn.
    pub fn next_after(&self, node: NodeId) -> Option<&Arc<Card>> {
        self.all().find(|card| card.peer.id > node).or_else(|| self.all().next())
    }

    /// A few live contacts at random. One is a spare if there is any: those are what others look for.
    pub fn gossip(&self, cx: &mut Context, count: usize) -> Vec<Arc<Card>> {
        let mut cards = self.live(cx);
        cx.rng.shuffle(&mut cards);
        let spare = cards.iter().skip(count).find(|card| card.is_spare());
        cards.iter().take(count).chain(spare).map(|&card| card.clone()).collect()
    }

    pub fn trim(&mut self, cx: &mut Context, pinned: impl Fn(NodeId) -> bool) {
        let lifetime: Duration = cx.tuning.probe_interval * CARD_LIFETIME;
        let now = cx.timestamp();
        (self.cutoff, self.recent_from) = (now - lifetime, now - cx.tuning.probe_interval * RECENT);
        let mut loose: Vec<&Arc<Card>> = self.all().filter(|card| !pinned(card.peer.id)).collect();
        loose.sort_by_key(|card| std::cmp::Reverse(card.issued));
        let (suspects, others): (Vec<_>, Vec<_>) =
            loose.into_iter().map(|card| card.peer.id).partition(|&node| cx.detector.suspects(node));
        for node in
            suspects.into_iter().skip(MAX_SUSPECTS).chain(others.into_iter().skip(CAPACITY - MAX_SUSPECTS))
        {
            self.cards.remove(&node);
        }
    }
}
