//! Offers seats to other nodes, and decides which offers to take.

use std::sync::Arc;
use std::time::Duration;

use super::Upkeep;
use super::balance::{Scale, gathering};
use super::change::{Change, Wish};
use super::chore::Chore;
use super::desk::{Desk, Offer};
use super::handoff::{Handoff, Invitation, Proposal, Reason};
use super::steward::{Candidates, is_steward, vacancy};
use crate::identity::{NodeId, Sender};
use crate::keys::Key;
use crate::local::Local;
use crate::message::Message;
use crate::ring::{Card, Load, Ring};
use crate::runtime::Context;
use crate::segment::{Holding, Joining};

const MAX_HANDOFFS: usize = 32;
/// Copies share the bandwidth and end together, so a node takes on only so many seconds' worth at once.
const BACKLOG_SECONDS: u64 = 16;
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
        let scale = Scale::new(&cx.tuning, contacts.iter().chain([&ring.card]).map(|card| &**card));
        let known = || ring.contacts.all().chain([&ring.card]);
        let restarting = known().filter(|card| card.keeps_restarting).map(|card| card.peer.id).collect();
        let restarted = known().filter(|card| card.has_restarted_lately).map(|card| card.peer.id).collect();
        let candidates = Candidates { live, willing, restarting, restarted, scale };
        let terms = self.balancer.terms(cx, &local.holdings, &candidates);
        ring.update_card(cx, |card| card.terms = terms);
        let leaving: Vec<NodeId> = contacts
            .iter()
            .chain([&ring.card])
            .filter(|card| card.leaving)
            .map(|card| card.peer.id)
            .collect();

        let (mut proposals, is_cluttered) = (Vec::new(), scale.is_cluttered(cx, &local.holdings));
        for holding in local.holdings.iter() {
            let key = &holding.range.start;
            let Some(desk) = self.desks.get(key).filter(|desk| is_steward(cx, holding, desk, &candidates))
            else {
                continue;
            };
            if let Some(proposal) = vacancy(cx, holding, desk, &candidates, |node| leaving.contains(&node)) {
                let is_free = desk.offer.is_none() && matches!(desk.chore, None | Some(Chore::Level(_)));
                match scale.border_before_copying(cx, holding).filter(|_| is_free) {
                    Some(border) => self.propose(cx, local, holding, Wish::Split(border)),
                    None => proposals.push(proposal),
                }
            } else if matches!(desk.chore, None | Some(Chore::Level(_)))
                && desk.offer.is_none()
                && (desk.all_healthy(cx, &holding.view)
                    || holding.view.joining != Joining::No
                    || holding.bytes > cx.tuning.max_segment_bytes)
                && let Some(wish) = scale.reshaping(cx, &local.holdings, holding, |key| self.desks.get(key))
            {
                self.propose(cx, local, holding, wish);
            } else if is_cluttered && desk.is_calm(cx, &holding.view) {
                proposals.extend(gathering(cx, holding, desk, &candidates, ring));
            }
        }
        if proposals.iter().all(|proposal| proposal.reason == Reason::Balance) && !ring.card.leaving {
            proposals.extend(self.balancer.proposals(
                cx,
                &local.holdings,
                &self.desks,
                (&ring.card, &candidates),
            ));
        }

        for (key, desk) in &mut self.desks {
            desk.offer.take_if(|_| proposals.iter().all(|proposal| proposal.holding.range.start != key));
        }
        for proposal in proposals {
            ring.watch(proposal.to);
            self.invite(cx, proposal, &candidates);
        }
    }

    fn propose(&mut self, cx: &mut Context, local: &Local, holding: &Holding, wish: Wish) {
        if let Some(desk) = self.desks.get_mut(&holding.range.start)
            && let Some(change) = Change::begin(cx, &local.holdings, &holding.range.start, desk.rival, wish)
        {
            desk.chore = Some(Chore::Change(change));
        }
    }

    fn invite(&mut self, cx: &mut Context, proposal: Proposal, candidates: &Candidates) {
        let Proposal { holding, arc, reason, ceiling, to: candidate } = proposal;
        let Some(desk) = self.desks.get_mut(&holding.range.start) else { return };
        let renewed = desk.offer.filter(|offer| (offer.arc, offer.candidate) == (arc, candidate));
        let tenure = holding.view.members[arc].tenure;
        let run = candidates.card_of(candidate).map(|card| card.incarnation);
        let offer =
            *desk.offer.insert(renewed.unwrap_or(Offer { arc, tenure, candidate, run, since: cx.now }));
        // A restart has cost the candidate its copy, and the next one may do so again.
        if offer.run != run {
            return self.withdraw_offer(cx, &holding.range.start, candidate.id);
        }
        let slowest_copy =
            Duration::from_secs(MAX_HANDOFFS as u64 * holding.bytes / cx.tuning.copy_bandwidth.max(1));
        if cx.now - offer.since > cx.tuning.probe_interval * OFFER_PATIENCE + slowest_copy {
            return self.withdraw_offer(cx, &holding.range.start, candidate.id);
        }
        // The sources take turns, so that no single survivor has to send everything. For balance it is
        // the giver, whose seat is the only one that is sure to outlast the copy.
        let mut healthy = desk.healthy(cx);
        healthy.retain(|(member, _)| candidates.is_steady(member.peer.id));
        let in_turn = cx.rng.choice(&healthy).filter(|_| reason != Reason::Balance);
        let source = in_turn.map_or(cx.me, |&(source, _)| source);
        let (view, load) = (holding.view.clone(), holding.load());
        cx.send(
            candidate,
            Message::Invite(Invitation { view, arc: arc as u8, reason, load, ceiling, source }),
        );
    }

    /// How long a copy takes cannot be told from the segment's size, which leaves out old versions. So an offer
    /// stands for as long as its copy advances.
    pub fn extend_offer(&mut self, cx: &Context, key: &Key, node: NodeId) {
        if let Some(desk) = self.desks.get_mut(key)
            && let Some(offer) = &mut desk.offer
            && offer.candidate.id == node
        {
            offer.since = cx.now;
        }
    }

    /// The node gets no new offers for a while. Those that it has taken up stand, or their copies would be lost.
    pub fn withdraw_offer(&mut self, cx: &Context, key: &Key, node: NodeId) {
        self.desks.get_mut(key).and_then(|desk| desk.offer.take_if(|offer| offer.candidate.id == node));
        self.balancer.withdraw(key, node);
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
        let others = self.handoffs().map(|handoff| &handoff.invitation);
        let ahead: Load =
            others.filter(|other| other.reason <= invitation.reason).map(|other| other.load).sum();
        let is_wanted = self.handoffs().count() < MAX_HANDOFFS
            && ahead.bytes / BACKLOG_SECONDS < cx.tuning.copy_bandwidth
            && self.balancer.welcomes(cx, &local.holdings, &key, invitation.load, invitation.ceiling);
        let is_possible = arc < holding.view.members.len() && holding.view.arc_of(cx.me.peer.id).is_none();
        let desk = self.desks.entry(key.clone()).or_insert_with(|| Desk::new(cx.now, &invitation.view));
        match &mut desk.chore {
            Some(Chore::Handoff(handoff)) if handoff.invitation.arc == invitation.arc => {
                if handoff.has_advanced_since_renewal() {
                    cx.send(from.peer, Message::StillCopying(key.clone()));
                }
                handoff.renew(cx.now, invitation.reason)
            }
            None if is_wanted && is_possible && !card.leaving => {
                desk.chore = Some(Chore::Handoff(Box::new(Handoff::new(cx.now, invitation.clone()))))
            }
            _ => return cx.send(from.peer, Message::Decline(key, card.clone())),
        }
        self.balancer.expect(cx, key.clone(), invitation.load);
        local
            .holdings
            .get_mut(&key)
            .into_iter()
            .for_each(|holding| holding.traffic.expect(invitation.load.work));
    }
}
