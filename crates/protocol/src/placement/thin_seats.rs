//! Decides the three things that happen to a thin seat.
//!
//! A silent member's seat goes to a thin member at once, which costs a change of view and hardly any copying. If the
//! evicted member, the seat's *holder*, comes back, it takes the seat again just as cheaply. Otherwise the seat is
//! filled by a bulk copy.

use std::sync::Arc;
use std::time::Duration;

use super::candidates::Candidates;
use super::group::Group;
use crate::reconciler::{SeatOffer, ThinOffer};
use crate::types::transitions::{Absence, OfferCause};
use crate::types::{Peer, Timestamp};
use crate::wire::{Ceiling, Load, NodeDescriptor};

/// `Tuning::site_grace` over this is the longest that a copy waits for a less crowded node than those that have time.
const QUEUEING_DIVISOR: u32 = 12;
/// Meanwhile a node takes the seat only if it is at most so many times as crowded as the mean, or as the next best node.
const HERD_SLACK: f64 = 1.1;
/// In units of crowding: the thin member's advantage, since it has the recent writes and its readers know it.
const HEAD_START: f64 = 0.1;
/// A repair changes the view in any case, so it pays no more than this for a small seat.
const MOST_SURCHARGE: f64 = 0.3;

impl<'a, 'b> Group<'a, 'b> {
    /// A holder may have much to fetch before it returns, and a silent member's seat must not wait for that.
    pub fn thin_offers(&self) -> impl Iterator<Item = ThinOffer> + use<> {
        let seating = self.arcs().find_map(|arc| self.seating(arc));
        let homecoming = self.arcs().find_map(|arc| self.homecoming(arc));
        seating.into_iter().chain(homecoming)
    }

    pub(super) fn seating(&self, arc: usize) -> Option<ThinOffer> {
        // An operator may have given up more than the vouchers had.
        let absence = self.silence(arc).filter(|absence| *absence != Absence::Lost)?;
        let view = &self.replica.view;
        let base = self.reconciler.base_for(&self.cx.io, view, arc)?;
        let candidate = self.thin_candidate(arc)?;
        let has_vote_to_spare =
            self.arcs().filter(|&arc| self.silence(arc).is_none()).count() > view.majority();
        let can_wait =
            has_vote_to_spare && self.cx.peers.detector.is_site_away(&self.member(arc).location.site);
        let member = self.member(arc).peer;
        let cause = OfferCause::Thin(absence);
        Some(ThinOffer {
            arc,
            member,
            to: candidate.peer,
            reason: self.urgency(),
            cause,
            base: Some(base),
            can_wait,
        })
    }

