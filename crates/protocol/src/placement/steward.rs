//! Decides which seat of a group needs a bulk copy: to repair the group, for a leave or for its spread.
//!
//! The first healthy member takes this on, and is called the steward. It is not elected and has no special rights:
//! two stewards only make rival proposals, of which Paxos picks one.

use std::cmp::Reverse;
use std::time::Duration;

use super::candidates::Candidates;
use super::group::{Drawbacks, Group};
use crate::membership::{Shortfall, fits};
use crate::quorum::Context;
use crate::reconciler::{Reconciler, SeatOffer};
use crate::replica::Replica;
use crate::types::transitions::{Absence, OfferCause};
use crate::types::{NodeId, Peer, Timestamp};
use crate::wire::{Member, Reason};

/// In probe intervals: how long a seat waits for another's copy, unless its own thin member can fill it.
const SECOND_COPY_AFTER: u32 = 60;

/// A thin member comes last, since it does not know the segment's size. Before it come those that have restarted,
/// because an offer lapses when nobody renews it, and its copy is then lost.
pub(crate) fn is_steward(
    cx: &Context,
    replica: &Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
) -> bool {
    let me = cx.io.me.peer.id;
    let is_fit = |member: &&Member| member.peer.id == me || may_be_steward(cx, reconciler, member.peer.id);
    let first = replica.view.members.iter().filter(is_fit).min_by_key(|member| {
        let node = member.peer.id;
        (member.thin.is_some(), !candidates.is_steady(node), candidates.restarted.contains(&node))
    });
    replica.is_serving(cx.io.me) && first.is_some_and(|member| member.peer.id == me && member.thin.is_none())
}

/// A suspect that still answers keeps the job until it could be evicted. Another steward would not know of the copy that it has
/// begun, and would begin a second.
fn may_be_steward(cx: &Context, reconciler: &Reconciler, node: NodeId) -> bool {
    let detector = &cx.peers.detector;
    let is_passing =
        |since| cx.io.now - since < cx.io.tuning.repair_after && !detector.has_missed_probes(node);
    reconciler.is_voting(cx, node) && detector.suspected_since(node).is_none_or(is_passing)
}

