//! Finds the timestamp after which a new follower's changes begin.
//!
//! This node's clock will not do. A write that has been acknowledged may lie above it, and one that has yet to begin
//! may land below it. So the first round waits for the writers that have locks in the range, and hears the replicas'
//! clocks, which are then above every acknowledged write. The second round marks the highest of them. No writer waits.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::pace::count_if_wide;
use super::shared::SharedByFeeds;
use super::sweep::Sweep;
use crate::io::RequestId;
use crate::quorum::{Call, Context, HasCall, take_in_reply};
use crate::types::changes::{ChangeBatch, FollowError};
use crate::types::{Bug, Instant, KeyRange};
use crate::wire::{Reply, Request};

/// Only a few hundred followers begin at once, so those of no more segments than this need no further bound.
const FEW_SEGMENTS: usize = 32;

impl HasCall for (KeyRange, Call) {
    fn call(&self) -> &Call {
        &self.1
    }

    fn call_mut(&mut self) -> &mut Call {
        &mut self.1
    }
}

#[derive(Debug)]
pub(crate) struct Present {
    request: RequestId,
    range: KeyRange,
    deadline: Instant,
    is_admitted: bool,
    /// The keys whose replicas have yet to be asked in the first round, and those that have yet to answer.
    unasked: Vec<KeyRange>,
    calls: Vec<(KeyRange, Call)>,
    marking: Option<Sweep>,
}

impl Present {
    pub fn new(request: RequestId, range: KeyRange, deadline: Instant) -> Self {
        Self {
            request,
            unasked: vec![range.clone()],
            range,
            deadline,
            is_admitted: false,
            calls: Vec::new(),
            marking: None,
        }
    }

    pub fn advance(&mut self, cx: &mut Context, shared: &mut SharedByFeeds) -> Poll<()> {
        let result = if cx.io.sleep_until(self.deadline).is_ready() {
            Err(FollowError::Unavailable)
        } else {
            ready!(self.find(cx, shared))
        };
        shared.beginning -= 1;
        shared.answer(self.request, result.map(Arc::new));
        Poll::Ready(())
    }

    fn find(
        &mut self,
        cx: &mut Context,
        shared: &mut SharedByFeeds,
    ) -> Poll<Result<ChangeBatch, FollowError>> {
        if cx.io.planted(Bug::WatchFromOwnClock) {
            let at = cx.io.timestamp();
            return Poll::Ready(Ok(ChangeBatch { after: at, until: at, changes: Vec::new() }));
        }
        if !self.is_admitted {
            let is_known_to_be_wide = cx.peers.views.views_in(&self.range).nth(FEW_SEGMENTS).is_some();
            if is_known_to_be_wide && !shared.wide_beginnings.has_room(cx.io.now) {
                return Poll::Ready(Err(FollowError::Overloaded));
            }
            if let Some(segments) = ready!(count_if_wide(cx, &self.range, FEW_SEGMENTS)) {
                // It takes two rounds.
                shared.wide_beginnings.spend(cx.io.now, 2 * segments);
            }
            self.is_admitted = true;
        }
        ready!(self.hear_clocks(cx));
        let marking = self.marking.get_or_insert_with(|| {
            let at = cx.io.timestamp();
            Sweep::new(cx.io.now, self.range.clone(), at, at, false, false)
        });
        // A timestamp that has taken this long to mark is of no use, but another may be.
        marking.advance(cx).map(|swept| Ok(swept.ok().flatten().ok_or(FollowError::Unavailable)?.batch))
    }

    fn hear_clocks(&mut self, cx: &mut Context) -> Poll<()> {
        ready!(take_in_reply(cx, &mut self.calls));
        self.calls.retain_mut(|(range, call)| {
            match call.poll_majority(cx) {
                Poll::Pending => return true,
                Poll::Ready(Err(_)) => self.unasked.push(range.clone()),
                Poll::Ready(Ok(())) => {}
            }
            for reply in call.replies() {
                if let Reply::Settled { clock } = *reply {
                    cx.io.clock.hear(cx.io.now, clock);
                }
            }
            false
        });
        self.unasked.retain(|range| {
            let Poll::Ready(tiles) = cx.tile(range) else { return true };
            for tile in tiles {
                let request = Request::AwaitWriters { range: tile.range.clone() };
                let mut call = Call::everyone(cx, &tile.view, &tile.range.start, request);
                // This sets the call's timer.
                let _ = call.poll(cx);
                self.calls.push((tile.range, call));
            }
            false
        });
        if self.calls.is_empty() && self.unasked.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}
