//! The Chord# ring (Schütt, Schintke and Reinefeld, 2006): how a node finds the view of any key.
//!
//! A position is an arc and a key, with no hashing. Pointers count nodes instead of keys, each one
//! reaching twice as far as the one before, so a lookup takes a logarithmic number of hops however
//! the keys are skewed. Everything here is a hint: a wrong ring delays a lookup and nothing more.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use super::alerts::Alerts;
use super::contacts::{Contacts, clockwise};
use super::inquiries::Inquiries;
use super::sightings::{MISSED_IN_A_PROBE, may_relay, note_sightings, sightings};
use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Change, Event, Instant, NodeId, Peer, Table};
use crate::wire::{Message, NodeDescriptor, Probe, ProbeReply};

/// Stale pointers can form loops.
pub(super) const MAX_HOPS: u8 = 24;
const GOSSIP: usize = 4;
/// This many partners are probed at each tick even though they have been heard from.
const PARTNERS_PER_TICK: usize = 4;
/// So are this many contacts that have lately missed a probe. In a starved ring that is all of them.
const LINES_PER_TICK: usize = 2;
/// In probe intervals: how often the members of a quiescent segment send heartbeats.
pub(crate) const QUIESCENT_TICKS: u32 = 4;
/// In probe intervals: how often to probe a seed, and to save the addresses to try after a restart.
const SLOW_TICK: u64 = 20;
const REMEMBERED_KEY: &[u8] = b"contacts";
const REMEMBERED: usize = 8;
/// No member ever looks for a gateway, so these are its only way back after a long absence.
const REMEMBERED_BY_GATEWAY: usize = 48;

/// A node that shares a segment with this one, and so sends it heartbeats anyway. It does so at every tick, unless
/// all the segments that they share are quiescent.
#[derive(Debug)]
pub(crate) struct Partner {
    pub peer: Peer,
    pub site: Arc<str>,
    pub is_quiescent: bool,
}

/// A site that is away.
#[derive(Debug)]
pub(super) struct Outage {
    pub since: Instant,
    /// The last tick at which nobody there had been heard, and the last at which most were doubtful.
    pub all_missing_at: Instant,
    pub most_missing_at: Instant,
}

#[derive(Debug)]
pub(crate) struct Ring {
    pub descriptor: Arc<NodeDescriptor>,
    pub contacts: Contacts,
    /// Entry `i` is the node 2^i places on.
    pub(super) pointers: Vec<NodeId>,
    pub(super) successors: Vec<NodeId>,
    predecessors: Vec<NodeId>,
    /// The addresses given at the start, then those remembered from the last run.
    seeds: Vec<SocketAddr>,
    remembered: Vec<SocketAddr>,
    /// Peers to probe at the next tick besides the ring's own choice.
    watched: BTreeMap<NodeId, Peer>,
    pub partners: BTreeMap<NodeId, Partner>,
    pub inquiries: Inquiries,
    pub alerts: Alerts,
    pub(super) outages: BTreeMap<Arc<str>, Outage>,
    last_partner: NodeId,
    last_sampled: NodeId,
    last_rank: usize,
    /// The tick at which a pointer last changed.
    last_shift: u64,
    ticks: u64,
    /// Until then, a newcomer also makes itself known to a spare of which an answer tells it.
    greets_until: Instant,
    /// The lookups that this node has answered.
    pub lookups_by_hops: [u64; MAX_HOPS as usize + 1],
    /// Another address at which gossip has placed this node, and when it last did. A copy of its disk may run there.
    pub rumoured_at: Option<(SocketAddr, Instant)>,
    /// How many microseconds this node's wall clock was ahead of the median when that could last be measured.
    pub wall_clock_offset: i64,
}

