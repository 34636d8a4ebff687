//! Lets a group collect its garbage while a member stays away and no other node can take its seat.
//!
//! One view suspends the member, so that it votes no more. Once the others have all that it was ever counted on for, a second
//! view vacates its seat. Its disk is then like any former member's, and nobody waits for it. A timer decides only when to begin.

use crate::membership::ViewProposal;
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::replica::Replica;
use crate::types::{ReplicaId, Timestamp};
use crate::wire::{Attendance, Merging};

/// A member whose seat was vacated mostly needs a full copy when it returns. So the garbage of so many history windows is
/// put up with first.
const HISTORY_WINDOWS: u32 = 12;
/// In probe intervals. However short the history is, a member that is there sends several heartbeats in this time.
const MIN_WAIT: u32 = 40;

/// The steward's next step for a member that stays away, if one is due.
pub(crate) fn next_step(
    cx: &mut Context,
    replica: &Replica,
    reconciler: &Reconciler,
) -> Option<ViewProposal> {
    let view = &replica.view;
    if view.has_thin_seat() || view.merging != Merging::No {
        return None;
    }
    let patience = (cx.io.tuning.history * HISTORY_WINDOWS)
        .max(cx.io.tuning.probe_interval * MIN_WAIT)
        .min(cx.io.tuning.vacate_after);
    let stays_away = |attendance| {
        view.members.iter().position(|member| {
            member.attendance == attendance && cx.io.now - reconciler.last_heard(member.peer.id) > patience
        })
    };
    let has_garbage =
        replica.last_activity_ts > replica.watermarks.tombstone_gc_ts.min(replica.watermarks.txn_gc_ts);
    if let Some(arc) = stays_away(Attendance::Present) {
        // Its heartbeats may only have been for other views, and the group would have one voter fewer for nothing.
        let is_heard = cx.peers.detector.heard_within(cx.io.now, view.members[arc].peer.id, patience);
        let is_due = !is_heard && has_garbage && reconciler.healthy(cx).len() >= view.majority();
        return is_due.then_some(ViewProposal::Suspend { arc });
    }
    let arc = stays_away(Attendance::Suspended)?;
    let present = reconciler.voters_among(view, |member| member.attendance == Attendance::Present)?;
    // Each fact of an earlier epoch was logged by one of these, and has become a version or a closed record up to here.
    let settled_at = present.iter().try_fold(Timestamp::ZERO, |all, it| Some(all.max(it.settled_at?)))?;
    let txn_gc_ts = present.iter().map(|heartbeat| heartbeat.txn_resolved_ts).min()?;
    let is_relieved = present.len() >= view.majority()
        && txn_gc_ts >= settled_at
        && present.iter().all(|heartbeat| heartbeat.watermarks.resolved_ts >= settled_at);
    is_relieved.then(|| ViewProposal::Vacate { arc, replica_id: ReplicaId(cx.io.rng.u64(..)), txn_gc_ts })
}
