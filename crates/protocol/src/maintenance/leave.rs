//! A graceful leave. The node only says in its descriptor that it is leaving, and the stewards move its seats.

use std::time::Duration;

use super::job::Job;
use super::state::Maintenance;
use crate::io::{Io, Stop};
use crate::quorum::Context;
use crate::replica::{Replica, Server};
use crate::ring::Ring;

/// In probe intervals: how long a leave may stand still before the node stops anyway.
const LEAVE_TIMEOUT: u32 = 60;
/// The same, when no node is known that could take any of its seats.
const HOPELESS_LEAVE_TIMEOUT: u32 = 4;

impl Maintenance {
    pub fn begin_leave(&mut self, io: &mut Io, ring: &mut Ring) {
        if !ring.descriptor.leaving {
            ring.update_descriptor(io, |descriptor| descriptor.leaving = true);
            self.last_progress = io.now;
            for reconciler in self.reconcilers.values_mut() {
                reconciler.job.take_if(|job| matches!(job, Job::Handoff(_)));
            }
        }
    }

    /// For a node that is leaving: how the leave has ended, if it has.
    pub fn departure(&self, cx: &Context, server: &Server, ring: &Ring) -> Option<Stop> {
        let is_needed = |replica: &&Replica| {
            let is_seated = replica.view.arc_of(cx.io.me.peer.id).is_some();
            is_seated || replica.has_replica_id() && replica.view.mentions(cx.io.me.peer.id)
        };
        let needed: Vec<&Replica> = server.replicas.iter().filter(is_needed).collect();
        if needed.is_empty() {
            return Some(Stop::HandedOver);
        }
        let live = ring.contacts.live(cx);
        let has_candidate = |replica: &&Replica| {
            let is_outside = |node| replica.view.arc_of(node).is_none();
            is_outside(cx.io.me.peer.id)
                || live.iter().any(|descriptor| !descriptor.leaving && is_outside(descriptor.peer.id))
        };
        let timeout = if needed.iter().any(has_candidate) { LEAVE_TIMEOUT } else { HOPELESS_LEAVE_TIMEOUT };
        let patience = cx.io.tuning.probe_interval * timeout + time_to_fill(&cx.io, &needed);
        let is_stuck = cx.io.now - self.last_progress > patience;
        is_stuck.then_some(Stop::NobodyToTakeOver)
    }
}

/// A group with a thin seat has all its voters, but is short of full copies, and the leaver has one. That seat is filled
/// before the leaver's moves, perhaps from another source. So the leaver waits for about twice as long as that should take.
fn time_to_fill(io: &Io, needed: &[&Replica]) -> Duration {
    if !needed.iter().any(|replica| replica.view.has_thin_seat() && !replica.is_thin()) {
        return Duration::ZERO;
    }
    let bytes: u64 = needed.iter().map(|replica| replica.stats.bytes).sum();
    let copy = Duration::from_secs(bytes / io.tuning.copy_bandwidth.max(1));
    2 * (io.tuning.repair_after + copy) + copy.min(io.tuning.reboot_grace)
}
