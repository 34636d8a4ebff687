//! A graceful leave. The node only says in its descriptor that it is leaving, and the stewards move its seats.

use std::time::Duration;

use super::state::Maintenance;
use crate::io::{Io, Stop};
use crate::membership::ViewProposal;
use crate::quorum::Context;
use crate::reconciler::{Job, Reconciler};
use crate::replica::{Replica, Replicas, Server};
use crate::ring::Ring;
use crate::types::Key;
use crate::wire::View;

/// In probe intervals: how long a leave may stand still before the node stops anyway.
const LEAVE_TIMEOUT: u32 = 60;
/// The same, when no node is known that could take any of its seats.
const HOPELESS_LEAVE_TIMEOUT: u32 = 4;
/// How much longer it waits for other members to vote again, or to be replaced.
const LONGEST_HOLD_UP: u32 = 600;

impl Maintenance {
    pub fn begin_leave(&mut self, io: &mut Io, ring: &mut Ring) {
        if !ring.descriptor.leaving {
            ring.update_descriptor(io, |descriptor| descriptor.leaving = true);
            self.leave_advanced_at = Some(io.now);
            for reconciler in self.reconcilers.values_mut() {
                reconciler.job.take_if(|job| matches!(job, Job::Handoff(_)));
            }
        }
    }

    /// For a segment that needed this node in `old`. Only a seat that has moved or been filled brings a leave nearer to
    /// its end. Splits, merges and restarts can go on for ever.
    pub fn note_next_view(&mut self, io: &Io, old: &View, new: &View) {
        let seats =
            |view: &View| Vec::from_iter(view.members.iter().map(|it| (it.peer.id, it.thin.is_some())));
        if self.leave_advanced_at.is_some() && seats(old) != seats(new) {
            self.advance_leave(io);
        }
    }

    /// The copy may be for another leaver, whose seat moves first.
    pub fn on_copying_for_leave(&mut self, io: &Io, replicas: &Replicas, key: &Key) {
        if replicas.seat_at(io, key).is_some() {
            self.advance_leave(io);
        }
    }

    pub(super) fn advance_leave(&mut self, io: &Io) {
        self.leave_advanced_at = self.leave_advanced_at.map(|_| io.now);
    }

    /// A leaver's seat moves only while all the other members vote. If it gave up meanwhile, their group would be two short.
    pub(super) fn note_whether_leave_is_held_up(&mut self, cx: &Context, replicas: &Replicas) {
        let is_held_up = |(replica, _): (&Replica, _)| {
            let (view, reconciler) = (&replica.view, self.reconcilers.get(&replica.range.start));
            let others = view.peers().filter(|peer| peer.id != cx.io.me.peer.id);
            let voters = others.filter(|peer| reconciler.is_some_and(|it| it.is_voting(cx, peer.id))).count();
            (view.majority()..view.members.len() - 1).contains(&voters)
        };
        if self.leave_advanced_at.is_some() && replicas.seats(&cx.io).any(is_held_up) {
            self.leave_held_up_at = cx.io.now;
        }
    }

    /// For a node that is leaving: how the leave has ended, if it has. To give up is always safe, since the disk is kept.
    pub fn departure(&self, cx: &Context, server: &Server, ring: &Ring) -> Option<Stop> {
        let advanced_at = self.leave_advanced_at?;
        let is_needed = |replica: &&Replica| {
            replica.has_stake(cx.io.me)
                || is_awaited(&cx.io, replica, self.reconcilers.get(&replica.range.start))
        };
        let needed: Vec<&Replica> = server.replicas.iter().filter(is_needed).collect();
        if needed.is_empty() {
            return Some(Stop::HandedOver);
        }
        let mut staying = ring.contacts.live(cx);
        staying.retain(|descriptor| !descriptor.leaving);
        let has_candidate = |replica: &&Replica| {
            let is_outside = |node| replica.view.arc_of(node).is_none();
            staying.iter().any(|descriptor| is_outside(cx.io.me.peer.id) || is_outside(descriptor.peer.id))
        };
        let (since, timeout) = if needed.iter().any(has_candidate) {
            let latest = advanced_at + cx.io.tuning.probe_interval * LONGEST_HOLD_UP;
            (self.leave_held_up_at.clamp(advanced_at, latest), LEAVE_TIMEOUT)
        } else {
            (advanced_at, HOPELESS_LEAVE_TIMEOUT)
        };
        let filling = if staying.is_empty() { Duration::ZERO } else { time_to_fill(&cx.io, &needed) };
        let is_stuck = cx.io.now - since > cx.io.tuning.probe_interval * timeout + filling;
        is_stuck.then_some(Stop::NobodyToTakeOver)
    }
}

/// Whether a roll call may come to need this node's answer, although it has no copy that counts. It may have asked for a
/// seat that it can still be given. Or it has had one, and only it can tell its successor that it never voted there.
pub(super) fn is_awaited(io: &Io, replica: &Replica, reconciler: Option<&Reconciler>) -> bool {
    let view = &replica.view;
    let has_caught_up = |arc: usize| reconciler.is_some_and(|it| it.is_complete(view.members[arc].peer.id));
    replica.candidate_in.is_some()
        || replica.has_stay_without_catch_up(io.me) && !view.relievers_of(io.me.peer.id).all(has_caught_up)
}

/// What a leaver proposes in a segment where it has no seat. A proposal that any member has accepted can be chosen at any
/// later time, so a candidacy ends only with the next view.
pub(super) fn withdrawal(replica: &Replica) -> Option<ViewProposal> {
    replica.candidate_in?;
    Some(if replica.is_intact() { ViewProposal::Withdraw } else { ViewProposal::Learn })
}

/// A group with a thin seat has all its voters, but is short of full copies, and the leaver has one. That seat is filled
/// before the leaver's moves, perhaps from another source. So the leaver waits for about twice as long as that should take.
fn time_to_fill(io: &Io, needed: &[&Replica]) -> Duration {
    if !needed.iter().any(|replica| replica.view.has_thin_seat() && !replica.is_thin()) {
        return Duration::ZERO;
    }
    let bytes: u64 = needed.iter().map(|replica| replica.load().size()).sum();
    let copy = Duration::from_secs(bytes / io.tuning.copy_bandwidth.max(1));
    2 * (io.tuning.repair_after + copy) + copy.min(io.tuning.reboot_grace)
}
