//! The Chord# ring (Schütt, Schintke and Reinefeld, 2006): how a node finds the view of any key.
//!
//! A position is an arc and a key, with no hashing. Pointers count nodes instead of keys, each one
//! reaching twice as far as the one before, so a lookup takes a logarithmic number of hops however
//! the keys are skewed. Everything here is a hint: a wrong ring delays a lookup and nothing more.

mod contacts;
mod detector;
mod directory;
mod funnels;
mod load;
mod routing;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use contacts::clockwise;
pub(crate) use contacts::{Card, Contacts, Position};
pub(crate) use detector::Detector;
pub(crate) use directory::Directory;
pub(crate) use funnels::Funnels;
pub(crate) use load::{Load, Terms};
pub(crate) use routing::Lookup;
use serde::{Deserialize, Serialize};

use crate::events::Event;
use crate::identity::{NodeId, Peer};
use crate::message::Message;
use crate::runtime::Context;
use crate::store::{Change, Table};
use crate::time::Instant;

const GOSSIP: usize = 4;
/// So many partners are probed at each beat although they have been heard from.
const PARTNERS_IN_TURN: usize = 4;
/// In probe intervals: how often the members of a resting segment speak.
pub(crate) const REST: u32 = 4;
/// In probe intervals: how often to knock at a seed, and to write down whom to try after a restart.
const SLOW_BEAT: u64 = 20;
const REMEMBERED_KEY: &[u8] = b"contacts";
const REMEMBERED: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    card: Arc<Card>,
    sent: Instant,
    /// Asks for the receiver's pointer of this rank, for the sender's neighbours and for gossip.
    /// Without it, the probe only asks whether the receiver is alive.
    rank: Option<u8>,
    gossip: Vec<Arc<Card>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeReply {
    card: Arc<Card>,
    sent: Instant,
    pointer: Option<(u8, Option<Arc<Card>>)>,
    gossip: Vec<Arc<Card>>,
}

/// One who shares a segment with this node, and so speaks to it anyway: at every beat, unless it rests in all.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Partner {
    pub peer: Peer,
    pub is_resting: bool,
}

#[derive(Debug)]
pub(crate) struct Ring {
    pub card: Arc<Card>,
    pub contacts: Contacts,
    /// Entry `i` is the node 2^i places on.
    pointers: Vec<NodeId>,
    successors: Vec<NodeId>,
    predecessors: Vec<NodeId>,
    /// The addresses given at the start, then those remembered from the last run.
    seeds: Vec<SocketAddr>,
    remembered: Vec<SocketAddr>,
    /// Peers to probe at the next beat besides the ring's own choice.
    watched: BTreeMap<NodeId, Peer>,
    pub partners: BTreeMap<NodeId, Partner>,
    last_partner: NodeId,
    last_sampled: NodeId,
    last_rank: usize,
    /// The beat at which a pointer last changed.
    last_shift: u64,
    beats: u64,
    /// The lookups that this node has answered.
    pub lookups_by_hops: [u64; routing::MAX_HOPS as usize + 1],
    /// Another address at which gossip has placed this node, and when it last did. A copy of its disk may run there.
    pub rumoured_at: Option<(SocketAddr, Instant)>,
}

impl Ring {
    pub fn new(cx: &Context, card: Card, mut seeds: Vec<SocketAddr>) -> Self {
        let remembered: Vec<SocketAddr> = cx.disk.load(Table::Meta, REMEMBERED_KEY).unwrap_or_default();
        seeds.extend(&remembered);
        seeds.retain(|&seed| seed != card.peer.address);
        Self {
            card: Arc::new(card),
            contacts: Contacts::default(),
            pointers: Vec::new(),
            successors: Vec::new(),
            predecessors: Vec::new(),
            seeds,
            remembered,
            watched: BTreeMap::new(),
            partners: BTreeMap::new(),
            last_partner: NodeId::default(),
            last_sampled: NodeId::default(),
            last_rank: 0,
            last_shift: 0,
            beats: 0,
            lookups_by_hops: Default::default(),
            rumoured_at: None,
        }
    }

