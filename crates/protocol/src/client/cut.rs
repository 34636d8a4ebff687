//! Finds a timestamp at which to cut the transactions that one view stamps.
//!
//! The members' frontiers are a register, which is read at a majority and written back to one.
//! Reading it covers every transaction and every other cut that had taken effect when the read began.
//! Writing it back makes this cut take effect: all that it covers holds its locks by then, and no
//! later reader can miss it, although it may not be decided yet.

use std::task::{Poll, ready};

use crate::message::{Reply, Request};
use crate::runtime::{Call, Context};
use crate::segment::SegmentRef;
use crate::time::{Instant, Timestamp};

#[derive(Debug)]
pub(super) struct Cut {
    pub stamper: SegmentRef,
    at: Timestamp,
    covers_frontier: bool,
    call: Option<Call>,
    /// The ranges may be readable although their stamper is out of reach.
    gives_up_at: Instant,
}

impl Cut {
    /// `calls` have their majorities. If one of them went to the stamper, that saves a round.
    pub fn new<'a>(
        cx: &Context,
        stamper: SegmentRef,
        at: Timestamp,
        mut calls: impl Iterator<Item = &'a Call>,
    ) -> Self {
        let frontier = calls.find(|call| call.view().name() == stamper).map(frontier);
        Self {
            stamper,
            at: at.max(frontier.unwrap_or_default()),
            covers_frontier: frontier.is_some(),
            call: None,
            gives_up_at: cx.now + cx.tuning.commit_patience + 4 * cx.detector.slow_round_trip(),
        }
    }

    /// Gives nothing if the view is over, or silent.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        while !cx.reached(self.gives_up_at) {
            if let Some(call) = &mut self.call {
                if ready!(call.poll_majority(cx)).is_err() || call.view().name() != self.stamper {
                    break;
                }
                if self.covers_frontier || frontier(call) <= self.at {
                    return Poll::Ready(Some(self.at));
                }
                (self.at, self.covers_frontier, self.call) = (frontier(call), true, None);
            }
            let view = ready!(cx.view_of(&self.stamper.key));
            if view.epoch > self.stamper.epoch {
                break;
            }
            // If our view is older than the stamper's, the answers will bring the newer one.
            let members = cx.nearest_first(&view, self.at.0 as usize % view.members.len());
            let targets = members.iter().map(|member| (member.peer, Request::Mark { at: self.at }));
            self.call = Some(Call::hedged(cx, &view, &self.stamper.key, targets, view.majority()));
        }
        Poll::Ready(None)
    }
}

fn frontier(call: &Call) -> Timestamp {
    let reported = |reply: &Reply| match reply {
        Reply::Stamping { frontier, .. } | Reply::Marked { frontier } => *frontier,
        Reply::Readout(readout) => readout.frontier,
        _ => Timestamp::ZERO,
    };
    call.replies().map(reported).max().unwrap_or_default()
}
