//! Proposes one step in the life of a cover, until the segment's view has taken it or no longer allows it.

use std::task::{Poll, ready};

use crate::membership::{CoverStep, ViewChange, ViewChangeEnd, ViewProposal};
use crate::quorum::Context;
use crate::types::{Instant, Key};
use crate::wire::Ballot;

#[derive(Debug)]
pub(super) struct Stepping {
    key: Key,
    step: CoverStep,
    change: Option<Box<ViewChange>>,
    rival: Ballot,
    not_before: Instant,
}

impl Stepping {
    /// The step is for the segment that holds `key`.
    pub fn new(key: Key, step: CoverStep) -> Self {
        Self { key, step, change: None, rival: Ballot::default(), not_before: Instant(0) }
    }

    /// That it is ready proves nothing, since it judges by a cached view.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            if let Some(change) = &mut self.change {
                let end = ready!(change.advance(cx));
                self.change = None;
                if let ViewChangeEnd::Outbid(rival) = end {
                    self.rival = rival;
                }
                self.pause(cx);
            }
            let view = ready!(cx.view_of(&self.key));
            if self.step.applied_to(&view).is_none() {
                return Poll::Ready(());
            }
            if cx.io.sleep_until(self.not_before).is_pending() {
                // The view that was just chosen is still on its way to this node.
                cx.peers.views.waiting.insert(cx.io.running.task);
                return Poll::Pending;
            }
            let proposal = ViewProposal::Cover(self.step.clone());
            self.change =
                ViewChange::begin_as_outsider(cx, &view, &self.key, self.rival, proposal).map(Box::new);
            if self.change.is_none() {
                cx.peers.views.look_up(cx.io.now, &self.key);
                self.pause(cx);
            }
        }
    }

    /// The members' own proposals matter more, so this waits longer than they do after meeting a rival.
    fn pause(&mut self, cx: &mut Context) {
        let tick = cx.io.tuning.probe_interval;
        self.not_before = cx.io.now + tick + cx.io.jitter(tick);
    }
}
