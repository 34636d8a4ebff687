//! The one thing at a time that a node does about a segment: which comes next, and what follows its end.

use std::collections::BTreeSet;
use std::task::Poll;

use super::job::Job;
use super::reconciler::Reconciler;
use super::state::Maintenance;
use crate::maintenance::placement::spread::Shortfall;
use crate::maintenance::transfer::anti_entropy::AntiEntropy;
use crate::maintenance::transfer::catch_up::{CatchUp, PastStatus};
use crate::maintenance::transfer::destination::Destination;
use crate::maintenance::views::change::{ViewChange, ViewProposal};
use crate::quorum::Context;
use crate::replica::{Replica, Server};
use crate::ring::Ring;
use crate::types::{Key, NodeId};
use crate::wire::{Member, Origin, Reason};

impl Maintenance {
    /// Moves every chore along, and starts those that are due.
    pub(super) fn advance_jobs(&mut self, cx: &mut Context, server: &mut Server, ring: &Ring) {
        // The weakest groups get all the bandwidth first.
        let copying = self.handoffs().filter(|handoff| handoff.is_copying());
        let most_urgent = copying.map(|handoff| handoff.invitation.reason).min();
        for key in self.keys() {
            while self.advance_job(cx, server, ring, &key, most_urgent) {}
        }
    }

    /// Returns whether a chore has ended, so that the next may start.
    fn advance_job(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        ring: &Ring,
        key: &Key,
        most_urgent: Option<Reason>,
    ) -> bool {
        let Some(reconciler) = self.reconcilers.get_mut(key) else { return false };
        if reconciler.job.is_none() && cx.io.sleep_until(reconciler.not_before).is_ready() {
            reconciler.job = next_job(cx, server, ring, key, reconciler, &self.lost);
        }
        let destination = &mut Destination { server, key, throttle: &mut self.downlink };
        // An error holds the ballot that won, if that is why the chore ended.
        let polled = match &mut reconciler.job {
            None => return false,
            Some(Job::ViewChange(change)) => change.advance(cx).map(Err),
            Some(Job::CatchUp(merge)) => {
                merge.advance(cx, destination, &mut reconciler.past).map_err(|_| None)
            }
            Some(Job::AntiEntropy(anti_entropy)) => anti_entropy.advance(cx, destination).map_err(|_| None),
            Some(Job::Handoff(handoff)) if handoff.poll_lapse(&mut cx.io).is_ready() => {
                Poll::Ready(Err(None))
            }
            Some(Job::Handoff(handoff))
                if handoff.is_copying() && Some(handoff.invitation.reason) > most_urgent =>
            {
                Poll::Pending
            }
            Some(Job::Handoff(handoff)) => {
                handoff.advance(cx, destination, &ring.descriptor, reconciler.rival).map(Err)
            }
        };
        let Poll::Ready(result) = polled else { return false };
        let was_catch_up = matches!(reconciler.job.take(), Some(Job::CatchUp(_)));
        reconciler.last_busy = cx.io.now;
        if let Err(rival) = result {
            reconciler.rival = reconciler.rival.max(rival.unwrap_or_default());
            reconciler.not_before =
                cx.io.now + cx.io.tuning.probe_interval / 8 + cx.io.jitter(cx.io.tuning.probe_interval);
        } else if let Some(replica) = server.replicas.get(key).filter(|_| was_catch_up) {
            self.send_heartbeats(cx, server, ring, &replica.range);
        }
        true
    }
}

/// What a member owes its segment next, most pressing first.
fn next_job(
    cx: &mut Context,
    server: &Server,
    ring: &Ring,
    key: &Key,
    reconciler: &Reconciler,
    lost: &BTreeSet<NodeId>,
) -> Option<Job> {
    let replica = server.replicas.get(key)?;
    let view = &replica.view;
    let seat = view.member(cx.io.me.peer.id)?;
    let healthy = reconciler.healthy(cx);
    let is_stranded = |node: &NodeId| {
        let is_member = view.member(*node).is_some_and(|member| !member.is_lost());
        is_member || view.relievers_of(*node).any(|arc| !reconciler.is_complete(view.members[arc].peer.id))
    };
    let has_had_time = cx.io.now - reconciler.opened > 3 * cx.io.tuning.probe_interval;
    let is_short = has_had_time && healthy.len() < view.majority();
    // With a majority given up and nobody to take their seats at the time, the recovery is not over.
    let is_unfinished = view.members.iter().filter(|member| member.is_lost()).count() > view.slack();
    let stand_ins = if is_short { stand_ins(cx, ring, replica, lost) } else { Vec::new() };
    let is_declared = lost.iter().any(is_stranded) || reconciler.past == PastStatus::GivenUp;
    let proposal = if is_short && (is_declared || is_unfinished && !stand_ins.is_empty()) {
        ViewProposal::Recover { lost: lost.clone(), stand_ins }
    } else if !replica.is_intact() {
        ViewProposal::Learn
    } else if seat.peer.address != cx.io.me.peer.address && !has_had_time {
        // The run at that address may be alive, and has been asked.
        return None;
    } else if seat.incarnation != cx.io.me.incarnation {
        ViewProposal::Reseat
    } else if !replica.is_voter(cx.io.me) {
        return Some(Job::CatchUp(CatchUp::begin(cx, replica)));
    } else {
        let others = healthy.into_iter().filter(|(from, _)| *from != cx.io.me).collect();
        return AntiEntropy::begin(&mut cx.io, replica, &server.participant, others, reconciler.is_quiescent)
            .map(Job::AntiEntropy);
    };
    ViewChange::begin(cx, &server.replicas, key, reconciler.rival, proposal)
        .map(Box::new)
        .map(Job::ViewChange)
}

/// Live nodes for the seats of lost members, as far as there are any.
fn stand_ins(
    cx: &mut Context,
    ring: &Ring,
    replica: &Replica,
    lost: &BTreeSet<NodeId>,
) -> Vec<(usize, Member)> {
    let mut view = (*replica.view).clone();
    let mut chosen = Vec::new();
    let is_given_up = |member: &Member| member.is_lost() || lost.contains(&member.peer.id);
    for arc in (0..view.members.len()).filter(|&arc| is_given_up(&replica.view.members[arc])) {
        let is_free = |node| !lost.contains(&node) && view.arc_of(node).is_none();
        let free = ring
            .contacts
            .live(cx)
            .into_iter()
            .filter(|descriptor| !descriptor.leaving && is_free(descriptor.peer.id));
        if let Some(descriptor) = free.min_by_key(|descriptor| {
            (Shortfall::with(&view, arc, &descriptor.location), descriptor.load.bytes)
        }) {
            view.members[arc] = Member::new(&mut cx.io, descriptor, Origin::Excused);
            chosen.push((arc, view.members[arc].clone()));
        }
    }
    chosen
}
