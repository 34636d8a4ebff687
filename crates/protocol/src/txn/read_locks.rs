//! Frees the keys that a transaction has only read, if its outcome is slow to come.
//!
//! Once it has every lock and its timestamp is fixed, their segment needs only to know that timestamp. It does what it would
//! do for a commit, which is to order later writers above it, and that does no harm if the transaction aborts.
//!
//! A coordinator may die before it has said so. So it has a majority confirm revocable locks, and mark the timestamp, before it
//! proposes the commit. A replica can then let go of such a lock by itself: either it has marked, or it will never confirm.

use std::task::{Poll, ready};
use std::time::Duration;

use super::locking::{Locked, LockedPart};
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::{Instant, KeyRange, NodeId, Timestamp};
use crate::wire::{Reply, Request, TxnId, Votes};

#[derive(Clone, Debug)]
pub(super) struct ReadLocks {
    id: TxnId,
    /// The only timestamp at which the transaction can commit.
    at: Timestamp,
    scopes: Vec<KeyRange>,
    due: Instant,
}

impl ReadLocks {
    /// Returns nothing if only the anchor has such keys, or if the timestamp is for a sequencer to choose.
    pub fn of(io: &Io, id: TxnId, locked: &Locked, votes: &Votes) -> Option<Self> {
        let parts = locked.parts.iter().map(|locked| &locked.prepare.part);
        let read = parts.filter(|part| part.has_read_locks() && !part.scope.contains(locked.anchor()));
        let scopes = Vec::from_iter(read.map(|part| part.scope.clone()));
        // Its residue may have raised it above every replica's proposal.
        let at = votes.timestamp()?;
        let due = io.now + io.tuning.commit_timeout;
        (locked.stamper().is_none() && !scopes.is_empty()).then_some(Self { id, at, scopes, due })
    }

    /// Nobody confirms a release, so it is repeated until the outcome is known.
    pub fn advance(&mut self, cx: &mut Context) {
        if cx.io.sleep_until(self.due).is_pending() {
            return;
        }
        self.due = cx.io.now + 4 * cx.io.tuning.commit_timeout;
        cx.io.wake_at(self.due);
        for scope in &self.scopes {
            let Poll::Ready(tiles) = cx.tile(scope) else { continue };
            for tile in tiles {
                let request = Request::ReleaseReads { id: self.id, scope: tile.range.clone(), at: self.at };
                Call::broadcast(&mut cx.io, &tile.view, &tile.range.start, request);
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Confirmation {
    at: Timestamp,
    /// To tell anybody a raised timestamp before it has come would push the ring's time ahead.
    begins_at: Instant,
    calls: Vec<Call>,
}

impl Confirmation {
    /// Returns nothing if no lock is revocable.
    pub fn of(io: &mut Io, locked: &Locked, votes: &Votes) -> Option<Self> {
        let at = revocable(locked).next().and(votes.timestamp())?;
        let to_come = Duration::from_micros(at.0.saturating_sub(io.timestamp().0));
        Some(Self {
            at,
            begins_at: io.now + to_come.min(locked.id().residue().max_raise()),
            calls: Vec::new(),
        })
    }

    /// Ready with whether the transaction may commit.
    pub fn advance(&mut self, cx: &mut Context, locked: &Locked) -> Poll<bool> {
        ready!(cx.io.sleep_until(self.begins_at));
        let timeout = cx.io.tuning.commit_timeout;
        if self.calls.is_empty() {
            for LockedPart { prepare, view, holders, .. } in revocable(locked) {
                let request = Request::ConfirmReads { id: prepare.id, at: self.at };
                let targets = holders.iter().map(|(peer, _)| (*peer, request.clone()));
                self.calls
                    .push(Call::each(cx, view, &prepare.part.scope.start, targets).with_timeout(timeout / 2));
            }
        }
        let mut is_confirmed = true;
        for (call, LockedPart { view, holders, .. }) in self.calls.iter_mut().zip(revocable(locked)) {
            // A late copy of the prepare may have been granted again, after somebody else's write.
            let confirms = |from: NodeId, reply: &Reply| {
                let Reply::LockedSince(Some(since)) = *reply else { return false };
                holders.iter().any(|(peer, vote)| peer.id == from && since <= vote.at)
            };
            let has_majority = |call: &Call| {
                call.answers().filter(|it| confirms(it.from.peer.id, &it.reply)).count() >= view.majority()
            };
            let is_superseded = !has_majority(call) && call.poll(cx).is_err();
            if !has_majority(call) {
                is_confirmed = false;
                if is_superseded
                    || call.answers().count() == holders.len()
                    || cx.io.sleep_until(self.begins_at + timeout + cx.overrun_in(view, 1)).is_ready()
                {
                    return Poll::Ready(false);
                }
            }
        }
        if is_confirmed { Poll::Ready(true) } else { Poll::Pending }
    }
}

fn revocable(locked: &Locked) -> impl Iterator<Item = &LockedPart> {
    locked.parts.iter().filter(|part| part.prepare.is_revocable)
}
