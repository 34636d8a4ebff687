//! What this node has noticed about its peers: who seems dead, who is near, who is slow.
//! All of that may be wrong. Only [`Detector::clock_of`] has a part in whether an answer is right.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::types::{Incarnation, Instant, NodeId, Peer, Sender, Timestamp};
use crate::wire::{Health, Member, Shed};

/// Counted in probes, not in time, so that a node which was paused does not blame everyone else.
const MISSED_PROBES: u32 = 3;
const LEAST_TIMEOUT: Duration = Duration::from_millis(8);
/// Peers whose round trips differ by less than this are equally near, and share the load.
const NEARNESS_STEP: Duration = Duration::from_millis(6);
/// A round trip that is no longer within one site.
const FAR: Duration = Duration::from_millis(12);
const LATE_FOR: Duration = Duration::from_secs(1);
/// Nobody asks a peer that seems far away, so after this long it is taken to be as near as its site.
const REMEASURE_AFTER: Duration = Duration::from_secs(30);
/// The same for one that has been much nearer, and was probably just busy.
const RECHECK_AFTER: Duration = Duration::from_secs(2);
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// A node has moved once it has been heard at one address alone for this long, which two runs of one disk are not.
const MOVED_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Observations {
    last_contact: Instant,
    heard_at: Option<Instant>,
    /// Where its packets come from, and since when none has come from elsewhere.
    address: Option<(SocketAddr, Instant)>,
    /// What was asked before this had to wait for a connection, and says nothing of the distance.
    connected_at: Instant,
    clock: (Incarnation, Timestamp),
    round_trip: Option<RoundTrip>,
    /// Unlike the floor of the round trip, this does not rise on a machine that stays busy.
    shortest_trip: Option<Duration>,
    unanswered: u32,
    suspected_since: Option<Instant>,
    late_until: Instant,
    health: Health,
}

#[derive(Clone, Copy, Debug)]
struct RoundTrip {
    /// Follows the fastest samples, and so the distance.
    floor: Duration,
    shortest: Duration,
    /// Follows the slowest, and so the queues on the way.
    peak: Duration,
    measured_at: Instant,
}

