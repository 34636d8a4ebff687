//! Proposes a transaction's votes to its managers at ballot 0, which needs no phase 1.
//!
//! That ballot belongs to the coordinator, unless the transaction names a sequencer.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::locking::Bystanders;
use crate::quorum::{Call, Context};
use crate::types::Key;
use crate::wire::{Ballot, Reply, Request, TxnId, Votes};

/// A recovery has begun or the transaction is too old, so only a higher ballot can tell the outcome.
#[derive(Debug)]
pub(super) struct Refused;

#[derive(Debug)]
pub(super) struct Proposing {
    id: TxnId,
    anchor: Key,
    votes: Arc<Votes>,
    /// The managers that are asked only if the others decline or are slow.
    reserves: Bystanders,
    call: Option<Call>,
}

impl Proposing {
    pub fn new(id: TxnId, anchor: Key, votes: Arc<Votes>, reserves: Bystanders) -> Self {
        Self { id, anchor, votes, reserves, call: None }
    }

    pub fn lacks_view(&self) -> bool {
        self.call.is_none()
    }

    /// Succeeds once a majority of one view has accepted the votes.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<(), Refused>> {
        loop {
            let Some(call) = &mut self.call else {
                let view = ready!(cx.view_of(&self.anchor));
                let request = Request::AcceptVotes {
                    id: self.id,
                    ballot: Ballot::default(),
                    votes: self.votes.clone(),
                };
                let timeout = cx.io.tuning.commit_timeout;
                let reserves = std::mem::take(&mut self.reserves);
                self.call = Some(if reserves.is_empty() {
                    Call::everyone(cx, &view, &self.anchor, request).with_timeout(timeout)
                } else {
                    Call::thrifty(cx, &view, &self.anchor, request, &reserves, timeout)
                });
                continue;
            };
            let polled = call.poll_majority(cx);
            if call.replies().any(|reply| !matches!(reply, Reply::AcceptedVotes)) {
                return Poll::Ready(Err(Refused));
            }
            if ready!(polled).is_ok() {
                return Poll::Ready(Ok(()));
            }
            self.call = None;
        }
    }
}
