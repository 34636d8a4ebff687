//! Offers seats to other nodes, and decides which offers to take.

use std::sync::Arc;
use std::time::Duration;

use super::Upkeep;
use super::balance::{Deal, Step};
use super::change::{Change, Wish};
use super::desk::{Chore, Desk, Offer};
use super::handoff::{Handoff, Invitation, Reason};
use super::steward::{Candidates, is_steward, vacancy};
use crate::identity::{NodeId, Peer, Sender};
use crate::local::Local;
use crate::message::Message;
use crate::ring::{Card, Load, Ring};
use crate::runtime::Context;
use crate::segment::{Holding, Joining};

const MAX_HANDOFFS: usize = 32;
/// In probe intervals: how long a node that said no is left alone, and how long one that said
/// nothing gets, beyond what its copy should take.
const SHUN_FOR: u32 = 4;
const OFFER_PATIENCE: u32 = 20;

impl Upkeep {
    /// Once a beat: repairs, then changes of shape, then this node's own balance.
    pub(super) fn make_offers(&mut self, cx: &mut Context, local: &Local, ring: &mut Ring) {
        self.shunned.retain(|_, until| cx.now < *until);
        let contacts = ring.contacts.snapshot(cx);
        let live: Vec<&Arc<Card>> = contacts.iter().collect();
        let willing = live
            .iter()
            .copied()
            .filter(|card| !card.leaving && !self.shunned.contains_key(&card.peer.id))
            .collect();
        let candidates = Candidates { live, willing };
        let me = ring.card.clone();
        let outlook = self.balancer.outlook(cx, &me, &local.holdings, &candidates);
        let leaving: Vec<NodeId> = contacts
            .iter()
            .chain([&ring.card])
            .filter(|card| card.leaving)
            .map(|card| card.peer.id)
            .collect();

        let mut offers = Vec::new();
        for holding in local.holdings.iter() {
            let key = &holding.range.start;
            let Some(desk) = self.desks.get(key).filter(|desk| is_steward(cx, holding, desk)) else {
                continue;
            };
            if let Some((arc, reason, heir)) =
                vacancy(cx, holding, desk, &candidates, |node| leaving.contains(&node))
            {
                // Whoever has begun to copy keeps the offer, even if someone better has turned up.
                let begun = desk.offer.filter(|offer| offer.arc == arc).map(|offer| offer.candidate);
                let begun = begun.filter(|peer| candidates.willing.iter().any(|card| card.peer == *peer));
                offers.push((holding, arc, reason, None, begun.unwrap_or(heir.peer)));
            } else if matches!(desk.chore, None | Some(Chore::Level(_)))
                && desk.offer.is_none()
                && (desk.all_healthy(cx, &holding.view)
                    || holding.view.joining != Joining::No
                    || holding.bytes > cx.tuning.max_segment_bytes)
                && let Some(wish) = outlook.reshaping(cx, &local.holdings, holding, |key| self.desks.get(key))
            {
                self.propose(cx, local, holding, wish);
            }
        }
        if offers.is_empty() && !me.leaving {
            let desk_of = |holding: &Holding| self.desks.get(&holding.range.start);
            let is_calm = |holding: &&Holding| {
                let is_idle = |desk: &Desk| !matches!(desk.chore, Some(Chore::Change(_)));
                holding.view.joining == Joining::No
                    && desk_of(holding)
                        .is_some_and(|desk| desk.all_healthy(cx, &holding.view) && is_idle(desk))
            };
            let calm: Vec<_> = local.holdings.iter().filter(is_calm).map(|holding| &holding.range).collect();
            for step in
                self.balancer.steps(cx, &local.holdings, &outlook, |holding| calm.contains(&&holding.range))
            {
                match step {
                    Step::Offer { holding, deal, taker } => {
                        offers.push((holding, deal.arc(), Reason::Balance, Some(deal), taker))
                    }
                    Step::Split { holding, border } => self.propose(cx, local, holding, Wish::Split(border)),
                }
            }
        }
        let terms = self.balancer.terms(cx, &outlook);
        ring.update_card(cx, |card| card.terms = terms);

        for (key, desk) in &mut self.desks {
            desk.offer.take_if(|_| offers.iter().all(|(holding, ..)| holding.range.start != key));
        }
        for (holding, arc, reason, deal, candidate) in offers {
            ring.watch(candidate);
            self.invite(cx, holding, arc, (reason, deal), candidate);
        }
    }

