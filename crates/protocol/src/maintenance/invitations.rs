//! The candidate's side of an offer: whether to take a seat to which this node is invited.

use std::collections::BTreeSet;

use super::state::Maintenance;
use crate::io::Io;
use crate::quorum::Context;
use crate::reconciler::{Job, Reconciler};
use crate::replica::{Replica, Server};
use crate::ring::Ring;
use crate::transfer::{Handoff, invitation_lifetime, is_hopeless, is_too_risky, urgency};
use crate::types::{Instant, Sender};
use crate::wire::{Expected, Invitation, Message, NodeDescriptor, Reason, Reply};

const MAX_HANDOFFS: usize = 32;
/// Copies share the bandwidth and so end together. A node therefore takes on another only while less than so many
/// seconds' worth is left of those under way.
const QUEUED_SECONDS: u64 = 4;

impl Maintenance {
    /// A tool has told this member of a bulk load.
    pub fn on_expect(
        &mut self,
        cx: &Context,
        me: &NodeDescriptor,
        seat: &Replica,
        news: &[Expected],
    ) -> Reply {
        self.balancer.on_expect(cx, me, seat, news)
    }

    /// Starts or renews a handoff, or declines. The invitation's view must have been adopted already.
    pub fn on_invite(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        ring: &mut Ring,
        from: Sender,
        invitation: Invitation,
    ) {
        let is_hopeless = is_hopeless(cx, &invitation);
        if is_too_risky(cx, &invitation) {
            invitation.view.peers().for_each(|peer| ring.watch(peer));
        }
        let (io, descriptor) = (&mut cx.io, &ring.descriptor.clone());
        let key = invitation.view.range.start.clone();
        let Some(replica) = server.replicas.get(&key) else { return };
        if replica.view != invitation.view || !replica.is_intact() {
            return io.send(from.peer, Message::Views(vec![replica.view.clone()]));
        }
        self.balancer.expectations.note(&invitation.expected);
        let own_urgency = urgency(io, &invitation);
        let ahead = self.handoffs().filter(|other| urgency(io, &other.invitation) <= own_urgency).count();
        let is_thin = invitation.base.is_some();
        // Even a copy that is under way is given up, since the seat would only have to go again.
        let is_in_the_way = invitation.reason == Reason::Balance && self.balancer.hosted.exists();
        // A node that is about to stop displaces no voter. In an empty seat, it is better than nobody.
        let fills_a_gap = matches!(invitation.reason, Reason::Repair { .. }) && !invitation.risks_voter;
        let is_put_off = self.is_about_to_stop && !fills_a_gap;
        let is_suitable = !is_in_the_way
            && (is_thin || !self.has_full_queue(io, server, own_urgency))
            && self.balancer.welcomes(io, &server.replicas, descriptor, replica, &invitation)
            && !descriptor.leaving
            && !is_hopeless
            && !io.disk.hangs(io.now)
            && is_possible(io, replica, &invitation);
        let is_wanted = is_suitable && !is_put_off;
        // Its turn comes as long as the copies before it get somewhere.
        let is_queued = !is_thin
            && (ahead >= MAX_HANDOFFS || !self.copy_priority.allows(io, &invitation))
            && self.has_advancing_copy(cx);
        let reconciler = self
            .reconcilers
            .entry(key.clone())
            .or_insert_with(|| Reconciler::new(cx.io.now, &invitation.view));
        reconciler.rival = reconciler.rival.max(invitation.promised);
        match &mut reconciler.job {
            Some(Job::Handoff(handoff)) if !is_in_the_way && handoff.is_renewed_by(&invitation) => {
                let is_advancing = is_queued || handoff.has_advanced_since_renewal(cx);
                if is_advancing && !self.failed_handoffs.are_too_many(&key) {
                    // The source must keep its tombstones, however long the next pull waits for this node's bandwidth.
                    for peer in BTreeSet::from([from.peer, handoff.source().peer]) {
                        cx.io.send(peer, Message::SeatStillCopying(key.clone()));
                    }
                    if handoff.is_copying() {
                        keep_leaver_waiting(&mut cx.io, &invitation);
                    }
                } else if invitation.risks_voter {
                    // The lines may be to blame, and they are seldom probed otherwise.
                    invitation.view.peers().for_each(|peer| ring.watch(peer));
                }
                let source = invitation.source.peer.id;
                if let Some(pause) = handoff.objection_to(cx, source) {
                    cx.io.send(from.peer, Message::SourceCrowded { source, pause });
                }
                handoff.renew(cx, &invitation)
            }
            Some(Job::Handoff(handoff)) if is_wanted && handoff.gives_way_to(&invitation) => {
                handoff.redirect(cx, invitation.clone())
            }
            // So many small copies are soon done, and the invitation will come again. To decline would put off all
            // the steward's other offers too.
            None | Some(Job::AntiEntropy(_)) if is_wanted && !is_thin && ahead >= MAX_HANDOFFS => {
                if is_queued {
                    cx.io.send(from.peer, Message::SeatStillCopying(key));
                }
                return;
            }
            None | Some(Job::AntiEntropy(_)) if is_wanted => {
                reconciler.job = Some(Job::Handoff(Box::new(Handoff::new(cx.io.now, invitation.clone()))))
            }
            _ => {
                // The inviter would otherwise go on taking this node for the best one.
                // But nobody should wait for one whose queue is full of copies that fail.
                let is_advancing = self.has_advancing_copy(cx);
                let is_copying = self.is_busy_copying(&cx.io, server)
                    && (is_advancing || cx.peers.deliveries.failures.nodes(&cx.io).next().is_none());
                ring.update_descriptor(&mut cx.io, |descriptor| descriptor.terms.is_copying = is_copying);
                // A stop claim may outlast a leaver's patience, but ends by itself.
                if is_copying && is_advancing || is_suitable && is_put_off {
                    keep_leaver_waiting(&mut cx.io, &invitation);
                }
                return cx.io.send(from.peer, Message::SeatDeclined(key, ring.descriptor.clone()));
            }
        }
        self.balancer.expect(&cx.io, key.clone(), &invitation);
        server.replicas.expect_traffic(&key, invitation.load.work);
    }

