//! Decides which seat of a group should go to another node, to repair the group, for a leave or for its spread.
//!
//! The first healthy member takes this on, and is called the steward. It is not elected and has no special rights:
//! two stewards only make rival proposals, of which Paxos picks one.

use std::sync::Arc;

use super::candidates::Candidates;
use super::seat_offer::SeatOffer;
use super::spread::{Shortfall, fits};
use crate::maintenance::reconciler::Reconciler;
use crate::quorum::Context;
use crate::replica::Replica;
use crate::types::transitions::{Absence, OfferCause};
use crate::types::{Instant, NodeId, Peer};
use crate::wire::{Merging, NodeDescriptor, Reason};

/// In probe intervals: how old a view must be before a suspect that still sends heartbeats is evicted from it.
const SETTLED_AFTER: u32 = 40;

/// Members that have restarted come last, because an offer lapses when nobody renews it, and its copy is then lost.
pub(in crate::maintenance) fn is_steward(
    cx: &Context,
    replica: &Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
) -> bool {
    let healthy =
        replica.view.peers().filter(|peer| peer.id == cx.io.me.peer.id || reconciler.is_healthy(cx, peer.id));
    let first =
        healthy.min_by_key(|peer| (!candidates.is_steady(peer.id), candidates.restarted.contains(&peer.id)));
    replica.is_serving(cx.io.me) && first.is_some_and(|peer| peer.id == cx.io.me.peer.id)
}

/// The seat that most needs a new holder, why, and who should have it.
pub(in crate::maintenance) fn vacancy<'a>(
    cx: &Context,
    replica: &'a Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
) -> Option<SeatOffer<'a>> {
    let view = &replica.view;
    let healthy = reconciler.healthy(cx).len();
    // A pledge to merge must be withdrawn first, since a candidate may not know enough to see that it has lapsed.
    if healthy < view.majority() || matches!(view.merging, Merging::Pledged(_)) {
        return None;
    }
    let group = Group { cx, replica, reconciler, candidates, healthy };
    group.repair().or_else(|| group.leave()).or_else(|| group.placement()).or_else(|| group.sickness())
}

/// What a steward knows of one group.
struct Group<'a, 'b> {
    cx: &'b Context,
    replica: &'a Replica,
    reconciler: &'b Reconciler,
    candidates: &'b Candidates<'b>,
    healthy: usize,
}

