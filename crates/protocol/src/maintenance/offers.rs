//! Offers seats to other nodes, and decides which offers to take.

use std::sync::Arc;
use std::time::Duration;

use super::job::Job;
use super::reconciler::{Offer, Reconciler};
use super::state::Maintenance;
use crate::io::Io;
use crate::maintenance::balance::scale::Scale;
use crate::maintenance::balance::shape::gathering;
use crate::maintenance::placement::candidates::Candidates;
use crate::maintenance::placement::steward::{is_steward, vacancy};
use crate::maintenance::transfer::handoff::{Handoff, SeatOffer};
use crate::maintenance::views::change::{ViewChange, ViewProposal};
use crate::quorum::Context;
use crate::replica::{Replica, Server};
use crate::ring::Ring;
use crate::types::{Key, NodeId, Sender};
use crate::wire::{Invitation, Load, Merging, Message, NodeDescriptor, Reason};

const MAX_HANDOFFS: usize = 32;
/// Copies share the bandwidth and end together, so a node takes on only so many seconds' worth at once.
const BACKLOG_SECONDS: u64 = 16;
/// In probe intervals: how long a node that said no is left alone, and how long one that said
/// nothing gets, beyond what its copy should take.
const SHUN_FOR: u32 = 4;
const OFFER_TIMEOUT: u32 = 20;

impl Maintenance {
    /// Once a beat: repairs, then changes of shape, then this node's own balance.
    pub(super) fn make_offers(&mut self, cx: &mut Context, server: &Server, ring: &mut Ring) {
        self.shunned.retain(|_, until| cx.io.now < *until);
        let contacts = ring.contacts.snapshot(cx);
        let live: Vec<&Arc<NodeDescriptor>> = contacts.iter().collect();
        let willing = live
            .iter()
            .copied()
            .filter(|descriptor| !descriptor.leaving && !self.shunned.contains_key(&descriptor.peer.id))
            .collect();
        let scale = Scale::new(
            &cx.io.tuning,
            contacts.iter().chain([&ring.descriptor]).map(|descriptor| &**descriptor),
        );
        let known = || ring.contacts.all().chain([&ring.descriptor]);
        let restarting = known()
            .filter(|descriptor| descriptor.keeps_restarting)
            .map(|descriptor| descriptor.peer.id)
            .collect();
        let restarted = known()
            .filter(|descriptor| descriptor.has_restarted_lately)
            .map(|descriptor| descriptor.peer.id)
            .collect();
        let candidates = Candidates { live, willing, restarting, restarted, scale };
        let terms = self.balancer.terms(cx, &server.replicas, &candidates);
        ring.update_descriptor(&mut cx.io, |descriptor| descriptor.terms = terms);
        let leaving: Vec<NodeId> = contacts
            .iter()
            .chain([&ring.descriptor])
            .filter(|descriptor| descriptor.leaving)
            .map(|descriptor| descriptor.peer.id)
            .collect();

        let (mut proposals, is_cluttered) = (Vec::new(), scale.is_cluttered(&cx.io, &server.replicas));
        for replica in server.replicas.iter() {
            let key = &replica.range.start;
            let Some(reconciler) = self
                .reconcilers
                .get(key)
                .filter(|reconciler| is_steward(cx, replica, reconciler, &candidates))
            else {
                continue;
            };
            if let Some(proposal) =
                vacancy(cx, replica, reconciler, &candidates, |node| leaving.contains(&node))
            {
                let is_free =
                    reconciler.offer.is_none() && matches!(reconciler.job, None | Some(Job::AntiEntropy(_)));
                match scale.border_before_copying(&cx.io, replica).filter(|_| is_free) {
                    Some(border) => self.propose(cx, server, replica, ViewProposal::Split(border)),
                    None => proposals.push(proposal),
                }
            } else if matches!(reconciler.job, None | Some(Job::AntiEntropy(_)))
                && reconciler.offer.is_none()
                && (reconciler.all_healthy(cx, &replica.view)
                    || replica.view.merging != Merging::No
                    || replica.stats.bytes > cx.io.tuning.max_segment_bytes)
                && let Some(proposal) =
                    scale.reshaping(cx, &server.replicas, replica, |key| self.reconcilers.get(key))
            {
                self.propose(cx, server, replica, proposal);
            } else if is_cluttered && reconciler.is_calm(cx, &replica.view) {
                proposals.extend(gathering(cx, replica, reconciler, &candidates, ring));
            }
        }
        if proposals.iter().all(|proposal| proposal.reason == Reason::Balance) && !ring.descriptor.leaving {
            proposals.extend(self.balancer.proposals(
                cx,
                &server.replicas,
                &self.reconcilers,
                (&ring.descriptor, &candidates),
            ));
        }

        for (key, reconciler) in &mut self.reconcilers {
            reconciler
                .offer
                .take_if(|_| proposals.iter().all(|proposal| proposal.replica.range.start != key));
        }
        for proposal in proposals {
            ring.watch(proposal.to);
            self.invite(cx, proposal, &candidates);
        }
    }