impl Ring {
    pub fn new(io: &Io, descriptor: NodeDescriptor, mut seeds: Vec<SocketAddr>) -> Self {
        let remembered: Vec<SocketAddr> = io.disk.load(Table::Meta, REMEMBERED_KEY).unwrap_or_default();
        seeds.extend(&remembered);
        seeds.retain(|&seed| seed != descriptor.peer.address);
        Self {
            descriptor: Arc::new(descriptor),
            contacts: Contacts::default(),
            pointers: Vec::new(),
            successors: Vec::new(),
            predecessors: Vec::new(),
            seeds,
            remembered,
            watched: BTreeMap::new(),
            partners: BTreeMap::new(),
            inquiries: Inquiries::default(),
            alerts: Alerts::default(),
            outages: BTreeMap::new(),
            last_partner: NodeId::default(),
            last_sampled: NodeId::default(),
            last_rank: 0,
            last_shift: 0,
            ticks: 0,
            greets_until: Instant(0),
            lookups_by_hops: Default::default(),
            rumoured_at: None,
            wall_clock_offset: 0,
        }
    }

    pub fn set_seeds(&mut self, mut seeds: Vec<SocketAddr>) {
        seeds.extend(&self.remembered);
        seeds.retain(|&seed| seed != self.descriptor.peer.address);
        self.seeds = seeds;
    }

    pub fn seeds(&self) -> &[SocketAddr] {
        &self.seeds
    }

    pub fn pointers(&self) -> &[NodeId] {
        &self.pointers
    }

    pub fn successors(&self) -> &[NodeId] {
        &self.successors
    }

    pub(super) fn is_neighbour(&self, node: NodeId) -> bool {
        self.successors.contains(&node) || self.predecessors.contains(&node)
    }

    pub fn update_descriptor(&mut self, io: &mut Io, change: impl FnOnce(&mut NodeDescriptor)) {
        let descriptor = Arc::make_mut(&mut self.descriptor);
        change(descriptor);
        descriptor.issued = io.timestamp();
        let wall_lead = io.wall_clock.read(io.now).0.wrapping_sub(descriptor.issued.0) as i64;
        descriptor.wall_lead = (!io.clock.may_be_behind(io.now)).then_some(wall_lead);
    }

    /// Wall clocks are compared by their leads on the ring's time. So after a jump of that, the offset is unknown until this
    /// node and most of its contacts have measured theirs again.
    fn measure_wall_clock_offset(&self, cx: &Context) -> Option<i64> {
        let lead_of = |descriptor: &NodeDescriptor| {
            descriptor.wall_lead.filter(|_| !cx.io.clock.has_jumped_since(descriptor.issued))
        };
        let own = lead_of(&self.descriptor)?;
        let live = self.contacts.live(cx).into_iter();
        let mut leads = Vec::from_iter(live.filter_map(|it| lead_of(it)).chain([own]));
        // A leap makes all descriptors stale at once, and the first to be renewed may be those with wrong clocks.
        let awaited = self
            .contacts
            .all()
            .filter(|it| cx.io.clock.has_jumped_since(it.issued) && !cx.peers.detector.suspects(it.peer.id));
        leads.sort_unstable();
        (leads.len() > awaited.count()).then(|| own.saturating_sub(leads[(leads.len() - 1) / 2]))
    }

    /// Asks for a sign of life, without counting its absence against the peer.
    pub fn ping(&self, cx: &mut Context, peer: Peer) {
        let probe = self.probe(cx, None);
        cx.io.send(peer, Message::Probe(probe));
    }

    /// For a node that has just become fit to be a contact. Those that joined at the same time have been told nothing of each
    /// other, and would stay apart if the members died now. Of any two, the later hears of the earlier in this way.
    pub fn greet_contacts(&mut self, cx: &mut Context) {
        if self.contacts.all().next().is_some() {
            self.greets_until = cx.io.now + cx.io.tuning.probe_interval;
        }
        for descriptor in self.contacts.all() {
            let probe = self.probe(cx, Some(0));
            cx.io.send(descriptor.peer, Message::Probe(probe));
        }
    }

    pub fn watch(&mut self, peer: Peer) {
        self.watched.insert(peer.id, peer);
    }

