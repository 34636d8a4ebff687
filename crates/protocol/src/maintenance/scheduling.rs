//! Decides which job a segment needs next, runs it, and acts on how it ends.

use std::collections::BTreeSet;
use std::task::Poll;

use super::job::{Job, JobEnd};
use super::reconciler::Reconciler;
use super::recovery::recovery;
use super::state::Maintenance;
use super::transfer::anti_entropy::AntiEntropy;
use super::transfer::catch_up::CatchUp;
use super::transfer::destination::Destination;
use super::transfer::handoff::{Handoff, HandoffEnd};
use super::views::change::{ViewChange, ViewChangeEnd};
use super::views::proposal::ViewProposal;
use crate::quorum::Context;
use crate::replica::{Failed, Server};
use crate::ring::Ring;
use crate::types::{Key, NodeId};
use crate::wire::{Ballot, Reason};

/// In probe intervals: how long a new reconciler listens before it draws conclusions from silence.
const LISTEN_FOR: u32 = 3;
const FEW_SEGMENTS: usize = 32;

impl Maintenance {
    /// Moves every job along, and starts those that are due.
    pub(super) fn advance_jobs(&mut self, cx: &mut Context, server: &mut Server, ring: &Ring) {
        // The weakest groups get all the bandwidth first.
        let copying = self.handoffs().filter(|handoff| handoff.is_copying());
        let mut reasons: Vec<_> = copying.map(|handoff| handoff.invitation.reason).collect();
        // A learner's seat has no vote, so its catch-up goes before any copy that is no repair.
        let is_catching_up = |job: &Job| matches!(job, Job::CatchUp(catch_up) if catch_up.is_copying());
        if self.reconcilers.values().filter_map(|reconciler| reconciler.job.as_ref()).any(is_catching_up) {
            reasons.push(Reason::Repair { healthy: u8::MAX });
        }
        let most_urgent = reasons.into_iter().min();
        for key in self.keys_to_look_after(cx) {
            while let Poll::Ready(end) = self.advance_job(cx, server, ring, &key, most_urgent) {
                self.end_job(cx, server, ring, &key, end);
            }
        }
    }

    /// A reply concerns only the job that asked for it. On a node with many segments it would cost too much to
    /// consider a new job for each of the others, so they wait for the next tick, timer or change of view.
    fn keys_to_look_after(&self, cx: &mut Context) -> Vec<Key> {
        if cx.io.running.delivery.is_none() || self.reconcilers.len() <= FEW_SEGMENTS {
            return self.keys();
        }
        let mut keys = Vec::new();
        for (key, reconciler) in &self.reconcilers {
            if reconciler.job.is_some() {
                keys.push(key.clone());
            } else {
                cx.io.wake_at(reconciler.not_before);
            }
        }
        keys
    }

    fn advance_job(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        ring: &Ring,
        key: &Key,
        most_urgent: Option<Reason>,
    ) -> Poll<JobEnd> {
        let Some(reconciler) = self.reconcilers.get_mut(key) else { return Poll::Pending };
        if reconciler.job.is_none() && cx.io.sleep_until(reconciler.not_before).is_ready() {
            reconciler.job = next_job(cx, server, ring, key, reconciler, &self.lost);
        }
        let destination = &mut Destination { server, key, throttle: &mut self.downlink };
        match &mut reconciler.job {
            None => Poll::Pending,
            Some(Job::ViewChange(change)) => change.advance(cx).map(JobEnd::ViewChange),
            Some(Job::CatchUp(catch_up)) => {
                catch_up.advance(cx, destination, &mut reconciler.disk_verdict).map(|result| match result {
                    Ok(()) => JobEnd::CaughtUp,
                    Err(Failed) => JobEnd::TransferFailed,
                })
            }
            Some(Job::AntiEntropy(anti_entropy)) => {
                anti_entropy.advance(cx, destination).map(|result| match result {
                    Ok(()) => JobEnd::Synchronized,
                    Err(Failed) => JobEnd::TransferFailed,
                })
            }
            Some(Job::Handoff(handoff)) => {
                advance_handoff(cx, handoff, destination, ring, reconciler.rival, most_urgent)
            }
        }
    }

