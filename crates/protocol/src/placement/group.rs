//! What a steward knows of one group: which members are missing, and who is fittest for a seat.

use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::candidates::Candidates;
use crate::membership::Shortfall;
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::replica::Replica;
use crate::types::transitions::Absence;
use crate::types::{Location, NodeId, Peer};
use crate::wire::{Member, Merging, NodeDescriptor, Reason};

/// In probe intervals: how old a view must be before a suspect that still sends heartbeats is evicted from it.
const SETTLED_AFTER: u32 = 40;
/// In probe intervals.
const NEXT_HEARTBEAT_WITHIN: u32 = 4;
/// Crowding is compared in so many steps to the unit, so that rival stewards mostly agree. So are a tail's hosts.
const CROWDING_STEPS: f64 = 16.0;
const HOSTING_STEPS: f64 = 4.0;

pub(crate) struct Group<'a, 'b> {
    pub(super) cx: &'b Context,
    pub(super) replica: &'a Replica,
    pub(super) reconciler: &'b Reconciler,
    pub(super) candidates: &'b Candidates<'b>,
    /// How many members are healthy and full.
    pub(super) full: usize,
}

/// What speaks against a node in a seat, the gravest first. A seat moves only to a node with less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Drawbacks {
    /// A crowded site is better than a seat without a vote. Absences count only in a group that has stayed short.
    was_out_of_reach: bool,
    /// If its site has no steady node to spare, a node that keeps restarting is no reason to crowd another site.
    restarts_unlike_its_site: bool,
    crowded_sites: usize,
    pub restarts: bool,
    crowded_hosts: usize,
}

impl Drawbacks {
    /// Whether nothing but its place speaks against the node.
    pub fn is_reliable(self) -> bool {
        !self.was_out_of_reach && !self.restarts
    }
}

impl<'a, 'b> Group<'a, 'b> {
    /// Returns nothing if no seat can change hands at present.
    pub fn of(
        cx: &'b Context,
        replica: &'a Replica,
        reconciler: &'b Reconciler,
        candidates: &'b Candidates,
    ) -> Option<Self> {
        let view = &replica.view;
        let is_healthy = |member: &&Member| reconciler.is_healthy(cx, member.peer.id);
        let voting = view.peers().filter(|peer| reconciler.is_voting(cx, peer.id)).count();
        let full = view.members.iter().filter(is_healthy).filter(|member| member.thin.is_none()).count();
        // A pledge to merge must be withdrawn first, since a candidate may not know enough to see that it has lapsed.
        if voting < view.majority() || matches!(view.merging, Merging::Pledged(_)) {
            return None;
        }
        Some(Self { cx, replica, reconciler, candidates, full })
    }

    pub(super) fn arcs(&self) -> impl Iterator<Item = usize> + use<> {
        0..self.replica.view.members.len()
    }