    /// Drops stale contacts, probes some peers, and keeps in touch with the seeds.
    pub fn tick(&mut self, cx: &mut Context) {
        self.ticks += 1;
        self.wall_clock_offset = self.measure_wall_clock_offset(cx).unwrap_or(self.wall_clock_offset);
        self.find_neighbours(cx);
        let pinned = [&self.pointers, &self.successors, &self.predecessors];
        self.contacts.trim(cx, |node| {
            self.watched.contains_key(&node)
                || self.partners.contains_key(&node)
                || pinned.iter().any(|ids| ids.contains(&node))
        });

        let missed = cx.peers.detector.missed(cx.io.now);
        let mut shares = missed.chunks(MISSED_IN_A_PROBE).cycle();
        for (peer, rank) in self.choose_probes(cx).into_values() {
            if cx.peers.detector.note_probe(cx.io.now, peer.id) {
                cx.io.count(Event::Suspected);
            }
            self.inquiries.begin(cx, peer, false);
            let missed = may_relay(cx, peer.id).then(|| shares.next()).flatten().unwrap_or_default().to_vec();
            let probe = Probe { missed, ..self.probe(cx, rank) };
            cx.io.send(peer, Message::Probe(probe));
        }

        if self.successors.is_empty() {
            for seed in self.addresses_to_try() {
                self.probe_seed(cx, seed);
            }
        } else if self.ticks.is_multiple_of(SLOW_TICK) || self.remembered.is_empty() {
            self.remember_contacts(cx);
            if let Some(seed) = cx.io.rng.choice(self.addresses_to_try()) {
                self.probe_seed(cx, seed);
            }
            cx.peers.detector.forget_idle_peers(cx.io.now);
        } else if cx.io.is_gateway && self.remembers_few(cx) {
            self.remember_contacts(cx);
        }
    }

    /// Whom to probe at this tick, each with the rank of the pointer to ask it for, if any.
    ///
    /// These are everyone who is watched or in doubt, some partners, one other contact, the successor and one
    /// pointer. While most partners are quiescent, they are probed only in the packets of their heartbeats, and the last
    /// three take turns. The successor and the pointer are still asked at every tick while pointers are changing, and the successor is always
    /// asked at least whether it is alive.
    fn choose_probes(&mut self, cx: &Context) -> BTreeMap<NodeId, (Peer, Option<u8>)> {
        let is_quiescent =
            2 * self.partners.values().filter(|it| it.is_quiescent).count() > self.partners.len();
        let is_shifting = self.ticks - self.last_shift <= self.pointers.len() as u64;
        let asks_contact = !is_quiescent || self.ticks.is_multiple_of(3);
        let asks_successor = !is_quiescent || is_shifting || self.ticks % 3 == 1;
        let asks_pointer = !is_quiescent || is_shifting || self.ticks % 3 == 2;
        self.watch_stale_neighbours();
        self.watch_nearest_neighbours(cx);
        let sends_heartbeats = !is_quiescent || self.ticks.is_multiple_of(QUIESCENT_TICKS.into());
        self.watch_some_partners(cx, if sends_heartbeats { PARTNERS_PER_TICK } else { 0 });

        self.watch_some_lines(cx);

        let mut probes = BTreeMap::new();
        for peer in std::mem::take(&mut self.watched).into_values() {
            probes.insert(peer.id, (peer, None));
        }
        for descriptor in self.contacts.all().filter(|descriptor| self.is_in_doubt(cx, descriptor)) {
            probes.insert(descriptor.peer.id, (descriptor.peer, None));
        }
        if asks_contact && let Some(descriptor) = self.contacts.next_after(self.last_sampled) {
            self.last_sampled = descriptor.peer.id;
            probes.insert(descriptor.peer.id, (descriptor.peer, Some(0)));
        }
        self.last_rank = (self.last_rank + usize::from(asks_pointer)) % self.pointers.len().max(1);
        if asks_successor && let Some(successor) = self.pointer(0) {
            probes.insert(successor.peer.id, (successor.peer, Some(0)));
        }
        if asks_pointer && let Some(pointee) = self.pointer(self.last_rank) {
            probes.insert(pointee.peer.id, (pointee.peer, Some(self.last_rank as u8)));
        }
        probes.remove(&cx.io.me.peer.id);
        probes
    }

