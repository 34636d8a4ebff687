//! Measures what share of the packets to and from this node arrive late.
//!
//! A lossy link, a starved processor and a pause all show in the same way: some packets take much longer than the
//! fastest ones from the same sender. Each packet says when it left, by its sender's own clock. The offset between
//! the two clocks is unknown but steady, so it cancels out. The receiver counts the late packets, and tells the
//! sender about them in its next packet.
//!
//! Each peer sees too few of a lossy node's packets to judge it, but the node itself sums over all of them.
//!
//! A node with very much to do at each tick keeps packets waiting too. That is no fault of its machine, so it is allowed for.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::link_delay::Distance;
use crate::types::{Incarnation, Instant, NodeId, Sender};
use crate::wire::{Pulse, Symptoms};

/// A packet is late if it takes this much longer than the fastest.
const LATE: Duration = Duration::from_millis(25);
/// The fastest packet is that of the last two such windows, so that a change of route or of clock is soon accepted.
const WINDOW: Duration = Duration::from_secs(2);
/// The transit of an older packet says little about the present queues.
const ECHOED_FOR: Duration = Duration::from_millis(250);
const FORGET_AFTER: Duration = Duration::from_secs(30);
/// In one tick, no peer counts for more than so many packets, or for more than so many late ones. Otherwise a single
/// bad peer would make this node look bad.
const MAX_PACKETS: u32 = 20;
const MAX_LATE: u32 = 4;
/// So many timely packets are always assumed, so that two or three late ones mean nothing on an idle node.
const ASSUMED_PACKETS: u32 = 100;
const PEERS_FOR_EACH_LEFT_OUT: usize = 24;
const PARTS: u32 = 256;

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    packets: u32,
    late: u32,
}

#[derive(Debug, Default)]
struct OneWay {
    this_tick: Count,
    /// A sum in which earlier ticks fade. It is kept in `PARTS` of a packet.
    faded: Count,
}

#[derive(Debug, Default)]
struct Link {
    run: Incarnation,
    heard_at: Instant,
    symptoms: Symptoms,
    /// The least difference between arrival and departure in this window and in the last, in microseconds.
    fastest: [i64; 2],
    window_began: Instant,
    last_transit: i64,
    distance: Distance,
    /// Late packets from the peer that it has yet to be told of.
    unreported: u8,
    inbound: OneWay,
    outbound: OneWay,
}

#[derive(Debug, Default)]
pub(crate) struct Lateness {
    links: FxHashMap<NodeId, Link>,
    /// The most processor time that a recent turn has used, and when.
    longest_turn: (Duration, Instant),
}

/// How long a packet and the one that it answers have taken together, and how much of that they have queued.
pub(crate) struct Echo {
    pub round_trip: Duration,
    pub queueing: Duration,
}

impl OneWay {
    fn end_tick(&mut self, kept: f32) {
        let Count { packets, late } = std::mem::take(&mut self.this_tick);
        let late = late.saturating_mul(PARTS * MAX_PACKETS) / packets.max(MAX_PACKETS);
        self.faded.packets = (self.faded.packets as f32 * kept) as u32 + PARTS * packets.min(MAX_PACKETS);
        self.faded.late = (self.faded.late as f32 * kept) as u32 + late.min(PARTS * MAX_LATE);
    }
}

/// The worst few peers are left out, since the fault is more likely theirs.
fn late_share(mut peers: Vec<Count>) -> f32 {
    let left_out = peers.len().div_ceil(PEERS_FOR_EACH_LEFT_OUT);
    let packets: u32 = peers.iter().map(|peer| peer.packets).sum();
    peers.retain(|peer| peer.late > 0);
    peers.sort_unstable_by_key(|peer| peer.late);
    let late: u32 = peers.iter().rev().skip(left_out).map(|peer| peer.late).sum();
    late as f32 / (packets + ASSUMED_PACKETS * PARTS) as f32
}

impl Lateness {
    pub fn note_long_turn(&mut self, now: Instant, used: Duration) {
        let (longest, at) = self.longest_turn;
        if used >= longest || now - at >= WINDOW {
            self.longest_turn = (used, now);
        }
    }

    /// How long a packet or a timer may wait here. It may have to wait for one turn, and then for its own.
    pub(super) fn tolerance(&self, now: Instant) -> Duration {
        let (longest, at) = self.longest_turn;
        if now - at < 2 * WINDOW { LATE + 2 * longest } else { LATE }
    }

