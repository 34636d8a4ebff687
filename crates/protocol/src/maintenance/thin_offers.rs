//! Makes the offers that need no bulk copy: of a silent member's seat to a thin member, and of a thin seat to its holder.

use super::offers::invitation;
use super::state::Maintenance;
use crate::membership::view_name;
use crate::quorum::Context;
use crate::reconciler::ThinOffer;
use crate::replica::Replica;
use crate::ring::Ring;
use crate::types::transitions::Transition;
use crate::wire::{Invitation, Message};

/// In probe intervals: how long a silent candidate for a thin seat is waited for.
const TIMEOUT: u32 = 3;

impl Maintenance {
    /// When a site goes or returns, nearly every group wants a change of view. All at once would disturb the clients, so
    /// most are left to later ticks, and the weakest groups go first. Offers that are out stay, and a group with a bare
    /// majority never waits.
    pub(super) fn make_thin_offers(
        &mut self,
        cx: &mut Context,
        ring: &mut Ring,
        offers: Vec<(&Replica, ThinOffer)>,
    ) {
        let can_wait = |(replica, offer): &(&Replica, ThinOffer)| {
            let reconciler = &self.reconcilers[&replica.range.start];
            let last = if offer.base.is_some() { &reconciler.thin_offer } else { &reconciler.return_offer };
            offer.can_wait && last.is_none()
        };
        let (mut waiting, due): (Vec<_>, Vec<_>) = offers.into_iter().partition(can_wait);
        let allowed = self.offer_pace.tick(waiting.len());
        if cx.flow.open_requests.has_clients(cx.io.now) {
            cx.io.rng.shuffle(&mut waiting);
            waiting
                .sort_by_cached_key(|(replica, _)| self.reconcilers[&replica.range.start].healthy(cx).len());
            waiting.truncate(allowed);
        }
        for (replica, offer) in due.into_iter().chain(waiting) {
            ring.watch(offer.to);
            self.invite_without_bulk(cx, replica, offer);
        }
    }

    fn invite_without_bulk(&mut self, cx: &mut Context, replica: &Replica, offer: ThinOffer) {
        let ThinOffer { arc, member, to: candidate, reason, cause, base, .. } = offer;
        let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { return };
        let last = if base.is_some() { &mut reconciler.thin_offer } else { &mut reconciler.return_offer };
        match last.filter(|(earlier, _)| earlier.to == candidate && earlier.arc == arc) {
            None => {
                cx.io.log(Transition::SeatOffered {
                    view: view_name(&replica.view),
                    member,
                    candidate,
                    cause,
                });
                *last = Some((offer, cx.io.now));
            }
            Some((_, since))
                if base.is_some() && cx.io.now - since > cx.io.tuning.probe_interval * TIMEOUT =>
            {
                *last = None;
                return self.withdraw_offer(&cx.io, &replica.range.start, candidate.id);
            }
            Some(_) => {}
        }
        let risks_voter = base.is_none() && reconciler.is_voting(cx, member.id);
        let invitation = Invitation { base, risks_voter, ..invitation(replica, arc, reason, cx.io.me) };
        cx.io.send(candidate, Message::SeatInvitation(invitation));
    }
}
