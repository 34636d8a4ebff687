//! How a serving replica's watermarks rise, from what the members of its group tell each other.

use super::server::Server;
use super::state::Replica;
use crate::io::Io;
use crate::replica::mvcc::layout::whole_buckets;
use crate::replica::transfer::failed::Failed;
use crate::types::{Key, Timestamp};
use crate::wire::{Heartbeat, Merging, TxnId, Watermarks};

/// An idle manager takes a commit for nine seconds, which with a tick is within the ten that are promised.
const IDLE_LATENESS: f64 = 1.8;

/// What a node has lately heard from the members of one segment, itself included.
pub(crate) struct GroupStatus<'a> {
    /// From those that are alive and vote.
    pub healthy: Vec<&'a Heartbeat>,
    /// From each member whose seat is not vacant, if all of them vote.
    pub everyone: Option<Vec<&'a Heartbeat>>,
    /// Whether old versions are to stay for now.
    pub keeps_history: bool,
}

impl Server {
    pub fn heartbeat(&self, io: &mut Io, replica: &Replica) -> Heartbeat {
        Heartbeat {
            segment: replica.segment(),
            voting: replica.is_serving(io.me),
            complete: replica.is_complete(io.me),
            is_thin: replica.is_thin(),
            watermarks: replica.watermarks,
            closed_ts: self.participant.closed_ts(io, &replica.range),
            txn_resolved_ts: self.manager.txn_resolved_ts(&replica.range),
            settled_at: None,
            last_activity_ts: replica.last_activity_ts,
            is_stalled: false,
            is_offering: false,
            is_quiescent: false,
            silent_arcs: Vec::new(),
        }
    }

    /// The heartbeat must be of a member, and of the replica's own epoch.
    pub fn note_heartbeat(&mut self, io: &mut Io, heartbeat: &Heartbeat) {
        let key = &heartbeat.segment.key;
        if let Some(replica) = self.replicas.get_mut(key) {
            replica.last_activity_ts = replica.last_activity_ts.max(heartbeat.last_activity_ts);
            // A learner's may be from a former stay, and above a transaction that is still being decided.
            if heartbeat.voting {
                self.raise_txn_gc_ts(io, key, heartbeat.watermarks.txn_gc_ts);
            }
        }
    }

    /// The segment's group has a majority.
    pub fn note_service(&mut self, io: &mut Io, key: &Key, heard_at: Timestamp) {
        let Some(replica) = self.replicas.get_mut(key) else { return };
        let now = io.clock.present(io.now);
        replica.grace.note_served(io, now);
        io.note_service(heard_at);
    }

    /// Once a tick, for each segment that this node serves.
    pub fn advance_watermarks(&mut self, io: &mut Io, key: &Key, group: GroupStatus) {
        // The group has to resolve a disputed commit's time before this replica can let go of its part.
        let disputed =
            self.replicas.get(key).and_then(|it| self.disputed_writers(&it.range).map(|(_, at)| at).max());
        self.replicas.resolve_past(key, disputed.unwrap_or_default());
        let Some(replica) = self.replicas.get_mut(key) else { return };
        if replica.view.merging != Merging::No || replica.view.has_suspended_seat() {
            replica.last_activity_ts = replica.last_activity_ts.max(io.timestamp());
        }
        let watermarks = replica.watermarks;
        let full = group.healthy.iter().filter(|heartbeat| !heartbeat.is_thin);
        let theirs = full.map(|heartbeat| heartbeat.watermarks.resolved_ts);
        replica.common_resolved_ts = theirs.fold(replica.cursor(), Timestamp::min);

        let now = io.timestamp();
        if replica.last_activity_ts > replica.cursor() {
            self.participant.mark(io, now);
        }
        self.manager.late_ts = now - io.tuning.max_lateness.mul_f64(IDLE_LATENESS);
        if replica.last_activity_ts > watermarks.txn_gc_ts {
            self.manager.raise_floor(io, whole_buckets(now - io.tuning.max_lateness));
        }
        let oldest_kept = io.oldest_kept();
        let is_far_behind = watermarks.history_gc_ts + io.tuning.history / 2 < oldest_kept;
        let keeps_history = group.keeps_history || is_far_behind && !replica.grace.left_at(io, now).is_zero();
        let history_gc_ts = if keeps_history { watermarks.history_gc_ts } else { oldest_kept };
        let txn_gc_ts = raise_gc_timestamps(io, replica, history_gc_ts, group.everyone);
        self.raise_txn_gc_ts(io, key, txn_gc_ts);
    }

    /// Anti-entropy has brought every write up to `resolved_ts`, and those of the `expired` transactions if they committed.
    pub fn finish_anti_entropy(
        &mut self,
        io: &mut Io,
        key: &Key,
        resolved_ts: Timestamp,
        expired: &[TxnId],
    ) -> Result<(), Failed> {
        let replica = self.replicas.get_mut(key).ok_or(Failed)?;
        replica.raise_cursor(io, resolved_ts);
        let range = replica.range.clone();
        self.participant.discard(io, &mut self.replicas, &range, expired);
        Ok(())
    }
}

/// Raises the history and tombstone GC timestamps, and returns the next transaction GC timestamp. `everyone` is each
/// member's heartbeat, if all of them vote.
fn raise_gc_timestamps(
    io: &mut Io,
    replica: &mut Replica,
    history_gc_ts: Timestamp,
    everyone: Option<Vec<&Heartbeat>>,
) -> Timestamp {
    let before = replica.watermarks;
    // A watermark stops once it has passed the last activity, so that an idle segment writes nothing.
    let raise = |from: Timestamp, to: Timestamp| {
        if from < replica.last_activity_ts { from.max(whole_buckets(to)) } else { from }
    };
    let Watermarks { mut tombstone_gc_ts, mut txn_gc_ts, .. } = before;
    // Segments that are about to merge hold still, so that each can be checked against the other's GC timestamps.
    if let Some(everyone) = everyone
        && replica.view.merging == Merging::No
    {
        // The holder of a thin seat can return without a bulk copy only while the tombstones are there.
        if !replica.view.has_thin_seat() {
            let resolved = everyone.iter().map(|heartbeat| heartbeat.watermarks.resolved_ts);
            tombstone_gc_ts = raise(tombstone_gc_ts, resolved.fold(history_gc_ts, Timestamp::min));
        }
        let txns_resolved = everyone.iter().map(|heartbeat| heartbeat.txn_resolved_ts);
        txn_gc_ts = raise(txn_gc_ts, txns_resolved.fold(Timestamp::MAX, Timestamp::min));
    }
    replica.watermarks.history_gc_ts = raise(before.history_gc_ts, history_gc_ts).max(tombstone_gc_ts);
    replica.watermarks.tombstone_gc_ts = tombstone_gc_ts;
    if replica.watermarks != before {
        replica.save(io);
    }
    txn_gc_ts
}
