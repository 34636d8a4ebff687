//! Prepares that wait for a lock (wait-die: Rosenkrantz, Stearns and Lewis, 1978).
//!
//! If every prepare that met a lock were refused, a crowd at one key would split its replicas again and again,
//! and nobody would get a majority. So a transaction waits for its juniors, who are refused the keys that it is
//! waiting for. Such waits form no circle, but one through a reader's fence can, so each lasts about one commit at most.
//!
//! To the rest of the protocol a waiting prepare is one that the network has yet to deliver.

use std::sync::Arc;
use std::time::Duration;

use crate::io::Io;
use crate::types::{Instant, KeyRange};
use crate::wire::{Caller, Prepare, Reply, SegmentRef, TxnId};

const MAX_WAITERS: usize = 1024;

/// A prepare that has been put aside.
#[derive(Debug)]
pub(crate) struct Postponed {
    pub caller: Caller,
    pub segment: SegmentRef,
    pub prepare: Arc<Prepare>,
}

impl Postponed {
    pub(super) fn is_of(&self, id: TxnId, scope: &KeyRange) -> bool {
        self.prepare.id == id && self.prepare.part.scope.overlaps(scope)
    }
}

#[derive(Debug)]
struct Waiter {
    postponed: Postponed,
    /// None once that transaction has let go.
    behind: Option<TxnId>,
    came: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Waiters {
    waiting: Vec<Waiter>,
    some_are_free: bool,
}

impl Waiters {
    /// Returns whether there was room.
    pub fn add(&mut self, now: Instant, postponed: Postponed, behind: TxnId) -> bool {
        self.waiting.retain(|waiter| waiter.postponed.caller != postponed.caller);
        let has_room = self.waiting.len() < MAX_WAITERS;
        self.waiting.extend(has_room.then_some(Waiter { postponed, behind: Some(behind), came: now }));
        has_room
    }

    pub fn note_release(&mut self, holder: TxnId) {
        for waiter in &mut self.waiting {
            self.some_are_free |= waiter.behind.take_if(|behind| *behind == holder).is_some();
        }
    }

    /// Takes out the prepares of a transaction that has been decided without them.
    pub fn withdraw(&mut self, id: TxnId, scope: &KeyRange) -> impl Iterator<Item = Postponed> {
        self.waiting
            .extract_if(.., move |waiter| waiter.postponed.is_of(id, scope))
            .map(|waiter| waiter.postponed)
    }

    pub fn has_senior_rival(&self, prepare: &Prepare) -> bool {
        let mut waiting = self.waiting.iter().map(|waiter| &waiter.postponed.prepare);
        waiting
            .any(|other| other.seniority() < prepare.seniority() && other.part.conflicts_with(&prepare.part))
    }

    pub fn refuse_stale(&mut self, io: &mut Io, longest: Duration) {
        let now = io.now;
        self.refuse(io, |waiter| now - waiter.came >= longest);
    }

    /// The fence may be waiting for them elsewhere, and would hold them back here once they were free.
    pub fn refuse_fenced(&mut self, io: &mut Io, ranges: &[KeyRange]) {
        self.refuse(io, |waiter| waiter.postponed.prepare.part.writes_in(ranges));
    }

    fn refuse(&mut self, io: &mut Io, which: impl Fn(&Waiter) -> bool) {
        for waiter in self.waiting.extract_if(.., |waiter| which(waiter)) {
            io.reply(waiter.postponed.caller, Reply::Conflict);
        }
    }

    /// Those who may try again, the most senior first.
    pub fn take_freed(&mut self) -> Vec<Postponed> {
        if !std::mem::take(&mut self.some_are_free) {
            return Vec::new();
        }
        let freed = self.waiting.extract_if(.., |waiter| waiter.behind.is_none());
        let mut freed: Vec<_> = freed.map(|waiter| waiter.postponed).collect();
        freed.sort_by_key(|postponed| postponed.prepare.seniority());
        freed
    }
}