    fn pointer(&self, rank: usize) -> Option<&Arc<NodeDescriptor>> {
        self.contacts.get(*self.pointers.get(rank)?)
    }

    /// A neighbour whose descriptor is no longer recent may have moved, and nobody else would report that.
    fn watch_stale_neighbours(&mut self) {
        let descriptors =
            self.successors.iter().chain(&self.predecessors).filter_map(|&id| self.contacts.get(id));
        let stale = descriptors.filter(|descriptor| !self.contacts.is_recent(descriptor));
        self.watched.extend(stale.map(|descriptor| (descriptor.peer.id, descriptor.peer)));
    }

    fn watch_some_lines(&mut self, cx: &Context) {
        let peers = self.contacts.all().map(|descriptor| descriptor.peer);
        let detector = &cx.peers.detector;
        // If every node sent more probes to a peer that answers from behind a queue, that would never drain.
        let is_only_late = |it: &Peer| !detector.backlog_of(cx.io.now, it.id).is_zero();
        let is_unproven =
            |it: &Peer| detector.loses_probes(it.id) && !detector.suspects(it.id) && !is_only_late(it);
        let unproven = Vec::from_iter(peers.filter(is_unproven));
        let first = self.ticks as usize * LINES_PER_TICK % unproven.len().max(1);
        self.watched.extend(unproven.iter().cycle().skip(first).take(LINES_PER_TICK).map(|&it| (it.id, it)));
    }

    /// Every node is probed at every tick by its predecessor, which is how a death is noticed where nothing else is
    /// going on. The successor expects those probes. Neighbours may vanish together, so a doubt widens the watch.
    fn watch_nearest_neighbours(&mut self, cx: &Context) {
        let now = cx.io.now;
        let detector = &cx.peers.detector;
        let successor = self.successors.first();
        let predecessor = self.predecessors.last();
        let is_expected =
            |&node: &NodeId| !detector.heard_within(now, node, cx.io.tuning.probe_interval * 5 / 4);
        let mut nodes: Vec<NodeId> = successor.into_iter().copied().collect();
        nodes.extend(predecessor.copied().filter(is_expected));
        if successor.is_some_and(|&node| detector.is_doubtful(node)) {
            nodes.extend(&self.successors);
        }
        if predecessor.is_some_and(|&node| detector.is_doubtful(node)) {
            nodes.extend(&self.predecessors);
        }
        for descriptor in nodes.into_iter().filter_map(|node| self.contacts.get(node)) {
            self.watched.insert(descriptor.peer.id, descriptor.peer);
        }
    }

    /// Watches the partners that have fallen silent or are not yet contacts, and `per_tick` others in rotation. A
    /// node that is leaving probes them all, so that they hear of it.
    fn watch_some_partners(&mut self, cx: &Context, per_tick: usize) {
        let mut partners: Vec<&Partner> = self.partners.values().collect();
        let next = partners.partition_point(|partner| partner.peer.id <= self.last_partner);
        partners.rotate_left(next);
        for (index, &Partner { peer, is_quiescent, .. }) in partners.into_iter().enumerate() {
            let pause = cx.io.tuning.probe_interval * if is_quiescent { QUIESCENT_TICKS } else { 1 };
            let is_familiar = self.contacts.get(peer.id).is_some()
                && !cx.peers.detector.is_doubtful(peer.id)
                && cx.peers.detector.heard_within(cx.io.now, peer.id, pause * 5 / 4);
            if index < per_tick {
                self.last_partner = peer.id;
            }
            if index < per_tick || !is_familiar || self.descriptor.leaving {
                self.watched.insert(peer.id, peer);
            }
        }
    }

