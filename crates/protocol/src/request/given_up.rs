//! Goes through the views of a range, for upkeep that needs no answer from their members.
//!
//! Every view of an era says when a recovery last gave up writes in it, for instance.

use std::task::{Poll, ready};

use crate::io::RequestId;
use crate::quorum::{Call, Context, Ended};
use crate::types::{Answer, Direction, Instant, KeyRange, Refusal, Timestamp};
use crate::wire::Request;

const VIEWS_AT_ONCE: usize = 64;

/// What to do with each view.
#[derive(Debug)]
pub(crate) enum Visit {
    /// Finds the last loss. A gap from orphans alone counts as no later than this.
    FindLoss(Timestamp),
    AddEpoch,
    Tell(Box<Request>),
}

#[derive(Debug)]
pub(crate) struct GivenUpQuery {
    request: RequestId,
    unseen: KeyRange,
    visit: Visit,
    found: Timestamp,
    deadline: Instant,
}

impl GivenUpQuery {
    pub fn new(request: RequestId, range: KeyRange, visit: Visit, deadline: Instant) -> Self {
        Self { request, unseen: range, visit, found: Timestamp::ZERO, deadline }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Ended> {
        while !self.unseen.is_empty() && cx.io.sleep_until(self.deadline).is_pending() {
            let tiles =
                cx.peers.views.tile_ahead(&mut cx.io, &self.unseen, Direction::Ascending, VIEWS_AT_ONCE);
            for tile in ready!(tiles) {
                match &self.visit {
                    Visit::FindLoss(last_drop) => {
                        let ancestry = &tile.view.ancestry;
                        self.found =
                            self.found.max(ancestry.lost_at()).max(ancestry.given_up_at.min(*last_drop));
                    }
                    Visit::AddEpoch => self.found.0 = self.found.0.wrapping_add(tile.view.epoch.0),
                    Visit::Tell(request) => {
                        Call::broadcast(&mut cx.io, &tile.view, &tile.range.start, (**request).clone())
                    }
                }
                self.unseen = self.unseen.around(&tile.range, Direction::Ascending).1;
            }
        }
        let result =
            if self.unseen.is_empty() { Ok(Answer::empty_at(self.found)) } else { Err(Refusal::Unavailable) };
        Poll::Ready(Ended { request: self.request, result, trace: None })
    }
}