impl RoundTrip {
    fn is_stale(&self, now: Instant) -> bool {
        let has_receded = self.floor > self.shortest + 2 * NEARNESS_STEP;
        now - self.measured_at > if has_receded { RECHECK_AFTER } else { REMEASURE_AFTER }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Detector {
    peers: FxHashMap<NodeId, Observations>,
    /// How far each site is, by the ring's probes. Timing every peer would take more packets than a large ring has.
    sites: BTreeMap<Arc<str>, Duration>,
    slow_round_trip: Duration,
    /// Until when word of somebody's overload is fresh.
    overloads_until: Instant,
}

impl Detector {
    pub fn note_packet(&mut self, now: Instant, from: Sender, clock: Timestamp, health: Health) {
        let peer = self.peers.entry(from.peer.id).or_default();
        if peer.heard_at.is_none_or(|heard_at| now - heard_at > REMEASURE_AFTER) {
            peer.connected_at = now;
        }
        (peer.last_contact, peer.heard_at, peer.late_until) = (now, Some(now), now);
        if peer.address.is_none_or(|(address, _)| address != from.peer.address) {
            peer.address = Some((from.peer.address, now));
        }
        peer.health = health;
        if health.shed > Shed(0) {
            self.overloads_until = now + LATE_FOR;
        }
        if peer.clock.0 != from.incarnation || peer.clock.1 < clock {
            peer.clock = (from.incarnation, clock);
        }
    }

    /// Returns whether this makes the peer a suspect.
    pub fn note_probe(&mut self, now: Instant, node: NodeId) -> bool {
        let peer = self.peers.entry(node).or_default();
        peer.last_contact = now;
        peer.unanswered = peer.unanswered.saturating_add(1);
        peer.unanswered > MISSED_PROBES && self.declare_dead(now, node)
    }

    /// Only a reply clears a suspect: hearing a peer does not show that it hears us.
    pub fn note_probe_reply(&mut self, node: NodeId, believed: bool) {
        let peer = self.peers.entry(node).or_default();
        peer.unanswered = 0;
        peer.suspected_since.take_if(|_| believed);
    }

    /// Returns whether that is news.
    pub fn declare_dead(&mut self, now: Instant, node: NodeId) -> bool {
        let since = &mut self.peers.entry(node).or_default().suspected_since;
        let news = since.is_none();
        since.get_or_insert(now);
        news
    }

    pub fn note_round_trip(&mut self, now: Instant, node: NodeId, asked_at: Instant) {
        let sample = now - asked_at;
        let follow_peak =
            |peak: Duration| if sample > peak { (peak * 3 + sample) / 4 } else { (peak * 31 + sample) / 32 };
        let is_telling = |peer: &&mut Observations| sample < LATE_FOR && asked_at >= peer.connected_at;
        if let Some(peer) = self.peers.get_mut(&node).filter(is_telling) {
            let (floor, peak) = peer.round_trip.map_or((sample, sample), |trip| (trip.floor, trip.peak));
            let floor = sample.min((floor * 63 + sample) / 64);
            let shortest = peer.round_trip.map_or(sample, |trip| trip.shortest.min(sample));
            peer.round_trip = Some(RoundTrip { floor, shortest, peak: follow_peak(peak), measured_at: now });
            peer.shortest_trip = Some(sample.min(peer.shortest_trip.unwrap_or(sample)));
            self.slow_round_trip = follow_peak(self.slow_round_trip);
        }
    }

    /// A peer at `site` has just been timed.
    pub fn note_site(&mut self, node: NodeId, site: &Arc<str>) {
        if let Some(RoundTrip { shortest, .. }) = self.round_trip(node) {
            let distance = self.sites.entry(site.clone()).or_insert(shortest);
            *distance = shortest.min((*distance * 15 + shortest) / 16);
        }
    }

    /// A request made at `asked_at` is overdue. If the peer has been silent since, others go first.
    pub fn note_waiting(&mut self, now: Instant, node: NodeId, asked_at: Instant) {
        let peer = self.peers.entry(node).or_default();
        peer.last_contact = now;
        if peer.heard_at.is_none_or(|heard_at| heard_at <= asked_at) {
            peer.late_until = now + LATE_FOR;
        }
    }

    /// Where to reach a peer that a view names. A node that has moved may be unable to ask for a view with its new
    /// address: it may be a predecessor, or on an old disk, or need a roll call with another that has moved.
    pub fn locate(&self, now: Instant, named: Peer) -> Peer {
        match self.peers.get(&named.id).and_then(|peer| peer.address) {
            Some((address, since))
                if now - since >= MOVED_AFTER && self.heard_within(now, named.id, MOVED_AFTER) =>
            {
                Peer { address, ..named }
            }
            _ => named,
        }
    }

    pub fn suspected_since(&self, node: NodeId) -> Option<Instant> {
        self.peers.get(&node)?.suspected_since
    }

    pub fn suspects(&self, node: NodeId) -> bool {
        self.suspected_since(node).is_some()
    }

    pub fn is_doubtful(&self, now: Instant, node: NodeId) -> bool {
        let doubtful = |peer: &Observations| peer.suspected_since.is_some() || peer.late_until > now;
        self.peers.get(&node).is_some_and(doubtful)
    }

    /// Whether a probe is outstanding that has not led to a verdict yet.
    pub fn awaits(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.unanswered > 0 && peer.suspected_since.is_none())
    }

    pub fn heard_within(&self, now: Instant, node: NodeId, span: Duration) -> bool {
        self.peers.get(&node).and_then(|peer| peer.heard_at).is_some_and(|heard_at| now - heard_at < span)
    }

    #[expect(clippy::disallowed_methods, reason = "a count is the same in any order")]
    pub fn count_heard_within(&self, now: Instant, span: Duration) -> u64 {
        self.peers.keys().filter(|&&node| self.heard_within(now, node, span)).count() as u64
    }

    pub fn knows_of_overload(&self, now: Instant) -> bool {
        now < self.overloads_until
    }

    pub fn health_of(&self, now: Instant, node: NodeId) -> Health {
        let is_fresh = |peer: &&Observations| peer.heard_at.is_some_and(|heard_at| now - heard_at < LATE_FOR);
        self.peers.get(&node).filter(is_fresh).map(|peer| peer.health).unwrap_or_default()
    }

    /// A reading that this member's clock is known to have passed already.
    pub fn clock_of(&self, member: &Member) -> Timestamp {
        let clock = self.peers.get(&member.peer.id).map(|peer| peer.clock);
        clock.filter(|(run, _)| *run == member.incarnation).map_or(Timestamp::ZERO, |(_, reading)| reading)
    }

    /// The shortest round trip to a peer so far.
    pub fn distance(&self, node: NodeId) -> Duration {
        self.round_trip(node).map_or(Duration::ZERO, |trip| trip.shortest)
    }

    pub fn is_far(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.shortest_trip >= Some(FAR))
    }

    /// A round trip that few take longer than.
    pub fn slow_round_trip(&self) -> Duration {
        self.slow_round_trip
    }

    /// How long to wait for a peer before asking another.
    pub fn timeout(&self, now: Instant, node: NodeId) -> Duration {
        let peak = self.round_trip(node).map_or(self.slow_round_trip, |round_trip| round_trip.peak);
        // Asking more replicas only adds to an overload.
        (peak * 3 / 2 + LEAST_TIMEOUT) * if self.knows_of_overload(now) { 3 } else { 1 }
    }

    /// What is left of that for queues, after the distance.
    pub fn leeway(&self, now: Instant, node: NodeId) -> Duration {
        self.timeout(now, node).saturating_sub(self.distance(node) * 5 / 4)
    }

    #[expect(clippy::disallowed_methods, reason = "each peer is kept or dropped by itself")]
    pub fn forget_strangers(&mut self, now: Instant) {
        self.peers.retain(|_, peer| now - peer.last_contact < FORGET_AFTER);
    }

    /// In steps. One that has never been timed may need a connection first, so it comes after others as near.
    pub fn nearness(&self, now: Instant, member: &Member, is_at_this_site: bool) -> u128 {
        let site = || match is_at_this_site {
            true => Duration::ZERO,
            false => self.sites.get(&member.location.site).copied().unwrap_or(LATE_FOR),
        };
        let distance = match self.round_trip(member.peer.id) {
            Some(trip) if trip.is_stale(now) => trip.shortest.min(site()),
            Some(trip) => trip.floor,
            None => site() + NEARNESS_STEP,
        };
        distance.as_micros() / NEARNESS_STEP.as_micros()
    }

    fn round_trip(&self, node: NodeId) -> Option<RoundTrip> {
        self.peers.get(&node)?.round_trip
    }
}