    pub fn note_arrival(&mut self, now: Instant, from: Sender, pulse: &Pulse) -> Option<Echo> {
        let tolerance = self.tolerance(now);
        let transit = now.0.wrapping_sub(pulse.sent_at.0) as i64;
        let link = self.links.entry(from.peer.id).or_default();
        if link.run != from.incarnation {
            *link = Link { run: from.incarnation, fastest: [transit; 2], ..Link::default() };
        }
        if now - link.window_began >= WINDOW {
            link.fastest = [transit, link.fastest[0]];
            link.window_began = now;
        }
        link.fastest[0] = link.fastest[0].min(transit);
        if transit.abs_diff(link.fastest[0].min(link.fastest[1])) > tolerance.as_micros() as u64 {
            link.inbound.this_tick.late += 1;
            link.unreported = link.unreported.saturating_add(1);
        }
        link.inbound.this_tick.packets += 1;
        link.outbound.this_tick.late += u32::from(pulse.late_packets);
        link.heard_at = now;
        link.symptoms = pulse.symptoms;
        link.last_transit = transit;
        let round_trip = u64::try_from(transit.wrapping_add(pulse.last_transit?)).ok()?;
        let round_trip = Duration::from_micros(round_trip);
        Some(Echo { round_trip, queueing: link.distance.queueing_in(now, round_trip) })
    }

    /// How much longer than the fastest the peer's last packet has taken.
    pub fn of_last_packet(&self, from: NodeId) -> Duration {
        let late = |link: &Link| link.last_transit.abs_diff(link.fastest[0].min(link.fastest[1]));
        Duration::from_micros(self.links.get(&from).map_or(0, late))
    }

    /// Has the packet that is leaving report on those that have come from its addressee.
    pub fn note_departure(&mut self, now: Instant, to: NodeId, pulse: &mut Pulse) {
        let Some(link) = self.links.get_mut(&to) else { return };
        link.outbound.this_tick.packets += 1;
        pulse.late_packets = std::mem::take(&mut link.unreported);
        pulse.last_transit = (now - link.heard_at < ECHOED_FOR).then_some(link.last_transit);
    }

    /// Returns the late share in the worse direction. The past counts with the weight `kept`, and peers that are known
    /// to be slow do not count at all. Nor do those that say that they fare worse than most, and worse than `usual_permille`.
    /// Otherwise a few weak peers would make everybody seem late, and nobody would stand out.
    #[expect(clippy::disallowed_methods, reason = "sums of integers are the same in any order")]
    pub(super) fn end_tick(
        &mut self,
        now: Instant,
        kept: f32,
        usual_permille: u16,
        is_slow: impl Fn(NodeId) -> bool,
    ) -> f32 {
        let mut of_peers = Vec::from_iter(self.links.values().map(|link| link.symptoms.late_permille));
        of_peers.sort_unstable();
        let counted_up_to = of_peers.get(of_peers.len() / 2).map_or(0, |&median| median.max(usual_permille));
        let mut inbound = Vec::with_capacity(self.links.len());
        let mut outbound = Vec::with_capacity(self.links.len());
        self.links.retain(|&node, link| {
            if is_slow(node) {
                link.inbound = OneWay::default();
                link.outbound = OneWay::default();
            } else {
                link.inbound.end_tick(kept);
                link.outbound.end_tick(kept);
                if link.symptoms.late_permille <= counted_up_to {
                    inbound.push(link.inbound.faded);
                    outbound.push(link.outbound.faded);
                }
            }
            now - link.heard_at < FORGET_AFTER
        });
        late_share(inbound).max(late_share(outbound))
    }

    /// What the peer has said of itself, if it was heard within `span`.
    pub(super) fn symptoms_of(&self, now: Instant, node: NodeId, span: Duration) -> Option<Symptoms> {
        self.links.get(&node).filter(|link| now - link.heard_at < span).map(|link| link.symptoms)
    }

    /// What each peer that was heard within `span` has said of itself, in no particular order.
    #[expect(clippy::disallowed_methods, reason = "callers only count these, or take their median")]
    pub(super) fn symptoms_of_peers(&self, now: Instant, span: Duration) -> impl Iterator<Item = Symptoms> {
        self.links.values().filter(move |link| now - link.heard_at < span).map(|link| link.symptoms)
    }
}
