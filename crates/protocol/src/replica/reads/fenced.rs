//! A replica's side of a fenced read: it sets the fence, waits for the pending writers, and releases it.

use std::time::Duration;

use super::parked::PendingReply;
use crate::io::Io;
use crate::replica::locks::fences::Fence;
use crate::replica::locks::table::ids;
use crate::replica::participant::Participant;
use crate::replica::state::Replica;
use crate::types::{Bug, Event, Instant, KeyRange, RefusalReason, Timestamp};
use crate::wire::{Caller, FenceId, FenceToken, Reply, TxnId};

/// For each segment, since one wide reader sets a fence in every segment of this node.
const MAX_FENCES: usize = 256;
const MAX_TIMEOUT: Duration = Duration::from_secs(3);

impl Participant {
    pub(in crate::replica) fn on_fence(
        &mut self,
        io: &mut Io,
        replica: &Replica,
        id: FenceId,
        ranges: Vec<KeyRange>,
        timeout: Duration,
    ) -> Reply {
        let pending =
            if io.planted(Bug::FenceIgnoresPending) { Vec::new() } else { self.pending_in(&ranges) };
        let youngest = pending.iter().map(|writer| writer.at).max().unwrap_or_default();

        let active = &mut self.fences.active;
        if let Some(fence) = active.iter().find(|fence| fence.id == id) {
            return Reply::Fenced { token: fence.token, youngest };
        }
        if active.iter().filter(|fence| fence.segment.key == replica.range.start).count() >= MAX_FENCES {
            io.count_refusal(RefusalReason::ReplicaFenceLimit);
            return Reply::NotServing;
        }
        if io.now < self.fences.backoff_until {
            io.count_refusal(RefusalReason::ReplicaFenceBackoff);
            return Reply::NotServing;
        }
        self.waiters.refuse_fenced(io, &ranges);
        let token = FenceToken(io.next_serial());
        if !io.planted(Bug::ReadWithoutFence) {
            let expires = io.now + timeout.min(MAX_TIMEOUT);
            active.push(Fence {
                id,
                token,
                segment: replica.segment(),
                ranges,
                set_at: io.now,
                expires,
                has_opened: false,
            });
        }
        Reply::Fenced { token, youngest }
    }

    /// The first half of a `SettleFence`: lets the pending writers through. The prepares that this frees must be served
    /// before the second half. It happens only once, since the reply that the reader counts may not have waited for
    /// prepares that a repeat would free.
    pub(in crate::replica) fn open_fence(&mut self, io: &Io, id: FenceId, up_to: Timestamp) {
        if let Some(fence) = self.fences.active.iter_mut().find(|fence| fence.id == id)
            && (!fence.has_opened || io.planted(Bug::FenceReopens))
        {
            fence.has_opened = true;
            let token = fence.token;
            self.fences.let_through(token, up_to);
        }
    }

    /// Answers once every writer in `ranges` that began no later than `up_to` has been decided.
    pub(in crate::replica) fn settle(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        ranges: &[KeyRange],
        up_to: Timestamp,
    ) {
        let mut awaited = self.pending_in(ranges);
        awaited.retain(|writer| writer.at <= up_to && !io.planted(Bug::FenceTimestampFromProposals));
        self.answer_when_decided(io, replica, caller, PendingReply::Settled, awaited);
    }

    /// The writers that hold locks in `ranges`, and those that may yet take some without meeting a new fence.
    fn pending_in(&self, ranges: &[KeyRange]) -> Vec<TxnId> {
        let mut pending = ids(ranges.iter().flat_map(|range| self.intents.writers_in(range)));
        let deferred = self.fences.deferred();
        pending.extend(deferred.filter(|prepare| prepare.part.writes_in(ranges)).map(|prepare| prepare.id));
        pending.sort();
        pending.dedup();
        pending
    }

    pub(in crate::replica) fn on_release(&mut self, io: &mut Io, caller: Caller, id: FenceId, at: Timestamp) {
        self.mark(io, at);
        let token = self.fences.drop_where(|fence| fence.id == id);
        self.reply_marked(io, caller, at, Reply::FenceReleased(token));
    }

    pub fn next_fence_expiry(&self) -> Instant {
        self.fences.active.iter().map(|fence| fence.expires).min().unwrap_or(Instant::NEVER)
    }

    pub fn drop_expired_fences(&mut self, io: &mut Io) {
        let expired = self.fences.active.iter().filter(|fence| fence.expires <= io.now);
        if let Some(longest) = expired.map(|fence| fence.expires - fence.set_at).max() {
            self.fences.backoff_until = io.now + longest;
            self.fences.drop_where(|fence| fence.expires <= io.now);
            io.count(Event::FenceDropped);
        }
    }
}
