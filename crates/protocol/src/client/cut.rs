//! Finds a timestamp at which to cut the transactions that one view stamps.
//!
//! It is at least the highest that a majority of the view has accepted, so it covers every one that
//! had taken effect when the read began. And it is marked at a majority, so every one that it
//! covers holds all its locks by the time the cut is known.

use std::task::{Poll, ready};

use crate::message::{Reply, Request};
use crate::runtime::{Call, Context};
use crate::segment::{Member, SegmentRef};
use crate::time::Timestamp;

#[derive(Debug)]
pub(super) struct Cut {
    pub stamper: SegmentRef,
    at: Timestamp,
    covers_accepted: bool,
    call: Option<Call>,
}

impl Cut {
    /// `calls` have their majorities. If one of them went to the stamper, that saves a round.
    pub fn new<'a>(stamper: SegmentRef, at: Timestamp, mut calls: impl Iterator<Item = &'a Call>) -> Self {
        let accepted = calls.find(|call| call.view().name() == stamper).map(highest_accepted);
        Self {
            stamper,
            at: at.max(accepted.unwrap_or_default()),
            covers_accepted: accepted.is_some(),
            call: None,
        }
    }

    /// Gives nothing if the view is over.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        loop {
            if let Some(call) = &mut self.call {
                if ready!(call.poll_majority(cx)).is_err() || call.view().name() != self.stamper {
                    return Poll::Ready(None);
                }
                if std::mem::replace(&mut self.covers_accepted, true) {
                    return Poll::Ready(Some(self.at));
                }
                self.at = self.at.max(highest_accepted(call));
                self.call = None;
            }
            let view = ready!(cx.view_of(&self.stamper.key));
            cx.clock.hear(cx.now, self.at);
            let has_passed =
                |member: &&Member| member.peer.id == cx.me.peer.id || cx.detector.clock_of(member) >= self.at;
            if view.epoch > self.stamper.epoch {
                return Poll::Ready(None);
            }
            if self.covers_accepted
                && view.name() == self.stamper
                && view.members.iter().filter(has_passed).count() >= view.majority()
            {
                return Poll::Ready(Some(self.at));
            }
            // If our view is older than the stamper's, the answers will bring the newer one.
            let members =
                cx.detector.nearest_first(cx.now, cx.me.peer, &view, self.at.0 as usize % view.members.len());
            let targets = members.iter().map(|member| (member.peer, Request::Mark { at: self.at }));
            self.call = Some(Call::hedged(cx, &view, &self.stamper.key, targets, view.majority()));
        }
    }
}

fn highest_accepted(call: &Call) -> Timestamp {
    let accepted = |reply: &Reply| match reply {
        Reply::Stamping { highest_accepted, .. } | Reply::Marked { highest_accepted } => *highest_accepted,
        Reply::Readout(readout) => readout.highest_accepted,
        _ => Timestamp::ZERO,
    };
    call.replies().map(accepted).max().unwrap_or_default()
}