    fn has_advancing_copy(&self, cx: &Context) -> bool {
        let now = cx.io.now;
        let lately = Instant(now.0.saturating_sub(invitation_lifetime(&cx.io).as_micros() as u64));
        self.reconcilers.values().any(|reconciler| match &reconciler.job {
            Some(Job::Handoff(handoff)) => handoff.has_advanced_since(cx, lately),
            Some(Job::CatchUp(_)) => reconciler.repair.has_advanced_lately(now),
            _ => false,
        })
    }

    pub(super) fn is_busy_copying(&self, io: &Io, server: &Server) -> bool {
        self.has_full_queue(io, server, Some(Reason::Leave))
    }

    /// Counts the copies that are at least so urgent.
    fn has_full_queue(&self, io: &Io, server: &Server, least: Option<Reason>) -> bool {
        let ahead = self.handoffs().filter(|it| it.is_copying() && urgency(io, &it.invitation) <= least);
        let left = ahead.map(|Handoff { invitation, .. }| {
            let stored = server.replicas.get(&invitation.view.range.start).map_or(0, |it| it.load().size());
            invitation.load.size().saturating_sub(stored)
        });
        left.fold(0, u64::saturating_add) / QUEUED_SECONDS
            >= io.tuning.copy_bandwidth.min(io.tuning.link_bandwidth)
    }
}

fn keep_leaver_waiting(io: &mut Io, invitation: &Invitation) {
    let Invitation { view, reason, .. } = invitation;
    if *reason == Reason::Leave {
        view.peers().for_each(|peer| io.send(peer, Message::SeatCopyingForLeave(view.range.start.clone())));
    }
}

fn is_possible(io: &Io, replica: &Replica, invitation: &Invitation) -> bool {
    let me = io.me.peer.id;
    let Some(seat) = replica.view.members.get(usize::from(invitation.arc)) else { return false };
    if invitation.base.is_some() {
        // A thin member begins by clearing the range, so nobody may be counting on what is there.
        let is_counted_on = replica.view.mentions(me) && replica.has_replica_id();
        replica.view.arc_of(me).is_none() && !is_counted_on
    } else if seat.peer.id == me {
        seat.thin.is_some() && replica.is_voter(io.me)
    } else {
        replica.view.arc_of(me).is_none()
    }
}
