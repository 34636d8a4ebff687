//! Which machines should do the work that all writers wait for: that of a much-read tail, and that of the sequencer.
//!
//! Neither can be divided, and both move in a moment, whereas a node needs many minutes to give its other seats away. So the work
//! goes to nodes that hold little, and repairs then pass those over. `journal/decisions/hosts-of-the-tail.md` has the reasons.

use super::scale::Scale;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::transfer::may_outrun_a_copy;
use crate::types::{Instant, Key};
use crate::wire::NodeDescriptor;

/// A host is relieved only by a node whose handicap is lower by this factor.
const MARGIN: f64 = 1.25;
/// A node whose timers are usually so late is half as good a choice as a punctual one.
const HALVING_DELAY_MICROS: f64 = 10_000.0;
/// In probe intervals.
const REMEMBERED_FOR: u32 = 240;

/// The tail that has lately needed all of this node. A pause of its writers must not let balance fill the node again.
#[derive(Debug, Default)]
pub(crate) struct HostedTail {
    /// A key at its end, its work, and when it was last so busy.
    last: Option<(Key, u64, Instant)>,
}

impl HostedTail {
    /// Runs at every tick.
    pub(super) fn review(&mut self, io: &Io, replicas: &Replicas, scale: &Scale) {
        self.last.take_if(|(key, _, at)| {
            io.now - *at > io.tuning.probe_interval * REMEMBERED_FOR || replicas.seat_at(io, key).is_none()
        });
        let mut seats = replicas.seats(io).map(|(seat, _)| seat);
        if let Some(tail) =
            seats.find(|seat| scale.hosting_of(io, seat).is_some_and(|it| it.needs_whole_node))
            && let Some((spot, work)) = tail.stats.traffic.spot()
        {
            self.last = Some((spot.last.clone(), work as u64, io.now));
        }
    }

    pub fn exists(&self) -> bool {
        self.last.is_some()
    }

    /// Whether the node uses over half of its core too. It then gives its other seats away as fast as they are taken, whatever
    /// that costs.
    pub(super) fn is_pressing(&self, cx: &Context) -> bool {
        self.exists() && cx.health().cpu_percent() > 0
    }

    pub(super) fn work(&self) -> u64 {
        self.last.as_ref().map_or(0, |(_, work, _)| *work)
    }
}

/// Compares nodes as hosts of one piece of work.
#[derive(Clone, Copy)]
pub(in crate::placement) struct Hosting {
    pub(super) scale: Scale,
    /// Whether the work is so much that a host's other seats are in its way.
    pub(super) needs_whole_node: bool,
}

impl Scale {
    /// Returns nothing unless the segment is a much-read tail. A copy may never catch up with one that is only written.
    pub(in crate::placement) fn hosting_of(&self, io: &Io, replica: &Replica) -> Option<Hosting> {
        let load = replica.load();
        let needs_whole_node = self.is_swamped_by(load.work) && may_outrun_a_copy(io, load);
        (self.has_tail(replica) && replica.stats.anchors_stamped_writes())
            .then_some(Hosting { scale: *self, needs_whole_node })
    }

    /// A tail is as much work anywhere else. So balance moves it only off a weak node, and leaves a much-read one to its steward.
    pub(super) fn keeps_tail(&self, io: &Io, me: &NodeDescriptor, seat: &Replica) -> bool {
        self.has_tail(seat) && (!me.is_weak() || self.hosting_of(io, seat).is_some())
    }
}

impl Hosting {
    /// How many times as long as an empty, sound machine the node should take over the work, beside so many `shares` of
    /// other seats. A full share took half of a host's time.
    fn handicap(self, node: &NodeDescriptor, shares: f64) -> f64 {
        let shares = if self.needs_whole_node { shares } else { 0.0 };
        (1.0 + shares) * 100.0 / f64::from(node.capacity.max(1))
    }

    /// A host's other work cannot be told from the noise of this one, so only its bytes count, apart from `own_bytes`.
    pub fn handicap_of_host(self, node: &NodeDescriptor, own_bytes: u64) -> f64 {
        let others = node.terms.final_bytes().saturating_sub(own_bytes);
        self.handicap(node, (others as f64 / self.scale.share.bytes as f64).min(1.0))
    }

    fn handicap_of_candidate(self, node: &NodeDescriptor) -> f64 {
        let work = self.scale.weigh(node.terms.prospect).work;
        self.handicap_of_host(node, 0).max(self.handicap(node, work))
    }

    /// Lower is better. A host's own delay comes from the work, so delays are compared only among candidates.
    pub fn rank(self, node: &NodeDescriptor) -> f64 {
        self.handicap_of_candidate(node) * (1.0 + f64::from(node.terms.delay_micros) / HALVING_DELAY_MICROS)
    }

    /// The best of `nodes` that is clearly better than a host with this `handicap`.
    pub fn relief<'a>(
        self,
        cx: &Context,
        handicap: f64,
        nodes: impl Iterator<Item = &'a NodeDescriptor>,
    ) -> Option<&'a NodeDescriptor> {
        let better = nodes.filter(|node| {
            MARGIN * self.handicap_of_candidate(node) < handicap
                && !self.scale.is_saturated(node)
                && !cx.avoids(node.peer.id)
                && !cx.health_of(node.peer.id).has_slow_disk
        });
        better.min_by(|a, b| self.rank(a).total_cmp(&self.rank(b)))
    }
}