    pub(super) fn member(&self, arc: usize) -> &'a Member {
        &self.replica.view.members[arc]
    }

    pub(super) fn urgency(&self) -> Reason {
        Reason::Repair { healthy: self.copies() as u8 }
    }

    /// How a member has failed and for how long, if that is long enough for a bulk copy.
    pub(super) fn failure(&self, arc: usize) -> Option<(Absence, Duration)> {
        let io = &self.cx.io;
        let member = self.member(arc);
        if member.is_lost() {
            return Some((Absence::Lost, Duration::MAX));
        }
        if let Some(since) = self.cx.peers.detector.suspected_since(member.peer.id)
            && io.now - since >= io.tuning.repair_after + self.allowance_for(arc)
            && (self.is_settled_without(member.peer) || self.has_stopped_talking(member.peer))
        {
            return Some((Absence::Suspected, io.now - since));
        }
        // A member that answers probes but sends no heartbeats has a disk that no longer syncs.
        let unheard_for = io.now - self.reconciler.last_heard(member.peer.id);
        let patience = 2 * io.tuning.repair_after + 6 * io.tuning.probe_interval + io.disk.overrun_of(2);
        let is_mute = unheard_for >= patience && unheard_for >= patience + self.allowance_for(arc);
        is_mute.then_some((Absence::Silent, unheard_for))
    }

    /// How much longer a member may be silent. If most others lag too, the cause is an overload, to which an eviction would add.
    fn allowance_for(&self, arc: usize) -> Duration {
        let others = self.arcs().filter(|&other| other != arc);
        let announced = self.cx.peers.detector.tick_overrun_of(self.member(arc).peer.id);
        let mut lateness =
            Vec::from_iter(others.map(|other| self.cx.lateness_of(self.member(other).peer.id)));
        lateness.sort_unstable_by_key(|&late| std::cmp::Reverse(late));
        let of_most = lateness.get(lateness.len() / 2).copied().unwrap_or_default();
        of_most.max(announced.min(self.cx.io.tuning.repair_after))
    }

    /// In a new view, a member first gets the time for a heartbeat that waits for two slow syncs.
    fn has_stopped_talking(&self, member: Peer) -> bool {
        let io = &self.cx.io;
        !self.reconciler.is_talking(self.cx, member.id)
            && io.now - self.reconciler.last_heard(member.id)
                >= io.tuning.probe_interval * NEXT_HEARTBEAT_WITHIN + io.disk.overrun_of(2)
    }

    /// A suspect that still talks may well be alive. Evicting one such after another would cut each newcomer's
    /// catch-up short, and could keep the group weak, and wide reads starting over, for ever.
    fn is_settled_without(&self, suspect: Peer) -> bool {
        self.cx.io.now - self.reconciler.opened >= self.cx.io.tuning.probe_interval * SETTLED_AFTER
            && self.replica.view.peers().all(|peer| peer == suspect || self.reconciler.has_voted(peer.id))
    }

    /// How a member has failed, if that has lasted long enough for a thin member to take its seat.
    pub(super) fn silence(&self, arc: usize) -> Option<Absence> {
        let io = &self.cx.io;
        let silence = self.cx.peers.detector.silent_for(io.now, self.member(arc).peer.id);
        match self.failure(arc) {
            Some((absence, _)) => Some(absence),
            None => (silence? >= io.tuning.repair_after / 4 + self.allowance_for(arc)
                // To wait for the heartbeats would delay the repair after every death, so it takes a known broken link.
                && (self.cx.peers.detours.is_empty() || self.is_missed_by_majority(arc)))
            .then_some(Absence::Suspected),
        }
    }

    /// A neighbour behind the same broken link is a witness of no worth.
    fn is_missed_by_majority(&self, arc: usize) -> bool {
        let view = &self.replica.view;
        let others = self.reconciler.healthy(self.cx).into_iter().filter(|(from, heartbeat)| {
            *from != self.cx.io.me
                && view.member(from.peer.id).is_some()
                && heartbeat.silent_arcs.contains(&(arc as u8))
        });
        1 + others.count() >= view.majority()
    }

    /// How many seats have a full member that has not failed. A bulk copy goes on once it has begun, so a passing
    /// suspicion, or a heartbeat that has yet to come in a new view, must not count as a missing copy.
    pub(super) fn copies(&self) -> usize {
        self.arcs().filter(|&arc| self.member(arc).thin.is_none() && self.silence(arc).is_none()).count()
    }

    /// A whole site that is away usually comes back. So its copies are not made again for a while, provided that a
    /// majority of the seats still has one.
    pub(super) fn waits_for_site(&self, site: &str, absent_for: Duration) -> bool {
        let Some(away_since) = self.cx.peers.detector.site_away_since(site) else { return false };
        // A seat may have become thin long after the site went, and that must not begin the wait anew.
        self.copies() >= self.replica.view.majority()
            && absent_for.max(self.cx.io.now - away_since) < self.cx.io.tuning.site_grace
    }

    pub(super) fn drawbacks(&self, arc: usize, node: NodeId, location: &Location) -> Drawbacks {
        let Shortfall { sites, hosts } = Shortfall::with(&self.replica.view, arc, location);
        let restarts = !self.candidates.is_steady(node) && self.is_mostly_steady();
        Drawbacks {
            was_out_of_reach: self.cx.peers.detector.is_lossy(node)
                || self.reconciler.repair.is_wary && self.was_out_of_reach(node, 2),
            restarts_unlike_its_site: restarts && self.has_steady_node_for(arc, &location.site),
            crowded_sites: sites,
            restarts,
            crowded_hosts: hosts,
        }
    }

    /// Whether the node has lately been away so many `times`, or has yet to prove its line.
    fn was_out_of_reach(&self, node: NodeId, times: usize) -> bool {
        let Context { io, peers, .. } = self.cx;
        peers.detector.absences_within(io.now, node, io.tuning.steady_after) >= times
            || peers.detector.loses_probes(node)
    }

    pub(super) fn drawbacks_of_member(&self, arc: usize) -> Drawbacks {
        let member = self.member(arc);
        self.drawbacks(arc, member.peer.id, &member.location)
    }

    pub(super) fn drawbacks_of(&self, arc: usize, candidate: &NodeDescriptor) -> Drawbacks {
        self.drawbacks(arc, candidate.peer.id, &candidate.location)
    }

    /// A node that has another seat in the group is of no use for this one, nor is one that would not take it.
    fn has_steady_node_for(&self, arc: usize, site: &str) -> bool {
        let members = self.replica.view.members.iter().map(|member| (member.peer, &member.location));
        let contacts = self.candidates.willing.iter().map(|contact| (contact.peer, &contact.location));
        members
            .chain(contacts)
            .filter(|(peer, _)| self.replica.view.arc_of(peer.id).is_none_or(|seat| seat == arc))
            .filter(|(peer, _)| self.failures_of(peer.id) == 0)
            .any(|(peer, location)| *location.site == *site && self.candidates.is_steady(peer.id))
    }

    /// If most of a group keep restarting, the cause is something that they share, such as their power or their
    /// operator, and it says nothing against any one node. The dead do not count as steady, since a group cannot
    /// give up a voter that it needs for its majority.
    fn is_mostly_steady(&self) -> bool {
        let view = &self.replica.view;
        let is_reliable =
            |peer: &Peer| self.candidates.is_steady(peer.id) && self.reconciler.is_healthy(self.cx, peer.id);
        view.peers().filter(is_reliable).count() >= view.majority()
    }

    /// The best of the nodes that are `eligible` for a thin seat, which a busy one can take too.
    pub(super) fn best_for(
        &self,
        arc: usize,
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<&'b Arc<NodeDescriptor>> {
        self.best_by(arc, &self.candidates.busy, eligible, |_| ())
    }

    /// What counts first in the choice of a node. A crowded site is better than a seat that stays short.
    pub(super) fn standing(&self, arc: usize, node: &NodeDescriptor) -> (u32, Drawbacks) {
        (self.failures_of(node.peer.id), self.drawbacks_of(arc, node))
    }

    pub(super) fn failures_of(&self, node: NodeId) -> u32 {
        self.reconciler.repair.failures_of(node)
    }

    /// Whether a node that is only busy would suit the seat better than `chosen`.
    pub(super) fn has_fitter_in_sight(&self, arc: usize, chosen: &NodeDescriptor) -> bool {
        let is_free = |peer: Peer| self.is_free_for(arc, peer.id) || peer == self.member(arc).peer;
        let mut busy = self.candidates.busy.iter().filter(|it| is_free(it.peer));
        busy.any(|it| self.standing(arc, it) < self.standing(arc, chosen))
    }

    /// The best of the willing nodes and of `others` that are `eligible`. A small segment goes to a spare if there is one.
    /// Otherwise a failed node's segments scatter over the nodes that are not busy, which can take them all at once. `rank`
    /// decides between nodes that are equally fit.
    fn best_by<R: Ord>(
        &self,
        arc: usize,
        others: &[&'b Arc<NodeDescriptor>],
        eligible: impl Fn(NodeId) -> bool,
        rank: impl Fn(&NodeDescriptor) -> R,
    ) -> Option<&'b Arc<NodeDescriptor>> {
        let load = self.replica.load();
        let is_small = load.size() <= self.cx.io.tuning.copy_bandwidth;
        let (scale, willing) =
            (&self.candidates.scale, self.candidates.willing.iter().chain(others).copied());
        let hosting = scale.hosting_of(&self.cx.io, self.replica);
        willing.filter(|descriptor| eligible(descriptor.peer.id)).min_by_key(|descriptor| {
            let need = (!(is_small && descriptor.is_spare()), scale.is_busy(descriptor));
            let lacks_room = !descriptor.terms.room.suits(load);
            (
                self.standing(arc, descriptor),
                (self.candidates.has_stalled(descriptor.peer.id), descriptor.keeps_restarting),
                descriptor.is_sick,
                (
                    lacks_room,
                    scale.is_saturated(descriptor),
                    hosting.is_none() && descriptor.terms.is_strained,
                ),
                self.cx.health_of(descriptor.peer.id).has_slow_disk,
                self.was_out_of_reach(descriptor.peer.id, 1),
                descriptor.is_weak() && scale.has_tail(self.replica),
                hosting.map(|hosting| (HOSTING_STEPS * hosting.rank(descriptor)) as u64),
                need,
                rank(descriptor),
                self.lot(arc, descriptor.peer.id),
            )
        })
    }

    /// Ties are broken by a hash, so that rival stewards agree and different segments do not.
    pub(super) fn lot(&self, arc: usize, node: NodeId) -> u64 {
        xxh3_64_with_seed(&self.replica.view.range.start, node.0 ^ self.member(arc).peer.id.0)
    }

    /// Who should copy the segment for the seat on `arc`. A node that has begun to copy keeps the offer, even if a
    /// better one has turned up.
    pub(super) fn candidate_for(&self, arc: usize) -> Option<&'b Arc<NodeDescriptor>> {
        self.copier(arc).or_else(|| self.best_for_copy(arc, |node| self.is_free_for(arc, node)))
    }

    pub(super) fn is_free_for(&self, arc: usize, node: NodeId) -> bool {
        let mut repairs = self.reconciler.offers.iter().filter(|offer| offer.cause.is_repair());
        self.replica.view.arc_of(node).is_none()
            && !self.is_needed_elsewhere(node, arc)
            && !repairs.any(|offer| offer.candidate.id == node && offer.arc != arc)
    }

    /// The best of the willing nodes that are `eligible`, for a seat that is to stay where it goes.
    pub(super) fn best_for_copy(
        &self,
        arc: usize,
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<&'b Arc<NodeDescriptor>> {
        let here = self.candidates.crowding.around(self.replica, self.replica.stats.bytes);
        self.best_by(arc, &[], eligible, |node| {
            (node.terms.is_copying, (CROWDING_STEPS * here.crowding_of(node)) as u64)
        })
    }

    /// The node that has begun to copy the segment for the seat on `arc`, and may go on.
    pub(super) fn copier(&self, arc: usize) -> Option<&'b Arc<NodeDescriptor>> {
        let offer = self.reconciler.offer_for(arc)?;
        let may_go_on = !self.is_needed_elsewhere(offer.candidate.id, arc);
        self.candidates.descriptor_of(offer.candidate).filter(|_| may_go_on)
    }

    /// Whether `node` may have to stand in for a seat other than `arc`. No view would give it a second one.
    pub(super) fn is_needed_elsewhere(&self, node: NodeId, arc: usize) -> bool {
        self.replica.view.relievers_of(node).any(|other| other != arc && !self.votes(other))
    }

    /// Whether a majority of voters would stay if the seat changed hands. No view would allow it otherwise.
    pub(super) fn can_spare(&self, arc: usize) -> bool {
        self.voters_beside(arc) >= self.replica.view.majority()
    }

    /// Whether all the other members vote. Only then does a view allow a move by choice.
    pub(super) fn can_move(&self, arc: usize) -> bool {
        self.voters_beside(arc) + 1 == self.replica.view.members.len()
    }

    pub(super) fn votes(&self, arc: usize) -> bool {
        self.reconciler.is_voting(self.cx, self.member(arc).peer.id)
    }

    fn voters_beside(&self, arc: usize) -> usize {
        self.arcs().filter(|&other| other != arc && self.votes(other)).count()
    }

    pub(super) fn is_being_copied(&self, arc: usize) -> bool {
        self.reconciler.offer_for(arc).is_some()
    }
}
