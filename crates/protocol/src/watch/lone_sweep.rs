//! One sweep for a caller that chooses its own ranges and span, as a following backup does. Nothing of it is shared or kept.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::shared::SharedByFeeds;
use super::sweep::Sweep;
use crate::io::{Io, RequestId};
use crate::quorum::Context;
use crate::types::Instant;
use crate::types::changes::{FollowError, SweepRequest};

#[derive(Debug)]
pub(crate) struct LoneSweep {
    request: RequestId,
    deadline: Instant,
    sweep: Sweep,
}

impl LoneSweep {
    /// Gives nothing while this node's clock has not passed the beginning of the span.
    pub fn new(io: &mut Io, request: RequestId, wanted: SweepRequest, deadline: Instant) -> Option<Self> {
        let SweepRequest { ranges, after, until } = wanted;
        let goal = until.min(io.timestamp());
        (after < goal).then(|| Self {
            request,
            deadline,
            sweep: Sweep::new(io.now, ranges, after, goal, false, false),
        })
    }

    pub fn advance(&mut self, cx: &mut Context, shared: &mut SharedByFeeds) -> Poll<()> {
        let result = match cx.io.sleep_until(self.deadline) {
            Poll::Pending => {
                ready!(self.sweep.advance(cx)).map(|swept| swept.expect("it is not frugal").batch)
            }
            Poll::Ready(()) => Err(FollowError::Unavailable),
        };
        shared.answer(self.request, result.map(Arc::new));
        Poll::Ready(())
    }
}
