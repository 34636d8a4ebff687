//! Prepares that wait for a lock (wait-die: Rosenkrantz, Stearns and Lewis, 1978).
//!
//! If every prepare that met a lock were refused, many writers of one key would split its replicas between them again
//! and again, and none would get a majority. So a transaction waits for its juniors, and they are refused the keys
//! that it is waiting for. Such waits form no cycle by themselves, but can through a reader's fence, so each lasts
//! about one commit at most.
//!
//! To the rest of the protocol a waiting prepare is one that the network has yet to deliver.

use std::sync::Arc;
use std::time::Duration;

use crate::io::Io;
use crate::types::{Instant, KeyRange};
use crate::wire::{Caller, Prepare, Reply, TxnId, ViewRef};

const MAX_WAITERS: usize = 1024;

/// A prepare that waits for a lock or a fence.
#[derive(Debug)]
pub(crate) struct WaitingPrepare {
    pub caller: Caller,
    pub segment: ViewRef,
    pub prepare: Arc<Prepare>,
}

impl WaitingPrepare {
    pub(in crate::replica) fn is_of(&self, id: TxnId, scope: &KeyRange) -> bool {
        self.prepare.id == id && self.prepare.part.scope.overlaps(scope)
    }
}

#[derive(Debug)]
struct LockWaiter {
    request: WaitingPrepare,
    /// The transaction that it waits for, or `None` once that has released its locks.
    behind: Option<TxnId>,
    since: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Waiters {
    waiting: Vec<LockWaiter>,
    some_are_free: bool,
}

impl Waiters {
    /// Returns whether there was room.
    pub fn add(&mut self, now: Instant, request: WaitingPrepare, behind: TxnId) -> bool {
        self.waiting.retain(|waiter| waiter.request.caller != request.caller);
        let has_room = self.waiting.len() < MAX_WAITERS;
        if has_room {
            self.waiting.push(LockWaiter { request, behind: Some(behind), since: now });
        }
        has_room
    }

    pub fn note_release(&mut self, holder: TxnId) {
        for waiter in &mut self.waiting {
            if waiter.behind == Some(holder) {
                waiter.behind = None;
                self.some_are_free = true;
            }
        }
    }

    /// Takes out the prepares of a transaction that has been decided without them.
    pub fn withdraw(&mut self, id: TxnId, scope: &KeyRange) -> impl Iterator<Item = WaitingPrepare> {
        self.waiting
            .extract_if(.., move |waiter| waiter.request.is_of(id, scope))
            .map(|waiter| waiter.request)
    }

    pub fn has_senior_rival(&self, prepare: &Prepare) -> bool {
        let mut waiting = self.waiting.iter().map(|waiter| &waiter.request.prepare);
        waiting
            .any(|other| other.seniority() < prepare.seniority() && other.part.conflicts_with(&prepare.part))
    }

    pub fn refuse_stale(&mut self, io: &mut Io, longest: Duration) {
        let now = io.now;
        self.refuse(io, |waiter| now - waiter.since >= longest);
    }

    /// Refuses the waiters that write in a new fence's ranges. The fence may be waiting for them at another replica,
    /// and would hold them back here once they were free.
    pub fn refuse_fenced(&mut self, io: &mut Io, ranges: &[KeyRange]) {
        self.refuse(io, |waiter| waiter.request.prepare.part.writes_in(ranges));
    }

    fn refuse(&mut self, io: &mut Io, which: impl Fn(&LockWaiter) -> bool) {
        for waiter in self.waiting.extract_if(.., |waiter| which(waiter)) {
            io.reply(waiter.request.caller, Reply::Conflict(None));
        }
    }

    /// Those who may try again, the most senior first.
    pub fn take_freed(&mut self) -> Vec<WaitingPrepare> {
        if !std::mem::take(&mut self.some_are_free) {
            return Vec::new();
        }
        let freed = self.waiting.extract_if(.., |waiter| waiter.behind.is_none());
        let mut freed: Vec<_> = freed.map(|waiter| waiter.request).collect();
        freed.sort_by_key(|request| request.prepare.seniority());
        freed
    }
}
