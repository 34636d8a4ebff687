//! Frees the segments that a transaction has only read, if its outcome is slow to come.
//!
//! Once it has every lock and its timestamp is fixed, such a segment needs only to know that timestamp. It does what it would
//! do for a commit, which is to order later writers above it, and that does no harm if the transaction aborts.

use std::task::Poll;

use super::locking::Locked;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::{Instant, KeyRange, Timestamp};
use crate::wire::{Request, TxnId, Votes};

#[derive(Clone, Debug)]
pub(super) struct ReadLocks {
    id: TxnId,
    /// The only timestamp at which the transaction can commit.
    at: Timestamp,
    scopes: Vec<KeyRange>,
    due: Instant,
}

impl ReadLocks {
    /// Returns nothing if there are no such segments, or if the timestamp is for a sequencer to choose.
    pub fn of(io: &Io, id: TxnId, locked: &Locked, votes: &Votes) -> Option<Self> {
        let parts = locked.parts.iter().map(|locked| &locked.prepare.part);
        let only_read = parts.filter(|part| part.only_reads());
        let scopes = Vec::from_iter(only_read.map(|part| part.scope.clone()));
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