impl<'a, 'b> Group<'a, 'b> {
    fn repair(&self) -> Option<SeatOffer<'a>> {
        let mut absent: Vec<_> = self.arcs().filter_map(|arc| Some((arc, self.absence(arc)?))).collect();
        // The seat that is being copied comes first, so that a second failure does not waste that copy.
        // Then comes the member that has been away longest.
        let is_being_copied = |arc| self.reconciler.offer.is_some_and(|offer| offer.arc == arc);
        absent.sort_by_key(|&(arc, (_, since))| (!is_being_copied(arc), since));
        absent.into_iter().find_map(|(arc, (absence, since))| {
            let candidate = self.candidate_for(arc)?;
            if self.waits_for_site(arc, candidate, since) {
                return None;
            }
            let reason = Reason::Repair { healthy: self.healthy as u8 };
            Some(self.offer(arc, candidate.peer, reason, OfferCause::Repair(absence)))
        })
    }

    fn leave(&self) -> Option<SeatOffer<'a>> {
        let arc = self.replica.view.peers().position(|peer| self.candidates.leaving.contains(&peer.id))?;
        Some(self.offer(arc, self.candidate_for(arc)?.peer, Reason::Leave, OfferCause::Leave))
    }

    /// The move that improves the spread most, in a group in which nobody is missing.
    fn placement(&self) -> Option<SeatOffer<'a>> {
        let view = &self.replica.view;
        let shortfall = Shortfall::of_view(view);
        if shortfall == Shortfall::default() || self.healthy != view.members.len() {
            return None;
        }
        let moves = self.arcs().filter_map(|arc| {
            let candidate = self
                .candidate_for(arc)
                .filter(|candidate| !candidate.keeps_restarting || !self.is_mostly_steady())?;
            Some((Shortfall::with(view, arc, &candidate.location), arc, candidate))
        });
        let (after, arc, candidate) =
            moves.min_by_key(|(after, _, candidate)| (*after, !candidate.is_spare()))?;
        (after < shortfall).then(|| self.offer(arc, candidate.peer, Reason::Placement, OfferCause::Placement))
    }

    /// A sick member still votes, so nothing is urgent. Its seat moves only while all the others are there, and only to
    /// a node that is well, has room, and spreads the group no worse.
    fn sickness(&self) -> Option<SeatOffer<'a>> {
        let members = &self.replica.view.members;
        let mut sick = self.arcs().filter(|&arc| self.candidates.sick.contains(&members[arc].peer.id));
        sick.find_map(|arc| {
            let is_there =
                |other: usize| other == arc || self.reconciler.is_healthy(self.cx, members[other].peer.id);
            let candidate = self.candidate_for(arc)?;
            let has_begun = self.reconciler.offer.is_some_and(|offer| offer.candidate == candidate.peer);
            let is_better = !candidate.is_sick
                && !candidate.keeps_restarting
                && (has_begun || self.replica.stats.bytes < candidate.terms.room)
                && fits(self.replica, arc, candidate);
            (is_better && self.arcs().all(is_there))
                .then(|| self.offer(arc, candidate.peer, Reason::Placement, OfferCause::Sickness))
        })
    }

    /// What is wrong with a member and since when, if that is bad enough to replace it.
    fn absence(&self, arc: usize) -> Option<(Absence, Instant)> {
        let io = &self.cx.io;
        let member = &self.replica.view.members[arc];
        if member.is_lost() {
            return Some((Absence::Lost, Instant(0)));
        }
        if let Some(since) = self.cx.peers.detector.suspected_since(member.peer.id)
            && io.now - since >= io.tuning.repair_after
            && (self.is_settled_without(member.peer) || !self.reconciler.is_talking(io, member.peer.id))
        {
            return Some((Absence::Suspected, since));
        }
        // A member that answers probes but sends no heartbeats has a disk that no longer syncs.
        let last_heard = self.reconciler.last_heard(member.peer.id);
        if io.now - last_heard >= 2 * io.tuning.repair_after + 6 * io.tuning.probe_interval {
            return Some((Absence::Silent, last_heard));
        }
        self.restarts_too_often(arc).then_some((Absence::Restarting, io.now))
    }

    /// A suspect that still talks may well be alive. Evicting one such after another would cut each newcomer's
    /// catch-up short, and could keep the group weak, and wide reads starting over, for ever.
    fn is_settled_without(&self, suspect: Peer) -> bool {
        self.cx.io.now - self.reconciler.opened >= self.cx.io.tuning.probe_interval * SETTLED_AFTER
            && self.replica.view.peers().all(|peer| peer == suspect || self.reconciler.has_voted(peer.id))
    }

    fn restarts_too_often(&self, arc: usize) -> bool {
        let is_better = |candidate: &Arc<NodeDescriptor>| {
            !candidate.keeps_restarting && (self.is_site_steady(arc) || !self.would_crowd(arc, candidate))
        };
        self.is_mostly_steady()
            && !self.candidates.is_steady(self.replica.view.members[arc].peer.id)
            && self.candidate_for(arc).is_some_and(is_better)
    }

    /// A whole site that keeps restarting is like one that is away, and is no reason to crowd another.
    fn is_site_steady(&self, arc: usize) -> bool {
        let members = &self.replica.view.members;
        let contacts = self.candidates.live.iter().map(|contact| (contact.peer, &contact.location));
        let mut nodes = members.iter().map(|member| (member.peer, &member.location)).chain(contacts);
        nodes.any(|(peer, location)| {
            location.site == members[arc].location.site && self.candidates.is_steady(peer.id)
        })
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

    fn would_crowd(&self, arc: usize, candidate: &NodeDescriptor) -> bool {
        let view = &self.replica.view;
        Shortfall::with(view, arc, &candidate.location).sites > Shortfall::of_view(view).sites
    }

    /// A whole site that is away usually comes back. So a repair that would crowd another site waits for a while.
    fn waits_for_site(&self, arc: usize, candidate: &NodeDescriptor, absent_since: Instant) -> bool {
        let io = &self.cx.io;
        let view = &self.replica.view;
        let site = &view.members[arc].location.site;
        let is_site_away = self.cx.peers.detector.is_site_away(site);
        is_site_away && self.would_crowd(arc, candidate) && io.now - absent_since < io.tuning.site_grace
    }

    /// A node that has begun to copy keeps the offer, even if a better one has turned up.
    fn candidate_for(&self, arc: usize) -> Option<&'b Arc<NodeDescriptor>> {
        let is_free = |node| !self.is_needed_elsewhere(node, arc);
        let begun = self.reconciler.offer.filter(|offer| offer.arc == arc && is_free(offer.candidate.id));
        begun
            .and_then(|offer| self.candidates.descriptor_of(offer.candidate))
            .or_else(|| self.candidates.best_for(&self.cx.io, self.replica, arc, is_free))
    }

    /// Whether `node` may have to stand in for a seat other than `arc`. No view would give it a second one.
    fn is_needed_elsewhere(&self, node: NodeId, arc: usize) -> bool {
        let view = &self.replica.view;
        let is_voting = |other: usize| self.reconciler.is_healthy(self.cx, view.members[other].peer.id);
        view.relievers_of(node).any(|other| other != arc && !is_voting(other))
    }

    fn arcs(&self) -> impl Iterator<Item = usize> {
        0..self.replica.view.members.len()
    }

    fn offer(&self, arc: usize, to: Peer, reason: Reason, cause: OfferCause) -> SeatOffer<'a> {
        SeatOffer { replica: self.replica, arc, to, reason, cause, ceiling: None }
    }
}
