//! A fence holds new writers back from a busy range, so that a reader can see it while nothing is written.
//!
//! A replica may drop a fence at any time. It then cannot show the fence's token when asked, and
//! the reader starts again. Fences cannot deadlock: once a fence knows the youngest
//! writer that was pending, it lets that one and all older ones through, and waits only for those.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use super::waiters::WaitingPrepare;
use crate::io::Io;
use crate::replica::state::Replica;
use crate::types::{Instant, KeyRange, RefusalReason, Timestamp};
use crate::wire::{Caller, FenceId, FenceToken, Prepare, TxnId, TxnPart, ViewRef};

/// In transactions.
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
struct Deferred {
    request: WaitingPrepare,
    /// Only the fences that stood when it came. Later ones count it as pending, so writers cannot starve.
    behind: Vec<FenceToken>,
}

#[derive(Debug, Default)]
pub(crate) struct Fences {
    pub active: Vec<Fence>,
    /// By transaction, because every decision looks here, and after a stall there are thousands.
    deferred: BTreeMap<TxnId, Vec<Deferred>>,
    /// Whether some deferred prepare may have come free.
    some_are_free: bool,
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
            return true;
        }
        let of_this_txn = self.deferred.entry(prepare.id).or_default();
        if of_this_txn.iter().all(|waiting| waiting.request.caller != caller) {
            let request = WaitingPrepare { caller, segment: replica.segment(), prepare: prepare.clone() };
            of_this_txn.push(Deferred { request, behind });
        }
        true
    }

    pub fn covers(&self, part: &TxnPart) -> bool {
        self.active.iter().any(|fence| part.writes_in(&fence.ranges))
    }

    pub fn is_deferring(&self, id: TxnId) -> bool {
        self.deferred.contains_key(&id)
    }

    pub fn deferred(&self) -> impl Iterator<Item = &Prepare> {
        self.deferred.values().flatten().map(|waiting| &*waiting.request.prepare)
    }

    /// Takes out the deferred prepares of a transaction that has been decided without them.
    pub fn withdraw(&mut self, id: TxnId, scope: &KeyRange) -> Vec<WaitingPrepare> {
        self.take_deferred(id..=id, |waiting| waiting.request.is_of(id, scope))
    }

    /// Takes out the deferred prepares that no fence holds any more, the oldest first.
    pub fn take_freed(&mut self) -> Vec<WaitingPrepare> {
        if !std::mem::take(&mut self.some_are_free) {
            return Vec::new();
        }
        self.take_deferred(.., |waiting| waiting.behind.is_empty())
    }

    fn take_deferred(
        &mut self,
        ids: impl RangeBounds<TxnId>,
        which: impl Fn(&Deferred) -> bool,
    ) -> Vec<WaitingPrepare> {
        let mut taken = Vec::new();
        let emptied = self.deferred.extract_if(ids, |_, of_one_txn| {
            taken.extend(of_one_txn.extract_if(.., |waiting| which(waiting)).map(|waiting| waiting.request));
            of_one_txn.is_empty()
        });
        emptied.for_each(drop);
        taken
    }

    /// Drops the fences that `doomed` picks, and returns the token of the first.
    pub fn drop_where(&mut self, doomed: impl Fn(&Fence) -> bool) -> Option<FenceToken> {
        let dropped: Vec<FenceToken> =
            self.active.extract_if(.., |fence| doomed(fence)).map(|fence| fence.token).collect();
        dropped.iter().for_each(|&token| self.let_through(token, Timestamp::MAX));
        dropped.first().copied()
    }

    pub fn let_through(&mut self, token: FenceToken, up_to: Timestamp) {
        let old_enough = self.deferred.iter_mut().take_while(|(id, _)| id.at <= up_to);
        for waiting in old_enough.flat_map(|(_, of_one_txn)| of_one_txn) {
            waiting.behind.retain(|&fence| fence != token);
            self.some_are_free = true;
        }
    }
}
