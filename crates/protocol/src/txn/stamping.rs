//! The coordinator asks a majority of the hot home for stamps, and then proposes the votes itself.
//!
//! If it has handed ballot 0 to a chain that broke, the same round is phase 1 of the takeover ballot.

use std::sync::Arc;
use std::task::Poll;

use super::locking::Held;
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
        held: &Held,
        votes: &Votes,
        takes_over: bool,
    ) -> Self {
        let view = &held.view;
        let request = Request::Stamp { id, keys: votes.keys_in(&view.range).cloned().collect(), takes_over };
        let (ballot, call) = if takes_over {
            // Nobody knows which of the named replicas has failed.
            (Ballot::TAKEOVER, Call::everyone(cx, view, anchor, request))
        } else {
            let targets = held.holders_first(cx).into_iter().map(|member| (member.peer, request.clone()));
            (Ballot::default(), Call::hedged(cx, view, anchor, targets, view.majority()))
        };
        Self { ballot, call, gives_up_at: cx.io.now + cx.io.tuning.commit_timeout * 4 }
    }

    /// Gives the votes to propose, which are the chain's if those got anywhere, or nothing if it cannot tell.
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