    fn end_job(&mut self, cx: &mut Context, server: &Server, ring: &Ring, key: &Key, end: JobEnd) {
        let Some(reconciler) = self.reconcilers.get_mut(key) else { return };
        reconciler.job = None;
        reconciler.last_busy = cx.io.now;
        match end {
            JobEnd::Synchronized => {}
            JobEnd::CaughtUp => {
                // The others should know at once that this member votes.
                if let Some(replica) = server.replicas.get(key) {
                    self.send_heartbeats(cx, server, ring, &replica.range);
                }
            }
            JobEnd::ViewChange(ViewChangeEnd::Outbid(rival)) => {
                reconciler.rival = reconciler.rival.max(rival);
                reconciler.back_off(&mut cx.io);
            }
            // A chosen view needs the pause too. It is still on its way to this node, and until it is adopted,
            // which replaces the reconciler, the same change would seem to be needed again.
            JobEnd::ViewChange(_) | JobEnd::TransferFailed | JobEnd::InvitationLapsed | JobEnd::Pledged => {
                reconciler.back_off(&mut cx.io)
            }
        }
    }
}

fn advance_handoff(
    cx: &mut Context,
    handoff: &mut Handoff,
    destination: &mut Destination,
    ring: &Ring,
    rival: Ballot,
    most_urgent: Option<Reason>,
) -> Poll<JobEnd> {
    if handoff.poll_lapse(&mut cx.io).is_ready() {
        return Poll::Ready(JobEnd::InvitationLapsed);
    }
    if handoff.is_copying() && Some(handoff.invitation.reason) > most_urgent {
        return Poll::Pending;
    }
    handoff.advance(cx, destination, &ring.descriptor, rival).map(|end| match end {
        HandoffEnd::CopyFailed => JobEnd::TransferFailed,
        HandoffEnd::Pledged => JobEnd::Pledged,
        HandoffEnd::ViewChange(end) => JobEnd::ViewChange(end),
    })
}

/// The most pressing job that a member owes its segment, if there is one.
fn next_job(
    cx: &mut Context,
    server: &Server,
    ring: &Ring,
    key: &Key,
    reconciler: &Reconciler,
    lost: &BTreeSet<NodeId>,
) -> Option<Job> {
    let replica = server.replicas.get(key)?;
    let seat = replica.view.member(cx.io.me.peer.id)?;
    let healthy = reconciler.healthy(cx);
    let has_listened = cx.io.now - reconciler.opened > LISTEN_FOR * cx.io.tuning.probe_interval;
    let lacks_majority = has_listened && healthy.len() < replica.view.majority();
    let proposal = if lacks_majority && let Some(recovery) = recovery(cx, ring, replica, reconciler, lost) {
        recovery
    } else if !replica.is_intact() {
        // Part of the range has moved on, so a next view has been chosen for the rest as well.
        ViewProposal::Learn
    } else if seat.peer.address != cx.io.me.peer.address && !has_listened {
        // Another run of this disk may be alive at that address. It has been asked, and gets time to answer.
        return None;
    } else if seat.incarnation != cx.io.me.incarnation {
        ViewProposal::Reseat { proposer: cx.io.me }
    } else if !replica.is_voter(cx.io.me) {
        return Some(Job::CatchUp(CatchUp::begin(cx, replica)));
    } else {
        let others = healthy.into_iter().filter(|(from, _)| *from != cx.io.me).collect();
        return AntiEntropy::begin(&mut cx.io, replica, &server.participant, others, reconciler.is_quiescent)
            .map(Job::AntiEntropy);
    };
    let change = ViewChange::begin(cx, &server.replicas, key, reconciler.rival, proposal)?;
    Some(Job::ViewChange(Box::new(change)))
}