    pub fn on_probe(&mut self, cx: &mut Context, probe: Probe) {
        let prober = probe.descriptor.clone();
        let mut gossip = Vec::new();
        if let Some(known) = self.contacts.get(prober.peer.id)
            && known.peer.address != prober.peer.address
        {
            // Either the prober has moved, or a copy of its disk is running elsewhere. Only it can find out which.
            gossip.push(known.clone());
        }
        self.learn(cx, probe.gossip.into_iter().chain([probe.descriptor]));
        if probe.rank.is_some() {
            // The prober's best neighbours as seen from here. This is all there is to stabilization,
            // and coming from random contacts it also joins rings that a partition left apart.
            gossip.extend(self.contacts.around(cx, prober.place(), &[]).into_iter().flatten().cloned());
            gossip.extend(self.contacts.gossip(cx, GOSSIP));
        }
        let pointer = probe.rank.map(|rank| (rank, self.pointer(rank.into()).cloned()));
        let sightings = if cx.io.is_gateway { Vec::new() } else { sightings(cx, probe.missed) };
        let reply =
            ProbeReply { descriptor: self.descriptor.clone(), sent: probe.sent, pointer, gossip, sightings };
        cx.io.send(prober.peer, Message::ProbeReply(reply));
    }

    pub fn on_probe_reply(&mut self, cx: &mut Context, reply: ProbeReply) {
        let node = reply.descriptor.peer.id;
        if cx.io.clock.may_be_behind(cx.io.now) {
            cx.io.clock.note_answer(reply.sent);
            // The clock has caught up. Issue the descriptor again, since nobody keeps one that seems old.
            self.update_descriptor(&mut cx.io, |_| {});
        }
        note_sightings(cx, &reply);
        let believed = cx.io.rng.f64() >= cx.io.tuning.suspect_rate;
        cx.peers.detector.note_probe_reply(cx.io.now, node, believed);
        if let Some(sample) = cx.peers.detector.note_round_trip(cx.io.now, node, reply.sent) {
            let site = &reply.descriptor.location.site;
            cx.peers.detector.note_site(cx.io.now, site, *site == cx.io.location.site, sample);
        }
        if !believed && cx.peers.detector.declare_dead(cx.io.now, node) {
            cx.io.count(Event::Suspected);
        }
        let has_stayed =
            self.contacts.get(node).is_some_and(|known| known.position == reply.descriptor.position);
        let is_stranger = |it: &&Arc<NodeDescriptor>| {
            it.is_spare() && it.peer.id != cx.io.me.peer.id && self.contacts.get(it.peer.id).is_none()
        };
        if cx.io.now < self.greets_until
            && let Some(stranger) = reply.gossip.iter().find(is_stranger)
        {
            self.ping(cx, stranger.peer);
        }
        let their_pointer = reply.pointer.iter().flat_map(|(_, descriptor)| descriptor.clone());
        self.learn(cx, reply.gossip.into_iter().chain(their_pointer).chain([reply.descriptor.clone()]));
        // A node that has moved points into another part of the ring, which would spoil every longer pointer.
        if has_stayed && let Some((rank, descriptor)) = reply.pointer {
            self.double_pointer(usize::from(rank), &reply.descriptor, descriptor.as_deref());
        }
    }

    pub fn learn(&mut self, cx: &Context, descriptors: impl IntoIterator<Item = Arc<NodeDescriptor>>) {
        for descriptor in descriptors {
            if descriptor.peer.id == cx.io.me.peer.id && descriptor.peer.address != cx.io.me.peer.address {
                self.rumoured_at = Some((descriptor.peer.address, cx.io.now));
            }
            self.contacts.learn(&cx.io, descriptor);
        }
        if self.successors.is_empty() {
            self.find_neighbours(cx);
        }
    }

    /// Pointer `rank + 1` is the pointee's own pointer `rank`, unless that leads all the way round past this node.
    fn double_pointer(&mut self, rank: usize, pointee: &NodeDescriptor, beyond: Option<&NodeDescriptor>) {
        if self.pointers.get(rank) != Some(&pointee.peer.id) {
            return;
        }
        let here = self.descriptor.place();
        let is_further = |descriptor: &&NodeDescriptor| {
            descriptor.peer.id != here.1
                && clockwise(here, descriptor.place()) > clockwise(here, pointee.place())
        };
        let beyond = beyond.filter(is_further);
        if beyond.map(|descriptor| &descriptor.peer.id) != self.pointers.get(rank + 1) {
            self.last_shift = self.ticks;
        }
        match beyond {
            Some(descriptor) if rank + 1 < self.pointers.len() => {
                self.pointers[rank + 1] = descriptor.peer.id
            }
            Some(descriptor) if rank < 32 => self.pointers.push(descriptor.peer.id),
            _ => self.pointers.truncate(rank + 1),
        }
    }

