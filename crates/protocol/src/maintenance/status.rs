//! What maintenance tells the rest of the node about its groups, mostly for the report.

use std::time::Duration;

use smallvec::SmallVec;

use super::state::Maintenance;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::transfer::Handoff;
use crate::types::report::CopyFailure;
use crate::types::{CopyReport, NodeId, Peer, Timestamp, WitnessVerdict};

impl Maintenance {
    pub fn healthy_members(&self, cx: &Context, replica: &Replica) -> usize {
        self.reconcilers.get(&replica.range.start).map_or(0, |reconciler| reconciler.healthy(cx).len())
    }

    /// The latest of the ring's times from which on enough other voters have been heard to make a majority with this one.
    pub fn majority_heard_at(&self, cx: &Context, replica: &Replica) -> Option<Timestamp> {
        let reconciler =
            self.reconcilers.get(&replica.range.start).filter(|_| replica.is_serving(cx.io.me))?;
        let others = replica.view.members.iter().filter(|member| member.peer.id != cx.io.me.peer.id);
        let voters = others.filter(|member| reconciler.is_voting(cx, member.peer.id));
        let mut clocks: SmallVec<[_; 6]> = voters.map(|member| cx.peers.detector.clock_of(member)).collect();
        clocks.sort_unstable();
        clocks.into_iter().nth_back(replica.view.majority() - 2)
    }

    /// The time since each member's last heartbeat, in the order of the arcs.
    pub fn silences(&self, io: &Io, replica: &Replica) -> Vec<Duration> {
        let reconciler = self.reconcilers.get(&replica.range.start);
        let silence = |peer: Peer| {
            reconciler.map_or(Duration::ZERO, |reconciler| io.now - reconciler.last_heard(peer.id))
        };
        replica.view.peers().map(silence).collect()
    }

    /// Whether a roll call has found most of the segment's disks too old to catch up from.
    pub fn is_outdated(&self, replica: &Replica) -> bool {
        self.reconcilers.get(&replica.range.start).is_some_and(|reconciler| reconciler.is_outdated)
    }

    pub(super) fn note_shortages(&mut self, cx: &Context, replicas: &Replicas) {
        let is_short = |Replica { range, view, .. }: &&Replica| {
            let is_healthy = self.reconcilers.get(&range.start).is_some_and(|it| it.all_healthy(cx, view));
            view.arc_of(cx.io.me.peer.id).is_some() && (!is_healthy || view.has_thin_seat())
        };
        let short = replicas.iter().filter(is_short).map(|replica| replica.range.start.clone());
        self.stalled_repairs.update(cx.io.now, short);
    }

    pub fn stalled_for(&self, io: &Io, replica: &Replica) -> Duration {
        self.stalled_repairs.stalled_for(io.now, &replica.range.start)
    }

    pub fn witness_verdict(&self, replica: &Replica) -> Option<WitnessVerdict> {
        self.reconcilers.get(&replica.range.start)?.witness_verdict
    }

    pub fn copy_failures(&self, cx: &Context) -> impl Iterator<Item = (NodeId, CopyFailure)> {
        let sources =
            cx.peers.deliveries.failures.nodes(&cx.io).map(|node| (node, CopyFailure::SendsNothing));
        sources.chain(self.refusals.stalls.nodes(&cx.io).map(|node| (node, CopyFailure::Stalls)))
    }

    pub fn copies(&self) -> Vec<CopyReport> {
        self.handoffs().map(Handoff::report).collect()
    }
}
