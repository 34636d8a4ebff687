//! Makes the offers that need no bulk copy: of a silent member's seat to a thin member, and of a thin seat to its holder.

use super::offers::{invitation, is_overdue};
use super::refusals::Refusal;
use super::sources::choose_source;
use super::state::Maintenance;
use crate::membership::view_name;
use crate::placement::Candidates;
use crate::quorum::Context;
use crate::reconciler::{ThinOffer, Wait};
use crate::replica::Replica;
use crate::ring::Ring;
use crate::types::transitions::Transition;
use crate::wire::{Invitation, Message};

/// So many offers are begun at one tick, and twice as many at each that follows.
const FIRST_OFFERS: usize = 128;
/// No more than so many are out while queues stand before their nodes.
const BEHIND_BACKLOGS: usize = 16;

impl Maintenance {
    /// When a site goes or returns, nearly every group wants a change of view. All at once would disturb the clients, so
    /// most are left to later ticks, and the weakest groups go first. Offers that are out stay, and a group with a bare
    /// majority never waits.
    pub(super) fn make_thin_offers(
        &mut self,
        cx: &mut Context,
        ring: &mut Ring,
        candidates: &Candidates,
        offers: Vec<(&Replica, ThinOffer)>,
    ) {
        let can_wait =
            |(replica, offer): &(&Replica, ThinOffer)| offer.can_wait && !self.is_out(replica, offer);
        let (mut waiting, due): (Vec<_>, Vec<_>) = offers.into_iter().partition(can_wait);
        let allowed = self.offer_pace.tick(waiting.len());
        if cx.flow.open_requests.has_clients(cx.io.now) {
            cx.io.rng.shuffle(&mut waiting);
            waiting
                .sort_by_cached_key(|(replica, _)| self.reconcilers[&replica.range.start].healthy(cx).len());
            waiting.truncate(allowed);
        }
        let is_out = |(replica, offer): &(&Replica, ThinOffer)| self.is_out(replica, offer);
        let (out, mut new): (Vec<_>, Vec<_>) = due.into_iter().chain(waiting).partition(is_out);
        let is_held_up = |(replica, offer): &(&Replica, ThinOffer)| {
            !cx.backlog_in(&replica.view).is_zero() || !cx.backlog_of(offer.to.id).is_zero()
        };
        let mut held_up = out.iter().filter(|it| is_held_up(it)).count();
        new.retain(|it| {
            held_up += usize::from(is_held_up(it));
            !is_held_up(it) || held_up <= BEHIND_BACKLOGS
        });
        // A backlog takes a moment to show.
        new.truncate(FIRST_OFFERS.max(2 * self.new_thin_offers));
        self.new_thin_offers = new.len();
        for (replica, offer) in out.into_iter().chain(new) {
            ring.watch(offer.to);
            self.invite_without_bulk(cx, replica, offer, candidates);
        }
    }

    fn is_out(&self, replica: &Replica, offer: &ThinOffer) -> bool {
        let reconciler = &self.reconcilers[&replica.range.start];
        if offer.base.is_some() { reconciler.thin_offer } else { reconciler.return_offer }.is_some()
    }

    fn invite_without_bulk(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        offer: ThinOffer,
        candidates: &Candidates,
    ) {
        let ThinOffer { arc, member, to: candidate, reason, cause, base, .. } = offer;
        let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { return };
        let last = if base.is_some() { &mut reconciler.thin_offer } else { &mut reconciler.return_offer };
        last.take_if(|(earlier, _)| earlier.to != candidate || earlier.arc != arc);
        let (_, wait) = last.get_or_insert_with(|| {
            let (view, is_hot) = (view_name(&replica.view), replica.stats.is_hot(cx.io.now));
            cx.io.log(Transition::SeatOffered { view, member, candidate, cause, is_hot });
            (offer, Wait::new(cx.io.now))
        });
        if is_overdue(cx, wait, cause, candidate.id, reconciler.repair.failures_of(candidate.id)) {
            let refusal = if base.is_some() { Refusal::Declined } else { Refusal::Stalled };
            return self.withdraw_offer(&cx.io, &replica.range.start, candidate.id, refusal);
        }
        let me = Some(cx.io.me);
        let source = choose_source(cx, &replica.view, reconciler, candidates, &self.refusals, me, candidate);
        let risks_voter = base.is_none() && reconciler.is_voting(cx, member.id);
        let invitation = Invitation { base, risks_voter, ..invitation(replica, arc, reason, source) };
        cx.io.send(candidate, Message::SeatInvitation(invitation));
    }
}
