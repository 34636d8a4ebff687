//! A fence holds new writers back from a busy range, so that a reader can see it while nothing is written.
//!
//! A replica may drop a fence at any time. It then cannot show the fence's token when asked, and
//! the reader starts again. Fences cannot deadlock: once a fence knows the youngest
//! writer that was pending, it lets that one and all older ones through, and waits only for those.

use std::sync::Arc;

use super::waiters::WaitingPrepare;
use crate::io::Io;
use crate::replica::state::Replica;
use crate::types::{Instant, KeyRange, RefusalReason, Timestamp};
use crate::wire::{Caller, FenceId, FenceToken, Prepare, TxnId, TxnPart, ViewRef};

const MAX_DEFERRED: usize = 4096;

#[derive(Debug)]
pub(crate) struct Fence {
    pub id: FenceId,
    pub token: FenceToken,
    pub segment: ViewRef,
    pub ranges: Vec<KeyRange>,
    pub set_at: Instant,
    pub expires: Instant,
    /// Whether it has let the pending writers through.
    pub has_opened: bool,
}

/// A prepare that waits behind fences.
#[derive(Debug)]
pub(crate) struct Deferred {
    pub request: WaitingPrepare,
    /// Only the fences that stood when it came. Later ones count it as pending, so writers cannot starve.
    pub behind: Vec<FenceToken>,
}

#[derive(Debug, Default)]
pub(crate) struct Fences {
    pub active: Vec<Fence>,
    pub deferred: Vec<Deferred>,
    /// Whether some deferred prepare may have come free.
    pub some_are_free: bool,
    /// A fence that timed out has held the writers back for nothing, so no fence is set for as long again.
    pub backoff_until: Instant,
}

impl Fences {
    /// Returns whether the prepare has to wait.
    pub fn defer(&mut self, io: &mut Io, caller: Caller, replica: &Replica, prepare: &Arc<Prepare>) -> bool {
        let in_the_way = self.active.iter().filter(|fence| prepare.part.writes_in(&fence.ranges));
        let behind: Vec<FenceToken> = in_the_way.map(|fence| fence.token).collect();
        if behind.is_empty() {
            return false;
        }
        if self.deferred.len() >= MAX_DEFERRED {
            io.count_refusal(RefusalReason::ReplicaDeferredPrepares);
        } else if self.deferred.iter().all(|waiting| waiting.request.caller != caller) {
            let request = WaitingPrepare { caller, segment: replica.segment(), prepare: prepare.clone() };
            self.deferred.push(Deferred { request, behind });
        }
        true
    }

    pub fn covers(&self, part: &TxnPart) -> bool {
        self.active.iter().any(|fence| part.writes_in(&fence.ranges))
    }

    pub fn is_deferring(&self, id: TxnId) -> bool {
        self.deferred.iter().any(|waiting| waiting.request.prepare.id == id)
    }

    /// Takes out the deferred prepares of a transaction that has been decided without them.
    pub fn withdraw(&mut self, id: TxnId, scope: &KeyRange) -> impl Iterator<Item = WaitingPrepare> {
        self.deferred
            .extract_if(.., move |waiting| waiting.request.is_of(id, scope))
            .map(|waiting| waiting.request)
    }

    /// Drops the fences that `doomed` picks, and returns the token of the first.
    pub fn drop_where(&mut self, doomed: impl Fn(&Fence) -> bool) -> Option<FenceToken> {
        let dropped: Vec<FenceToken> =
            self.active.extract_if(.., |fence| doomed(fence)).map(|fence| fence.token).collect();
        dropped.iter().for_each(|&token| self.let_through(token, Timestamp::MAX));
        dropped.first().copied()
    }

    pub fn let_through(&mut self, token: FenceToken, up_to: Timestamp) {
        for waiting in self.deferred.iter_mut().filter(|waiting| waiting.request.prepare.id.at <= up_to) {
            waiting.behind.retain(|&fence| fence != token);
            self.some_are_free = true;
        }
    }
}