    /// A view goes on naming a predecessor that has long deleted its copy, and in a small ring nobody else may be free.
    /// One that still has its copy declines, so it is asked only until it may be wanted for a bulk copy.
    fn thin_candidate(&self, arc: usize) -> Option<&'b Arc<NodeDescriptor>> {
        let view = &self.replica.view;
        let is_free = |node| {
            view.arc_of(node).is_none()
                && !view.is_holder(node)
                && self.reconciler.offers.iter().all(|offer| offer.candidate.id != node)
                && !self.cx.peers.detector.is_doubtful(node)
        };
        // Candidates that propose at the same time outbid each other, so one keeps the offer for as long as it responds.
        let invited = self.reconciler.thin_offer.map(|(offer, _)| offer.to.id);
        let stranger = self
            .best_for(arc, |node| Some(node) == invited && !view.mentions(node))
            .or_else(|| self.best_for(arc, |node| is_free(node) && !view.mentions(node)));
        let site = &self.member(arc).location.site;
        let is_copy_due =
            self.failure(arc).is_some_and(|(_, absent_for)| !self.waits_for_site(site, absent_for));
        if stranger.is_some() || is_copy_due {
            return stranger;
        }
        self.best_for(arc, |node| is_free(node) && !self.is_needed_elsewhere(node, arc))
    }

    fn homecoming(&self, arc: usize) -> Option<ThinOffer> {
        let holder = self.returned_holder(arc)?;
        let is_due = self.is_welcome(arc, holder)
            && if self.votes(arc) { self.can_move(arc) } else { self.can_spare(arc) }
            && self.candidates.is_willing(holder.peer.id)
            && !self.is_needed_elsewhere(holder.peer.id, arc);
        let member = self.member(arc).peer;
        is_due.then_some(ThinOffer {
            arc,
            member,
            to: holder.peer,
            reason: self.urgency(),
            cause: OfferCause::Return,
            base: None,
            can_wait: true,
        })
    }

    /// The holder of a thin seat, if it is running and has a copy.
    fn returned_holder(&self, arc: usize) -> Option<&'b Arc<NodeDescriptor>> {
        let holder = self.member(arc).thin.as_ref()?.holder.id;
        if !self.reconciler.is_talking(self.cx, holder) {
            return None;
        }
        self.candidates.present.iter().copied().find(|descriptor| descriptor.peer.id == holder)
    }

    /// A holder has first claim, unless it would only have to be replaced again.
    fn is_welcome(&self, arc: usize, holder: &NodeDescriptor) -> bool {
        let drawbacks = self.drawbacks_of(arc, holder);
        let present = self.drawbacks_of_member(arc);
        let is_unreliable =
            drawbacks.restarts && (present < drawbacks || self.has_steadier_candidate(arc, drawbacks));
        let is_sicker = holder.is_sick && !self.candidates.sick.contains(&self.member(arc).peer.id);
        let keeps_vanishing = self.reconciler.evictions.keeps_vanishing(holder.peer.id)
            || self.cx.peers.detector.is_lossy(holder.peer.id);
        let is_unfit = is_unreliable || (is_sicker || keeps_vanishing) && present <= drawbacks;
        !holder.leaving && !is_unfit && self.replica.view.arc_of(holder.peer.id).is_none()
    }

    /// The offer of a bulk copy for a thin seat whose holder is not worth waiting for, and for how long that has been away.
    pub(super) fn fill(&self, arc: usize, load: u64, now: Timestamp) -> Option<(SeatOffer<'a>, Duration)> {
        let (io, detector) = (&self.cx.io, &self.cx.peers.detector);
        let thin = self.member(arc).thin.as_ref()?;
        let away_for = Duration::from_micros(now.0.saturating_sub(thin.evicted_at.0));
        let is_due = match self.returned_holder(arc) {
            // Its line or its disk may be mended as soon as an absent holder would be back.
            Some(holder)
                if detector.is_lossy(holder.peer.id)
                    || holder.is_full
                    || self.failures_of(holder.peer.id) > 0 =>
            {
                away_for >= self.patience(load) || self.is_being_copied(arc)
            }
            // In a new view, votes may only seem to be lacking because their heartbeats have yet to come.
            Some(holder) => {
                let stays_short = |other| {
                    let stuck_for = self.reconciler.repair.overdue(io.now, self.member(other).peer.id, 1);
                    other != arc
                        && !self.votes(other)
                        && (self.failure(other).is_some() || stuck_for.is_some())
                };
                !self.is_welcome(arc, holder)
                    || self.votes(arc) && self.arcs().any(stays_short)
                    || !self.can_spare(arc) && io.now - self.reconciler.opened > io.tuning.probe_interval
            }
            // A holder that has taken another seat cannot return to this one.
            None if self.is_being_copied(arc) || self.replica.view.arc_of(thin.holder.id).is_some() => true,
            None => {
                // One that goes on sending heartbeats but answers no probes is never invited.
                let lost_at = self.reconciler.talking_since(self.cx, thin.holder.id);
                io.now - lost_at.unwrap_or(self.reconciler.last_heard(thin.holder.id))
                    >= io.tuning.repair_after
                    && away_for >= self.patience(load)
                    && !self.waits_for_site(&thin.holder_location.site, away_for)
            }
        };
        // A holder that is heard and welcome may still never be asked.
        let is_returning = self.reconciler.return_offer.is_some_and(|(offer, _)| offer.arc == arc);
        let is_overdue = !is_returning && away_for > io.tuning.site_grace + io.tuning.reboot_grace;
        if !is_due && !is_overdue {
            return None;
        }
        Some((self.fill_offer(arc, load, away_for.saturating_sub(self.patience(load)))?, away_for))
    }

    /// How long a holder is waited for. If only its copy is missing, that is as long as it would take to send a node's
    /// data again, so the wait never costs more than it may save.
    fn patience(&self, load: u64) -> Duration {
        let tuning = &self.cx.io.tuning;
        if self.copies() + 1 < self.replica.view.members.len() {
            return tuning.repair_after;
        }
        Duration::from_secs(load / tuning.copy_bandwidth.max(1))
            .min(tuning.reboot_grace)
            .max(tuning.repair_after)
    }

    /// A group that lacks only one copy has time to place it well. Otherwise the thin member makes it, since those of a failed
    /// node's seats are scattered, and can all begin at once.
    fn fill_offer(&self, arc: usize, load: u64, waited: Duration) -> Option<SeatOffer<'a>> {
        let member = self.member(arc).peer;
        let copier = self.copier(arc).filter(|copier| copier.peer == member || self.can_spare(arc));
        let takers = self.takers_by_crowding(arc);
        let is_willing = |node: &NodeDescriptor| self.candidates.is_willing(node.peer.id);
        let idle = takers.iter().find(|(_, node)| !node.terms.is_copying && is_willing(node));
        let offer = |to| self.offer(arc, to, self.urgency(), OfferCause::Fill);
        // A repair that waits for a new machine spares balance a second copy. It gets less choosy with time.
        let tolerance = waited.div_duration_f64(self.longest_queueing(load)).powi(2);
        let Some(&(least, best)) = takers.first().filter(|_| tolerance < 1.0) else {
            let node = copier.map(|it| it.peer).or(idle.map(|(_, it)| it.peer));
            return node.or_else(|| self.filler(arc, waited)).map(offer);
        };
        let node = match (copier, idle) {
            (Some(copier), _) => copier,
            (_, Some(&(crowding, idle))) if crowding <= least + tolerance => idle,
            _ if is_willing(best) => best,
            _ => return None,
        };
        // The stewards of all the failed node's groups may have picked the same node.
        let load =
            Load { bytes: self.candidates.crowding.most_bytes(node) as u64, history: 0, work: u64::MAX };
        let rival = takers.iter().find(|(_, it)| it.peer != node.peer);
        let crowding_permille = rival
            .map(|(crowding, _)| (1000.0 * crowding.max(1.0).max(least + tolerance) * HERD_SLACK) as u32);
        Some(SeatOffer { ceiling: Some(Ceiling { load, crowding_permille }), ..offer(node.peer) })
    }

    /// In twice the time that a node's `load` takes to copy, a new machine has taken all that it is going to.
    fn longest_queueing(&self, load: u64) -> Duration {
        let tuning = &self.cx.io.tuning;
        let copying = Duration::from_secs(load.saturating_mul(2) / tuning.copy_bandwidth.max(1));
        copying.max(tuning.repair_after).min(tuning.site_grace / QUEUEING_DIVISOR)
    }

    /// The nodes that could keep the seat for good, each with its crowding there, beginning with the least.
    fn takers_by_crowding(&self, arc: usize) -> Vec<(f64, &'b NodeDescriptor)> {
        let Group { cx, replica, candidates, .. } = *self;
        let Candidates { scale, crowding, .. } = candidates;
        if self.copies() + 1 < replica.view.members.len() || !self.can_spare(arc) || scale.has_tail(replica) {
            return Vec::new();
        }
        let (member, load) = (self.member(arc).peer, replica.load());
        let is_free = |peer: Peer| {
            !replica.view.mentions(peer.id) || peer == member && self.reconciler.is_healthy(cx, peer.id)
        };
        let mut takers = Vec::from_iter(candidates.present.iter().map(|&it| &**it).filter(|it| {
            // The thin member has the seat's work already.
            let work = it.terms.prospect.work + if it.peer == member { 0 } else { load.work };
            let is_unfit =
                it.leaving || it.is_full || it.is_sick || it.keeps_restarting || scale.is_saturated(it);
            let is_doubtful =
                cx.peers.detector.suspects(it.peer.id) || cx.health_of(it.peer.id).has_slow_disk;
            let has_failed = self.failures_of(it.peer.id) > 0 || candidates.has_stalled(it.peer.id);
            !(is_unfit || is_doubtful || has_failed)
                && it.terms.room.suits(load)
                // The copies themselves strain a new machine. To pass it over would mean a second copy later.
                && (!it.terms.is_strained || crowding.is_light(it))
                && it.terms.final_bytes().saturating_add(load.bytes) as f64 <= crowding.most_bytes(it)
                && work as f64 <= scale.for_node(it).most_work()
                && is_free(it.peer)
        }));
        let fittest =
            takers.iter().map(|it| self.drawbacks_of(arc, it)).fold(self.drawbacks_of_member(arc), Ord::min);
        takers.retain(|it| self.drawbacks_of(arc, it) == fittest);
        let here = crowding.around(replica, load.bytes);
        let surcharge = scale.surcharge(&cx.io.tuning, replica).min(MOST_SURCHARGE);
        let cost = |it: &NodeDescriptor| {
            let head_start = if it.peer == member { HEAD_START } else { 0.0 };
            here.crowding_of(it) - head_start + if crowding.is_light(it) { 0.0 } else { surcharge }
        };
        let mut takers = Vec::from_iter(takers.into_iter().map(|it| (cost(it), it)));
        takers.sort_by_cached_key(|(_, it)| self.lot(arc, it.peer.id));
        takers.sort_by(|a, b| a.0.total_cmp(&b.0));
        takers
    }

    /// The thin member fills its own copy, unless it cannot or another node suits the seat better.
    fn filler(&self, arc: usize, waited: Duration) -> Option<Peer> {
        let member = self.member(arc).peer;
        let is_able = self.reconciler.is_healthy(self.cx, member.id) && self.candidates.is_willing(member.id);
        let own = self.candidates.descriptor_of(member).filter(|_| is_able);
        // A better place alone is not worth a second seat without a vote.
        let is_needed = own.is_none_or(|own| self.failures_of(own.peer.id) > 0);
        let other = self
            .candidate_for(arc)
            .filter(|_| if is_needed { self.can_spare(arc) } else { self.can_move(arc) });
        let chosen = own.into_iter().chain(other).min_by_key(|it| (self.standing(arc, it), it.is_sick))?;
        // A group that has all its votes, and lacks only this copy, has time to place it well.
        let can_wait = self.full + 1 == self.replica.view.members.len()
            && self.reconciler.is_healthy(self.cx, member.id)
            && waited < self.cx.io.tuning.site_grace;
        (!(can_wait && self.has_fitter_in_sight(arc, chosen))).then_some(chosen.peer)
    }
}