impl<'a> Group<'a, '_> {
    /// The seats that most need a copy, why, and who should make it. `load` is what this node holds, in bytes.
    pub fn vacancies(&self, load: u64, now: Timestamp) -> Vec<SeatOffer<'a>> {
        let repairs = self.repairs(load, now);
        if !repairs.is_empty() {
            return repairs;
        }
        let by_choice = || self.placement().or_else(|| self.better_host()).or_else(|| self.sickness());
        Vec::from_iter(self.leave().or_else(|| self.fullness()).or_else(by_choice))
    }

    /// Each short seat gets a copy of its own, as far as there are nodes for that. Copies that shared a source would
    /// all end late.
    fn repairs(&self, load: u64, now: Timestamp) -> Vec<SeatOffer<'a>> {
        let repairs =
            self.arcs().filter_map(|arc| self.replacement(arc).or_else(|| self.fill(arc, load, now)));
        let mut repairs = Vec::from_iter(repairs);
        // The seats that are being copied come first, so that a second failure does not waste those copies. Then comes a
        // seat without a vote, then one without a copy, and among equals the one that has been in need longest.
        repairs.sort_by_key(|(offer, needed_for)| {
            let has_copy = offer.cause == OfferCause::Repair(Absence::Restarting);
            (
                !self.is_being_copied(offer.arc),
                has_copy,
                offer.cause == OfferCause::Fill,
                Reverse(*needed_for),
            )
        });
        let mut chosen = Vec::new();
        for (offer, needed_for) in repairs {
            // The first copy may bring another steward, which would know only of a thin member's own.
            let is_due = offer.to == self.member(offer.arc).peer
                || needed_for > self.cx.io.tuning.probe_interval * SECOND_COPY_AFTER;
            let has_turn = chosen.is_empty()
                || self.is_being_copied(offer.arc)
                || is_due && chosen.len() < self.copies();
            if has_turn && self.goes_with(&offer, &chosen) {
                chosen.push(offer);
            }
        }
        chosen
    }

    /// Each candidate was chosen for the present view, so two of them may be the same node, or crowd a site between them.
    fn goes_with(&self, offer: &SeatOffer, others: &[SeatOffer]) -> bool {
        let view = &self.replica.view;
        let location_of = |offer: &SeatOffer| self.candidates.descriptor_of(offer.to).map(|it| &it.location);
        let shortfall = |offers: &[&SeatOffer]| {
            let locations = view.members.iter().enumerate().map(|(arc, member)| {
                offers
                    .iter()
                    .find(|it| it.arc == arc)
                    .and_then(|it| location_of(it))
                    .unwrap_or(&member.location)
            });
            Shortfall::of(locations, view.slack())
        };
        others.iter().all(|other| {
            let worst_alone = shortfall(&[offer]).max(shortfall(&[other])).max(Shortfall::of_view(view));
            other.to != offer.to && shortfall(&[offer, other]) <= worst_alone
        })
    }

    /// The offer that replaces a member which has failed, keeps restarting or cannot catch up, and for how long it has been needed.
    fn replacement(&self, arc: usize) -> Option<(SeatOffer<'a>, Duration)> {
        let (absence, absent_for) = match self.failure(arc) {
            Some(failure) => failure,
            None if self.restarts_too_often(arc) => (Absence::Restarting, Duration::ZERO),
            None => (Absence::Stuck, self.stuck_for(arc)?),
        };
        let is_turning_thin = !self.is_being_copied(arc) && self.seating(arc).is_some();
        if is_turning_thin || self.waits_for_site(&self.member(arc).location.site, absent_for) {
            return None;
        }
        let candidate = self.candidate_for(arc)?;
        Some((self.offer(arc, candidate.peer, self.urgency(), OfferCause::Repair(absence)), absent_for))
    }

    /// A worse placed node may soon have to give the seat back, so it is waited with. A thin member that does not vote is
    /// relieved by a fill.
    fn stuck_for(&self, arc: usize) -> Option<Duration> {
        let member = self.member(arc);
        let overdue = |times| self.reconciler.repair.overdue(self.cx.io.now, member.peer.id, times);
        let stalled_for =
            overdue(1).filter(|_| member.thin.is_none() && (!self.votes(arc) || self.can_move(arc)))?;
        let (theirs, present) =
            (self.drawbacks_of(arc, self.candidate_for(arc)?), self.drawbacks_of_member(arc));
        (theirs <= present || theirs.is_reliable() && overdue(2).is_some()).then_some(stalled_for)
    }

    fn restarts_too_often(&self, arc: usize) -> bool {
        let present = self.drawbacks_of_member(arc);
        present.restarts && self.has_steadier_candidate(arc, present)
    }

    /// Whether a node that keeps restarting, and has these drawbacks, would have to give the seat up.
    pub(super) fn has_steadier_candidate(&self, arc: usize, drawbacks: Drawbacks) -> bool {
        self.candidate_for(arc).is_some_and(|candidate| {
            !candidate.keeps_restarting && self.drawbacks_of(arc, candidate) < drawbacks
        })
    }

    fn leave(&self) -> Option<SeatOffer<'a>> {
        let is_leaving = |arc| self.candidates.leaving.contains(&self.member(arc).peer.id);
        let arc = self.arcs().find(|&arc| is_leaving(arc) && self.can_move(arc))?;
        // The leaver still votes, so there is time to place its seat well.
        let candidate = self
            .candidate_for(arc)
            .filter(|it| self.is_being_copied(arc) || !self.has_fitter_in_sight(arc, it))?;
        Some(self.offer(arc, candidate.peer, Reason::Leave, OfferCause::Leave))
    }

    /// A full member misses writes, and that is worse than a crowded site.
    fn fullness(&self) -> Option<SeatOffer<'a>> {
        let has_room = |node| {
            self.candidates
                .willing
                .iter()
                .any(|it| it.peer.id == node && it.terms.room.suits(self.replica.load()))
        };
        let mut full = self.arcs().filter(|&arc| self.candidates.full.contains(&self.member(arc).peer.id));
        full.find_map(|arc| {
            let is_free = |node| self.is_free_for(arc, node) && has_room(node);
            let candidate = self
                .copier(arc)
                .or_else(|| self.best_for_copy(arc, is_free))
                .filter(|_| self.can_spare(arc))?;
            Some(self.offer(arc, candidate.peer, Reason::Placement, OfferCause::Fullness))
        })
    }

    /// The move that improves the spread most, in a group in which nobody is missing or thin.
    fn placement(&self) -> Option<SeatOffer<'a>> {
        let view = &self.replica.view;
        let shortfall = Shortfall::of_view(view);
        if shortfall == Shortfall::default() || self.full != view.members.len() {
            return None;
        }
        let moves = self.arcs().filter_map(|arc| {
            let candidate = self.candidate_for(arc).filter(|it| !self.candidates.has_stalled(it.peer.id))?;
            let is_fitter = self.drawbacks_of(arc, candidate) < self.drawbacks_of_member(arc);
            is_fitter.then(|| (Shortfall::with(view, arc, &candidate.location), arc, candidate))
        });
        let (after, arc, candidate) =
            moves.min_by_key(|(after, _, candidate)| (*after, !candidate.is_spare()))?;
        (after < shortfall).then(|| self.offer(arc, candidate.peer, Reason::Placement, OfferCause::Placement))
    }

    /// A sick member still votes, so nothing is urgent. Its seat moves only while all the others are there, and only to
    /// a node that is well, has room, and spreads the group no worse.
    fn sickness(&self) -> Option<SeatOffer<'a>> {
        let is_sick = |peer: Peer| self.candidates.sick.contains(&peer.id);
        let mut sick = self.arcs().filter(|&arc| is_sick(self.member(arc).peer) && self.can_move(arc));
        sick.find_map(|arc| {
            let candidate = self.candidate_for(arc)?;
            let has_begun = self.reconciler.offers.iter().any(|offer| offer.candidate == candidate.peer);
            let is_better = !is_sick(candidate.peer)
                && !candidate.keeps_restarting
                && !self.candidates.has_stalled(candidate.peer.id)
                && (has_begun || candidate.terms.welcomes(self.replica.load()))
                && fits(self.replica, arc, candidate);
            is_better.then(|| self.offer(arc, candidate.peer, Reason::Placement, OfferCause::Sickness))
        })
    }

    /// A much-read tail leaves its worst host for a clearly better one. Balance would wait for every thin seat, and so for a lost site.
    fn better_host(&self) -> Option<SeatOffer<'a>> {
        let Group { cx, replica, candidates, .. } = *self;
        let hosting = candidates.scale.hosting_of(&cx.io, replica)?;
        let offer = |arc, to| self.offer(arc, to, Reason::Placement, OfferCause::Hosting);
        // A candidate that has begun counts the tail's work as its own, and would no longer seem better.
        if let Some(begun) = self.reconciler.offer_because_of(OfferCause::Hosting)
            && let Some(copier) = self.copier(begun.arc)
        {
            return self.can_move(begun.arc).then(|| offer(begun.arc, copier.peer));
        }
        // A thin member's seat is for its holder, or for a repair.
        let arcs = self.arcs().filter(|&arc| self.member(arc).thin.is_none() && self.can_move(arc));
        let mut hosts = Vec::from_iter(arcs.filter_map(|arc| {
            Some((
                hosting.handicap_of_host(candidates.describe(self.member(arc).peer)?, replica.stats.bytes),
                arc,
            ))
        }));
        hosts.sort_by(|a, b| b.0.total_cmp(&a.0));
        hosts.into_iter().find_map(|(handicap, arc)| {
            let present = self.drawbacks_of_member(arc);
            let able = candidates.steady().map(|node| &**node).filter(|node| {
                node.terms.room.suits(replica.load())
                    && fits(replica, arc, node)
                    && !replica.view.is_holder(node.peer.id)
                    && !self.is_needed_elsewhere(node.peer.id, arc)
                    && self.drawbacks_of(arc, node) <= present
            });
            Some(offer(arc, hosting.relief(cx, handicap, able)?.peer))
        })
    }

    pub(super) fn offer(&self, arc: usize, to: Peer, reason: Reason, cause: OfferCause) -> SeatOffer<'a> {
        SeatOffer { replica: self.replica, arc, to, reason, cause, ceiling: None }
    }
}
