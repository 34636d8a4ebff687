//! Offers seats to other nodes, and decides which offers to take.

use std::sync::Arc;
use std::time::Duration;

use super::Upkeep;
use super::balance::{Scale, Stretch};
use super::change::Change;
use super::desk::{Chore, Desk, Offer};
use super::handoff::{Handoff, Invitation, Reason};
use super::steward::{Candidates, is_steward, vacancy};
use crate::identity::{NodeId, Peer, Sender};
use crate::keys::Key;
use crate::local::Local;
use crate::message::Message;
use crate::ring::{Card, Ring};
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
        let stretch = Stretch::of(cx, &local.holdings);
        let scale = Scale::new(cx, stretch.bytes(), &candidates);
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
                offers.push((holding, arc, reason, begun.unwrap_or(heir.peer)));
            } else if matches!(desk.chore, None | Some(Chore::Level(_)))
                && desk.offer.is_none()
                && (desk.all_healthy(cx, &holding.view)
                    || holding.view.joining != Joining::No
                    || holding.bytes > cx.tuning.max_segment_bytes)
                && let Some(wish) = scale.reshaping(cx, &local.holdings, holding, |key| self.desks.get(key))
                && let Some(change) = Change::begin(cx, &local.holdings, key, desk.rival, wish)
                && let Some(desk) = self.desks.get_mut(key)
            {
                desk.chore = Some(Chore::Change(change));
            }
        }
        if offers.is_empty() && !ring.card.leaving {
            let is_movable = |holding: &Holding| {
                let is_calm = |desk: &Desk| {
                    desk.all_healthy(cx, &holding.view) && !matches!(desk.chore, Some(Chore::Change(_)))
                };
                holding.view.joining == Joining::No
                    && self.desks.get(&holding.range.start).is_some_and(is_calm)
            };
            let movable: Vec<&Key> = local
                .holdings
                .iter()
                .filter(|holding| is_movable(holding))
                .map(|holding| &holding.range.start)
                .collect();
            let begun =
                self.moving.take().filter(|(key, _)| movable.contains(&key)).and_then(|(key, reason)| {
                    let offer = self.desks.get(&key)?.offer?;
                    let is_willing = candidates.willing.iter().any(|card| card.peer == offer.candidate);
                    is_willing.then_some((local.holdings.get(&key)?, offer.arc, reason, offer.candidate))
                });
            let chosen = begun.or_else(|| {
                let mut moves = scale.moves(cx, &stretch, &candidates).into_iter();
                moves
                    .find(|(holding, ..)| movable.contains(&&holding.range.start))
                    .map(|(holding, arc, reason, card)| (holding, arc, reason, card.peer))
            });
            self.moving = chosen.map(|(holding, _, reason, _)| (holding.range.start.clone(), reason));
            offers.extend(chosen);
        }

        for (key, desk) in &mut self.desks {
            desk.offer.take_if(|_| offers.iter().all(|(holding, ..)| holding.range.start != key));
        }
        for (holding, arc, reason, candidate) in offers {
            ring.watch(candidate);
            self.invite(cx, holding, arc, reason, candidate);
        }
    }

    fn invite(&mut self, cx: &mut Context, holding: &Holding, arc: usize, reason: Reason, candidate: Peer) {
        let Some(desk) = self.desks.get_mut(&holding.range.start) else { return };
        let renewed = desk.offer.filter(|offer| (offer.arc, offer.candidate) == (arc, candidate));
        let offer = *desk.offer.insert(renewed.unwrap_or(Offer { arc, candidate, since: cx.now }));
        let slowest_copy =
            Duration::from_secs(MAX_HANDOFFS as u64 * holding.bytes / cx.tuning.copy_bandwidth.max(1));
        if cx.now - offer.since > cx.tuning.probe_interval * OFFER_PATIENCE + slowest_copy {
            return self.shun(cx, candidate.id);
        }
        // The sources take turns, so that no single survivor has to send everything.
        let healthy = desk.healthy(cx);
        let source = cx.rng.choice(&healthy).map_or(cx.me, |&(source, _)| source);
        cx.send(
            candidate,
            Message::Invite(Invitation { view: holding.view.clone(), arc: arc as u8, reason, source }),
        );
    }

    pub fn shun(&mut self, cx: &Context, node: NodeId) {
        self.shunned.insert(node, cx.now + cx.tuning.probe_interval * SHUN_FOR);
    }

    /// The view must have been adopted already.
    pub fn on_invite(
        &mut self,
        cx: &mut Context,
        local: &Local,
        card: &Arc<Card>,
        from: Sender,
        invitation: Invitation,
    ) {
        let (key, arc) = (invitation.view.range.start.clone(), usize::from(invitation.arc));
        let Some(holding) = local.holdings.get(&key) else { return };
        if holding.view != invitation.view || !holding.is_intact() {
            return cx.send(from.peer, Message::Views(vec![holding.view.clone()]));
        }
        let handoffs =
            self.desks.values().filter(|desk| matches!(desk.chore, Some(Chore::Handoff(_)))).count();
        let desk = self.desks.entry(key).or_insert_with(|| Desk::new(cx.now));
        if let Some(Chore::Handoff(handoff)) = &mut desk.chore
            && handoff.invitation.arc == invitation.arc
        {
            return handoff.renew(cx.now, invitation.reason);
        }
        let has_room = match invitation.reason {
            Reason::Balance { if_below_bytes } => {
                let stretch = Stretch::of(cx, &local.holdings);
                handoffs == 0
                    && stretch.could_grow_by(holding, arc)
                    && (stretch.home.is_empty() || stretch.bytes() < if_below_bytes)
            }
            _ => handoffs < MAX_HANDOFFS,
        };
        let is_possible = arc < holding.view.members.len() && holding.view.arc_of(cx.me.peer.id).is_none();
        if has_room && is_possible && !card.leaving && desk.chore.is_none() {
            desk.chore = Some(Chore::Handoff(Box::new(Handoff::new(cx.now, invitation))));
        } else {
            cx.send(from.peer, Message::Decline(card.clone()));
        }
    }
}