    pub fn set_seeds(&mut self, mut seeds: Vec<SocketAddr>) {
        seeds.extend(&self.remembered);
        seeds.retain(|&seed| seed != self.card.peer.address);
        self.seeds = seeds;
    }

    pub fn pointers(&self) -> &[NodeId] {
        &self.pointers
    }

    pub fn successors(&self) -> &[NodeId] {
        &self.successors
    }

    pub fn update_card(&mut self, cx: &mut Context, change: impl FnOnce(&mut Card)) {
        let card = Arc::make_mut(&mut self.card);
        change(card);
        card.issued = cx.timestamp();
        let wall_lead = cx.wall_clock.read(cx.now).0.wrapping_sub(card.issued.0) as i64;
        card.wall_lead = (!cx.clock.may_be_behind(cx.now)).then_some(wall_lead);
    }

    /// How many microseconds the median wall clock is ahead of the ring's time, which stands still while every node is down.
    pub fn median_wall_lead(&self, cx: &Context) -> i64 {
        let cards = self.contacts.live(cx).into_iter().chain([&self.card]);
        let mut leads: Vec<i64> = cards.filter_map(|card| card.wall_lead).collect();
        leads.sort_unstable();
        leads.get(leads.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Asks for a sign of life, without counting its absence against the peer.
    pub fn ping(&self, cx: &mut Context, peer: Peer) {
        let probe = self.probe(cx, None);
        cx.send(peer, probe);
    }

    pub fn watch(&mut self, peer: Peer) {
        self.watched.insert(peer.id, peer);
    }

    /// Probes the successor, one pointer, one other contact, some partners, and everyone who is being watched.
    /// While most of its partners rest, it asks only one of them, and one of the first three unless pointers are shifting.
    pub fn beat(&mut self, cx: &mut Context) {
        self.beats += 1;
        self.find_neighbours(cx);
        let pinned = [&self.pointers, &self.successors, &self.predecessors];
        self.contacts.trim(cx, |node| {
            self.watched.contains_key(&node)
                || self.partners.contains_key(&node)
                || pinned.iter().any(|ids| ids.contains(&node))
        });

        let is_resting = 2 * self.partners.values().filter(|it| it.is_resting).count() > self.partners.len();
        let is_shifting = self.beats - self.last_shift <= self.pointers.len() as u64;
        let is_due = |turn| !is_resting || self.beats % 3 == turn || turn > 0 && is_shifting;
        let [samples, asks_successor, asks_pointer] = [0, 1, 2].map(is_due);
        self.watch_faded_neighbours();
        self.watch_some_partners(cx, if is_resting { 1 } else { PARTNERS_IN_TURN });
        let mut probes: BTreeMap<NodeId, (Peer, Option<u8>)> = BTreeMap::new();
        let in_doubt = self.contacts.all().filter(|card| self.is_in_doubt(cx, card)).map(|card| card.peer);
        probes.extend(self.watched.values().copied().chain(in_doubt).map(|peer| (peer.id, (peer, None))));
        self.watched.clear();
        if let Some(card) = self.contacts.next_after(self.last_sampled).filter(|_| samples) {
            self.last_sampled = card.peer.id;
            probes.insert(card.peer.id, (card.peer, Some(0)));
        }
        self.last_rank = (self.last_rank + usize::from(asks_pointer)) % self.pointers.len().max(1);
        for rank in asks_successor.then_some(0).into_iter().chain(asks_pointer.then_some(self.last_rank)) {
            let card = self.pointers.get(rank).and_then(|&node| self.contacts.get(node));
            probes.extend(card.map(|card| (card.peer.id, (card.peer, Some(rank as u8)))));
        }
        probes.remove(&cx.me.peer.id);
        for (peer, rank) in probes.into_values() {
            if cx.detector.note_probe(cx.now, peer.id) {
                cx.count(Event::Suspected);
            }
            let probe = self.probe(cx, rank);
            cx.send(peer, probe);
        }

        if self.successors.is_empty() {
            self.seeds.iter().for_each(|&seed| self.knock(cx, seed));
        } else if self.beats.is_multiple_of(SLOW_BEAT) || self.remembered.is_empty() {
            self.remember_contacts(cx);
            if let Some(&seed) = cx.rng.choice(&self.seeds) {
                self.knock(cx, seed);
            }
            cx.detector.forget_strangers(cx.now);
        }
    }

    /// They may have moved, and nobody else would tell.
    fn watch_faded_neighbours(&mut self) {
        let cards = self.successors.iter().chain(&self.predecessors).filter_map(|&id| self.contacts.get(id));
        let faded = cards.filter(|card| !self.contacts.is_recent(card));
        self.watched.extend(faded.map(|card| (card.peer.id, card.peer)));
    }

    /// All who have fallen silent or are strangers, and a few others in turn. A node that is leaving tells all.
    fn watch_some_partners(&mut self, cx: &Context, in_turn: usize) {
        let mut partners: Vec<Partner> = self.partners.values().copied().collect();
        let next = partners.partition_point(|partner| partner.peer.id <= self.last_partner);
        partners.rotate_left(next);
        for (turn, Partner { peer, is_resting }) in partners.into_iter().enumerate() {
            let pause = cx.tuning.probe_interval * if is_resting { REST } else { 1 };
            let is_familiar = self.contacts.get(peer.id).is_some()
                && cx.detector.heard_within(cx.now, peer.id, pause * 5 / 4);
            if turn < in_turn {
                self.last_partner = peer.id;
            }
            if turn < in_turn || !is_familiar || self.card.leaving {
                self.watch(peer);
            }
        }
    }

    pub fn on_probe(&mut self, cx: &mut Context, probe: Probe) {
        let prober = probe.card.clone();
        let mut gossip = Vec::new();
        if let Some(known) = self.contacts.get(prober.peer.id)
            && known.peer.address != prober.peer.address
        {
            // Either it has moved, or it runs twice. Only the prober can find out which.
            gossip.push(known.clone());
        }
        self.learn(cx, probe.gossip.into_iter().chain([probe.card]));
        if probe.rank.is_some() {
            // The prober's best neighbours as seen from here. This is all there is to stabilization,
            // and coming from random contacts it also joins rings that a partition left apart.
            gossip.extend(self.contacts.around(cx, prober.place(), &[]).into_iter().flatten().cloned());
            gossip.extend(self.contacts.gossip(cx, GOSSIP));
        }
        let card_at = |rank: u8| self.contacts.get(*self.pointers.get(usize::from(rank))?).cloned();
        let pointer = probe.rank.map(|rank| (rank, card_at(rank)));
        let reply = ProbeReply { card: self.card.clone(), sent: probe.sent, pointer, gossip };
        cx.send(prober.peer, Message::ProbeReply(reply));
    }

    pub fn on_probe_reply(&mut self, cx: &mut Context, reply: ProbeReply) {
        let node = reply.card.peer.id;
        if cx.clock.may_be_behind(cx.now) {
            cx.clock.note_answer(reply.sent);
            // Nobody keeps a card that seems to have been issued long ago.
            self.update_card(cx, |_| {});
        }
        let believed = cx.rng.f64() >= cx.tuning.suspect_rate;
        cx.detector.note_probe_reply(node, believed);
        cx.detector.note_round_trip(cx.now, node, reply.sent);
        cx.detector.note_site(node, &reply.card.location.site);
        if !believed && cx.detector.declare_dead(cx.now, node) {
            cx.count(Event::Suspected);
        }
        let has_stayed = self.contacts.get(node).is_some_and(|known| known.position == reply.card.position);
        let their_pointer = reply.pointer.iter().flat_map(|(_, card)| card.clone());
        self.learn(cx, reply.gossip.into_iter().chain(their_pointer).chain([reply.card.clone()]));
        // One that has moved points into another part of the ring, and would spoil every longer pointer.
        if let Some((rank, card)) = reply.pointer.filter(|_| has_stayed) {
            self.double_pointer(usize::from(rank), &reply.card, card.as_deref());
        }
    }

    pub fn learn(&mut self, cx: &Context, cards: impl IntoIterator<Item = Arc<Card>>) {
        for card in cards {
            if card.peer.id == cx.me.peer.id && card.peer.address != cx.me.peer.address {
                self.rumoured_at = Some((card.peer.address, cx.now));
            }
            self.contacts.learn(cx, card);
        }
        if self.successors.is_empty() {
            self.find_neighbours(cx);
        }
    }

    /// Our pointer after `rank` is that node's own pointer of the same rank, unless it laps us.
    fn double_pointer(&mut self, rank: usize, pointee: &Card, beyond: Option<&Card>) {
        if self.pointers.get(rank) != Some(&pointee.peer.id) {
            return;
        }
        let here = self.card.place();
        let is_further = |card: &&Card| {
            card.peer.id != here.1 && clockwise(here, card.place()) > clockwise(here, pointee.place())
        };
        let beyond = beyond.filter(is_further);
        if beyond.map(|card| &card.peer.id) != self.pointers.get(rank + 1) {
            self.last_shift = self.beats;
        }
        match beyond {
            Some(card) if rank + 1 < self.pointers.len() => self.pointers[rank + 1] = card.peer.id,
            Some(card) if rank < 32 => self.pointers.push(card.peer.id),
            _ => self.pointers.truncate(rank + 1),
        }
    }

    fn find_neighbours(&mut self, cx: &Context) {
        let present = [&self.successors[..], &self.predecessors].concat();
        let around = self.contacts.around(cx, self.card.place(), &present);
        [self.successors, self.predecessors] =
            around.map(|cards| cards.iter().map(|card| card.peer.id).collect());
        match (self.successors.first(), self.pointers.first_mut()) {
            (Some(&successor), Some(first)) => *first = successor,
            (successor, _) => self.pointers = successor.into_iter().copied().collect(),
        }
    }

    /// Whether a contact needs another probe at once: to reach a verdict, or because it has shown
    /// signs of life since the verdict.
    fn is_in_doubt(&self, cx: &Context, card: &Card) -> bool {
        let node = card.peer.id;
        let recently = cx.tuning.probe_interval * 4;
        cx.detector.awaits(node)
            || cx.detector.suspects(node)
                && (cx.detector.heard_within(cx.now, node, recently)
                    || card.issued + recently > self.card.issued)
    }

    fn probe(&self, cx: &mut Context, rank: Option<u8>) -> Message {
        let gossip = if rank.is_some() { self.contacts.gossip(cx, GOSSIP) } else { Vec::new() };
        Message::Probe(Probe { card: self.card.clone(), sent: cx.now, rank, gossip })
    }

    /// A node that is back with its old ring has no need of its seeds, but must find out at once if they are of another.
    pub fn knock_while_new(&self, cx: &mut Context, seeds: &[SocketAddr]) {
        if self.beats <= SLOW_BEAT && !self.successors.is_empty() {
            seeds.iter().filter(|seed| self.seeds.contains(seed)).for_each(|&seed| self.knock(cx, seed));
        }
    }

    fn knock(&self, cx: &mut Context, seed: SocketAddr) {
        let probe = self.probe(cx, Some(0));
        cx.outbox.knock(seed, probe);
    }

    fn remember_contacts(&mut self, cx: &mut Context) {
        let live: Vec<SocketAddr> =
            self.contacts.live(cx).iter().take(REMEMBERED).map(|card| card.peer.address).collect();
        if live != self.remembered {
            cx.disk.write(vec![Change::put(Table::Meta, REMEMBERED_KEY, &live)]);
            cx.disk.sync_soon(cx.now);
            self.remembered = live;
        }
    }
}
