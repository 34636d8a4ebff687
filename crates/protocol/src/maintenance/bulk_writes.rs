//! Makes way for bulk writes that queue for a segment, and holds them back while that is under way.

use std::time::Duration;

use super::state::Maintenance;
use crate::placement::{Candidates, is_steward, plan_for_backlog};
use crate::quorum::Context;
use crate::replica::{Replicas, Server};
use crate::types::Key;

/// In probe intervals: spreading that has brought no new view for so long is not worth waiting for.
const SPREADING_STALLS_AFTER: u32 = 6;
/// A write that can stay in the queue for no longer than this is not held back, since it would then be refused.
const LAST_CHANCE: Duration = Duration::from_secs(2);

impl Maintenance {
    /// Whether this member should leave a bulk write at `key` without a permit for now. Halfway through the spreading, dozens of
    /// idle newcomers would give out permits for the same few old members, and swamp them.
    pub fn defers_bulk_write(&self, cx: &Context, replicas: &Replicas, key: &Key, stay: Duration) -> bool {
        // A first request never stays, however much time it has.
        if !stay.is_zero() && stay < LAST_CHANCE {
            return false;
        }
        let Some(replica) = replicas.get(key) else { return false };
        let expectations = &self.balancer.expectations;
        self.reconcilers.get(&replica.range.start).is_some_and(|reconciler| {
            expectations.is_spreadable(replica)
                && cx.io.now - reconciler.opened < cx.io.tuning.probe_interval * SPREADING_STALLS_AFTER
                && (reconciler.hears_of_an_offer(cx)
                    || !reconciler.all_healthy(cx, &replica.view)
                    || expectations.border(&cx.io, replica).is_some())
        })
    }

    pub(super) fn plan_for_backlogs(&mut self, cx: &mut Context, server: &Server, candidates: &Candidates) {
        let backlog = cx.flow.bulk_limiter.backlog(&mut cx.io);
        let segment_of = |key: &Key| server.replicas.get(key).map(|replica| &replica.range.start);
        for waiting in backlog.chunk_by(|one, next| segment_of(one) == segment_of(next)) {
            if let Some(replica) = server.replicas.get(waiting[0])
                && let Some(reconciler) = self.reconcilers.get(&replica.range.start)
                && is_steward(cx, replica, reconciler, candidates)
                && !self.balancer.expectations.has_plan_for(replica)
            {
                self.plans.extend(plan_for_backlog(&cx.io.tuning, waiting));
            }
        }
    }
}
