//! Finds out when a recovery last gave up writes in a range. Every view of an era says that, so no member need be asked.

use std::task::{Poll, ready};

use crate::io::RequestId;
use crate::quorum::{Context, Ended};
use crate::types::{Answer, Direction, Instant, KeyRange, Refusal, Timestamp};
use crate::wire::View;

const VIEWS_AT_ONCE: usize = 64;

#[derive(Debug)]
pub(crate) struct GivenUpQuery {
    request: RequestId,
    unseen: KeyRange,
    time_in: fn(&View) -> Timestamp,
    latest: Timestamp,
    deadline: Instant,
}

impl GivenUpQuery {
    pub fn new(
        request: RequestId,
        range: KeyRange,
        time_in: fn(&View) -> Timestamp,
        deadline: Instant,
    ) -> Self {
        Self { request, unseen: range, time_in, latest: Timestamp::ZERO, deadline }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Ended> {
        while !self.unseen.is_empty() && cx.io.sleep_until(self.deadline).is_pending() {
            let tiles =
                cx.peers.views.tile_ahead(&mut cx.io, &self.unseen, Direction::Ascending, VIEWS_AT_ONCE);
            for tile in ready!(tiles) {
                self.latest = self.latest.max((self.time_in)(&tile.view));
                self.unseen = self.unseen.around(&tile.range, Direction::Ascending).1;
            }
        }
        let result = if self.unseen.is_empty() {
            Ok(Answer::empty_at(self.latest))
        } else {
            Err(Refusal::Unavailable)
        };
        Poll::Ready(Ended { request: self.request, result, trace: None })
    }
}
