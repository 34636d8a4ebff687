//! Finds a timestamp at which to cut the transactions that one view stamps.
//!
//! Each member's frontier is the highest timestamp that it has been asked to accept, or told of a cut. Together the
//! frontiers are a register, which is read at a majority and written back to one. Reading it covers every
//! transaction and every other cut that had taken effect when the read began. Writing it back makes this cut take
//! effect: every transaction that it covers holds its locks by then, and no later reader can cut below one, even if
//! it is still undecided. `docs/protocol/reads.md` has the whole argument.
//!
//! A member that has reported the highest frontier need not be told. That is usually the farthest, which got the
//! request last, so the write-back seldom leaves the reader's site.

use std::task::{Poll, ready};

use crate::quorum::{Answered, Call, Context};
use crate::read::round::timeout;
use crate::types::{Instant, NodeId, Timestamp};
use crate::wire::{Reply, Request, ViewRef};

#[derive(Debug)]
pub(super) struct Cut {
    pub stamper: ViewRef,
    at: Timestamp,
    /// The members whose frontiers have reached `at`. It is unknown until a majority has been read.
    up_to_date: Option<Vec<NodeId>>,
    call: Option<Call>,
    /// The ranges may be readable although their stamper is out of reach.
    gives_up_at: Instant,
}

impl Cut {
    /// Each of `calls` must have its majority. If one of them went to the stamper, that saves a round.
    pub fn new<'a>(
        cx: &Context,
        stamper: ViewRef,
        at: Timestamp,
        mut calls: impl Iterator<Item = &'a Call>,
    ) -> Self {
        let gives_up_at = cx.io.now + timeout(cx);
        let first_round = calls.find(|call| call.view().name() == stamper);
        let mut cut = Self { stamper, at, up_to_date: None, call: None, gives_up_at };
        if let Some(call) = first_round {
            cut.cover(call);
        }
        cut
    }

    /// Returns nothing if the stamper's view has been superseded, or does not answer in time.
    pub fn advance(&mut self, cx: &mut Context, asks_all: bool) -> Poll<Option<Timestamp>> {
        while cx.io.sleep_until(self.gives_up_at).is_pending() {
            if let Some(call) = &mut self.call {
                let needed = call.view().majority() - self.up_to_date.as_ref().map_or(0, Vec::len);
                if ready!(call.poll_count(cx, needed)).is_err() || call.view().name() != self.stamper {
                    break;
                }
                if self.up_to_date.is_some() {
                    return Poll::Ready(Some(self.at));
                }
            }
            if let Some(call) = self.call.take() {
                self.cover(&call);
            }
            let view = ready!(cx.view_of(&self.stamper.key));
            let up_to_date = self.up_to_date.as_deref().unwrap_or_default();
            if view.epoch > self.stamper.epoch {
                break;
            } else if up_to_date.len() >= view.majority() {
                return Poll::Ready(Some(self.at));
            }
            // If our view is older than the stamper's, the answers will bring the newer one.
            let members = cx.nearest_first(&view, self.at.0 as usize % view.members.len());
            let behind = members.iter().filter(|member| !up_to_date.contains(&member.peer.id));
            let targets = behind.map(|member| (member.peer, Request::RaiseFrontier { at: self.at }));
            self.call = Some(if asks_all {
                Call::each(cx, &view, &self.stamper.key, targets)
            } else {
                Call::hedged(cx, &view, &self.stamper.key, targets, view.majority() - up_to_date.len())
            });
        }
        Poll::Ready(None)
    }

    /// Raises the cut to the highest frontier among a majority's answers, and notes which members are there already.
    fn cover(&mut self, call: &Call) {
        self.at = call.answers().map(frontier).fold(self.at, Timestamp::max);
        let up_to_date = call.answers().filter(|answered| frontier(answered) == self.at);
        self.up_to_date = Some(up_to_date.map(|answered| answered.from.peer.id).collect());
    }
}

fn frontier(answered: &Answered) -> Timestamp {
    match &answered.reply {
        Reply::StampedWriters { frontier, .. } | Reply::Frontier { frontier } => *frontier,
        Reply::Readout(readout) => readout.frontier,
        _ => Timestamp::ZERO,
    }
}