    fn propose(&mut self, cx: &mut Context, server: &Server, replica: &Replica, proposal: ViewProposal) {
        if let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            && let Some(change) =
                ViewChange::begin(cx, &server.replicas, &replica.range.start, reconciler.rival, proposal)
        {
            reconciler.job = Some(Job::ViewChange(Box::new(change)));
        }
    }

    fn invite(&mut self, cx: &mut Context, proposal: SeatOffer, candidates: &Candidates) {
        let SeatOffer { replica, arc, reason, ceiling, to: candidate } = proposal;
        let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { return };
        let renewed = reconciler.offer.filter(|offer| (offer.arc, offer.candidate) == (arc, candidate));
        let replica_id = replica.view.members[arc].replica_id;
        let run = candidates.descriptor_of(candidate).map(|descriptor| descriptor.incarnation);
        let offer = *reconciler.offer.insert(renewed.unwrap_or(Offer {
            arc,
            replica_id,
            candidate,
            run,
            since: cx.io.now,
        }));
        // A restart has cost the candidate its copy, and the next one may do so again.
        if offer.run != run {
            return self.withdraw_offer(&cx.io, &replica.range.start, candidate.id);
        }
        let slowest_copy = Duration::from_secs(
            MAX_HANDOFFS as u64 * replica.stats.bytes / cx.io.tuning.copy_bandwidth.max(1),
        );
        if cx.io.now - offer.since > cx.io.tuning.probe_interval * OFFER_TIMEOUT + slowest_copy {
            return self.withdraw_offer(&cx.io, &replica.range.start, candidate.id);
        }
        // The sources take turns, so that no single survivor has to send everything. For balance it is
        // the giver, whose seat is the only one that is sure to outlast the copy.
        let mut healthy = reconciler.healthy(cx);
        healthy.retain(|(member, _)| candidates.is_steady(member.peer.id));
        let in_turn = cx.io.rng.choice(&healthy).filter(|_| reason != Reason::Balance);
        let source = in_turn.map_or(cx.io.me, |&(source, _)| source);
        let (view, load) = (replica.view.clone(), replica.load());
        cx.io.send(
            candidate,
            Message::Invite(Invitation { view, arc: arc as u8, reason, load, ceiling, source }),
        );
    }

    /// How long a copy takes cannot be told from the segment's size, which leaves out old versions. So an offer
    /// stands for as long as its copy advances.
    pub fn extend_offer(&mut self, io: &Io, key: &Key, node: NodeId) {
        if let Some(reconciler) = self.reconcilers.get_mut(key)
            && let Some(offer) = &mut reconciler.offer
            && offer.candidate.id == node
        {
            offer.since = io.now;
        }
    }

    /// The node gets no new offers for a while. Those that it has taken up stand, or their copies would be lost.
    pub fn withdraw_offer(&mut self, io: &Io, key: &Key, node: NodeId) {
        self.reconcilers
            .get_mut(key)
            .and_then(|reconciler| reconciler.offer.take_if(|offer| offer.candidate.id == node));
        self.balancer.withdraw(key, node);
        self.shunned.insert(node, io.now + io.tuning.probe_interval * SHUN_FOR);
    }

    /// The view must have been adopted already.
    pub fn on_invite(
        &mut self,
        io: &mut Io,
        server: &mut Server,
        descriptor: &Arc<NodeDescriptor>,
        from: Sender,
        invitation: Invitation,
    ) {
        let (key, arc) = (invitation.view.range.start.clone(), usize::from(invitation.arc));
        let Some(replica) = server.replicas.get(&key) else { return };
        if replica.view != invitation.view || !replica.is_intact() {
            return io.send(from.peer, Message::Views(vec![replica.view.clone()]));
        }
        let others = self.handoffs().map(|handoff| &handoff.invitation);
        let ahead: Load =
            others.filter(|other| other.reason <= invitation.reason).map(|other| other.load).sum();
        let is_wanted = self.handoffs().count() < MAX_HANDOFFS
            && ahead.bytes / BACKLOG_SECONDS < io.tuning.copy_bandwidth
            && self.balancer.welcomes(io, &server.replicas, &key, invitation.load, invitation.ceiling);
        let is_possible = arc < replica.view.members.len() && replica.view.arc_of(io.me.peer.id).is_none();
        let reconciler =
            self.reconcilers.entry(key.clone()).or_insert_with(|| Reconciler::new(io.now, &invitation.view));
        match &mut reconciler.job {
            Some(Job::Handoff(handoff)) if handoff.invitation.arc == invitation.arc => {
                if handoff.has_advanced_since_renewal() {
                    io.send(from.peer, Message::StillCopying(key.clone()));
                }
                handoff.renew(io.now, invitation.reason)
            }
            None if is_wanted && is_possible && !descriptor.leaving => {
                reconciler.job = Some(Job::Handoff(Box::new(Handoff::new(io.now, invitation.clone()))))
            }
            _ => return io.send(from.peer, Message::Decline(key, descriptor.clone())),
        }
        self.balancer.expect(io, key.clone(), invitation.load);
        server.replicas.expect_traffic(&key, invitation.load.work);
    }
}