    fn propose(&mut self, cx: &mut Context, local: &Local, holding: &Holding, wish: Wish) {
        if let Some(desk) = self.desks.get_mut(&holding.range.start)
            && let Some(change) = Change::begin(cx, &local.holdings, &holding.range.start, desk.rival, wish)
        {
            desk.chore = Some(Chore::Change(change));
        }
    }

    fn invite(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        arc: usize,
        (reason, deal): (Reason, Option<Deal>),
        candidate: Peer,
    ) {
        let Some(desk) = self.desks.get_mut(&holding.range.start) else { return };
        let renewed = desk.offer.filter(|offer| (offer.arc, offer.candidate) == (arc, candidate));
        let offer = *desk.offer.insert(renewed.unwrap_or(Offer { arc, candidate, since: cx.now }));
        let slowest_copy =
            Duration::from_secs(MAX_HANDOFFS as u64 * holding.bytes / cx.tuning.copy_bandwidth.max(1));
        if cx.now - offer.since > cx.tuning.probe_interval * OFFER_PATIENCE + slowest_copy {
            return self.shun(cx, candidate.id);
        }
        // The sources take turns, so that no single survivor has to send everything. For balance it is
        // the giver, whose seat is the only one that is sure to outlast the copy.
        let healthy = desk.healthy(cx);
        let in_turn = cx.rng.choice(&healthy).filter(|_| reason != Reason::Balance);
        let source = in_turn.map_or(cx.me, |&(source, _)| source);
        let (view, load) = (holding.view.clone(), holding.load());
        cx.send(candidate, Message::Invite(Invitation { view, arc: arc as u8, reason, load, deal, source }));
    }

    pub fn shun(&mut self, cx: &Context, node: NodeId) {
        self.shunned.insert(node, cx.now + cx.tuning.probe_interval * SHUN_FOR);
    }

    /// The view must have been adopted already.
    pub fn on_invite(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        card: &Arc<Card>,
        from: Sender,
        invitation: Invitation,
    ) {
        let (key, arc) = (invitation.view.range.start.clone(), usize::from(invitation.arc));
        let Some(holding) = local.holdings.get(&key) else { return };
        if holding.view != invitation.view || !holding.is_intact() {
            return cx.send(from.peer, Message::Views(vec![holding.view.clone()]));
        }
        let incoming = self.desks.values().filter_map(|desk| match &desk.chore {
            Some(Chore::Handoff(handoff)) => Some(handoff.invitation.load),
            _ => None,
        });
        let (handoffs, stretch) = (incoming.clone().count(), self.balancer.stretch(cx, &local.holdings));
        let with_it: Load = incoming.chain([stretch.load(), invitation.load]).sum();
        let is_wanted = invitation
            .deal
            .as_ref()
            .is_none_or(|deal| self.balancer.welcomes(cx, &stretch, card, from.peer.id, deal));
        let has_room = handoffs < MAX_HANDOFFS && with_it.bytes <= cx.tuning.max_bytes;
        let is_possible = arc < holding.view.members.len() && holding.view.arc_of(cx.me.peer.id).is_none();
        let desk = self.desks.entry(key.clone()).or_insert_with(|| Desk::new(cx.now));
        match &mut desk.chore {
            Some(Chore::Handoff(handoff)) if handoff.invitation.arc == invitation.arc => {
                handoff.renew(cx.now, invitation.reason)
            }
            None if is_wanted && has_room && is_possible && !card.leaving => {
                desk.chore = Some(Chore::Handoff(Box::new(Handoff::new(cx.now, invitation.clone()))))
            }
            _ => return cx.send(from.peer, Message::Decline(card.clone())),
        }
        invitation.deal.into_iter().for_each(|deal| self.balancer.expect(cx, from.peer.id, deal));
        local
            .holdings
            .get_mut(&key)
            .into_iter()
            .for_each(|holding| holding.traffic.expect(invitation.load.work));
    }
}