    fn find_neighbours(&mut self, cx: &Context) {
        let present = [&self.successors[..], &self.predecessors].concat();
        let [successors, predecessors] = self.contacts.around(cx, self.descriptor.place(), &present);
        self.successors = successors.iter().map(|descriptor| descriptor.peer.id).collect();
        self.predecessors = predecessors.iter().map(|descriptor| descriptor.peer.id).collect();
        match (self.successors.first(), self.pointers.first_mut()) {
            (Some(&successor), Some(first)) => *first = successor,
            (successor, _) => self.pointers = successor.into_iter().copied().collect(),
        }
    }

    /// Whether a contact needs another probe at once: to reach a verdict, or because it has shown
    /// signs of life since the verdict.
    fn is_in_doubt(&self, cx: &Context, descriptor: &NodeDescriptor) -> bool {
        let node = descriptor.peer.id;
        let recently = cx.io.tuning.probe_interval * 4;
        cx.peers.detector.awaits(node)
            || cx.peers.detector.suspects(node)
                && (cx.peers.detector.heard_within(cx.io.now, node, recently)
                    || descriptor.issued + recently > self.descriptor.issued)
    }

    fn probe(&self, cx: &mut Context, rank: Option<u8>) -> Probe {
        // A gateway may reach nodes that its hearer cannot, which would then seem alive.
        let gossip =
            if rank.is_some() && !cx.io.is_gateway { self.contacts.gossip(cx, GOSSIP) } else { Vec::new() };
        Probe { descriptor: self.descriptor.clone(), sent: cx.io.now, rank, gossip, missed: Vec::new() }
    }

    pub fn is_new(&self) -> bool {
        self.ticks <= SLOW_TICK
    }

    /// A node that has found its ring does not need its seeds. It still probes them, to find out if they belong to another.
    pub fn probe_silent_seeds(&self, cx: &mut Context, seeds: impl Iterator<Item = SocketAddr>) {
        if !self.successors.is_empty() {
            seeds.filter(|seed| self.seeds.contains(seed)).for_each(|seed| self.probe_seed(cx, seed));
        }
    }

    fn probe_seed(&self, cx: &mut Context, seed: SocketAddr) {
        let probe = self.probe(cx, Some(0));
        cx.io.outbox.send_to_address(seed, Message::Probe(probe));
    }

    fn addresses_to_try(&self) -> Vec<SocketAddr> {
        if !self.descriptor.is_gateway {
            return self.seeds.clone();
        }
        Vec::from_iter(BTreeSet::from_iter(self.seeds.iter().chain(&self.remembered).copied()))
    }

    fn remembers_few(&self, cx: &Context) -> bool {
        let live = self.contacts.live(cx);
        let remembered = live.iter().filter(|it| self.remembered.contains(&it.peer.address));
        remembered.count() < live.len().min(REMEMBERED_BY_GATEWAY / 2)
    }

    fn remember_contacts(&mut self, cx: &mut Context) {
        let live = self.contacts.live(cx).iter().map(|descriptor| descriptor.peer.address).collect();
        self.remember(&mut cx.io, live);
    }

    /// At a gateway, earlier members fill the room that is left, since it may only have been cut off from them.
    pub fn remember(&mut self, io: &mut Io, mut members: Vec<SocketAddr>) {
        if io.is_gateway {
            let earlier = Vec::from_iter(self.remembered.iter().filter(|it| !members.contains(it)));
            members.extend(earlier);
        }
        members.truncate(if io.is_gateway { REMEMBERED_BY_GATEWAY } else { REMEMBERED });
        if members != self.remembered {
            io.disk.write(vec![Change::put(Table::Meta, REMEMBERED_KEY, &members)]);
            io.disk.sync_soon(io.now);
            self.remembered = members;
        }
    }
}
