//! The coordinator asks a majority of a hot anchor for stamps, before it proposes the votes itself.
//!
//! If it had handed ballot 0 to a chain that broke, the same round is also phase 1 of its takeover ballot.

use std::sync::Arc;
use std::task::Poll;

use super::locking::LockedPart;
use crate::quorum::{Call, Context};
use crate::types::{Instant, Key};
use crate::wire::{Ballot, Reply, Request, TxnId, Votes};

#[derive(Debug)]
pub(super) struct Stamping {
    pub ballot: Ballot,
    call: Call,
    gives_up_at: Instant,
}

impl Stamping {
    pub fn begin(
        cx: &mut Context,
        id: TxnId,
        anchor: &Key,
        part: &LockedPart,
        votes: &Votes,
        takes_over: bool,
    ) -> Self {
        let view = &part.view;
        let request = Request::Stamp { id, keys: votes.keys_in(&view.range).cloned().collect(), takes_over };
        let (ballot, call) = if takes_over {
            // Nobody knows which of the named replicas has failed.
            (Ballot::TAKEOVER, Call::everyone(cx, view, anchor, request))
        } else {
            let targets = part.holders_first(cx).into_iter().map(|member| (member.peer, request.clone()));
            (Ballot::default(), Call::hedged(cx, view, anchor, targets, view.majority()))
        };
        Self { ballot, call, gives_up_at: cx.io.now + cx.io.tuning.commit_timeout * 4 }
    }

    /// Returns the votes to propose, or nothing if no majority has stamped. If a manager has already accepted the
    /// chain's votes, those must be proposed again.
    pub fn advance(&mut self, cx: &mut Context, votes: &mut Arc<Votes>) -> Poll<Option<Arc<Votes>>> {
        let polled = self.call.poll_majority(cx);
        let mut found = None;
        for reply in self.call.replies() {
            let Reply::Stamped { stamp, accepted } = reply else { return Poll::Ready(None) };
            found = found.or(accepted.clone());
            Arc::make_mut(votes).take_stamp(&cx.io, &self.call.view().range, *stamp);
        }
        match polled {
            Poll::Ready(Ok(())) => Poll::Ready(found.or_else(|| Some(votes.clone()))),
            Poll::Pending if cx.io.sleep_until(self.gives_up_at).is_pending() => Poll::Pending,
            _ => Poll::Ready(None),
        }
    }
}
