//! Has a majority of one view wait for the writers that are pending in a range, and then report their clocks.
//!
//! Their answers also prove that the earlier views of the segment are sealed. That a view has been chosen does not.

use std::sync::Arc;
use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::types::{Key, KeyRange, Timestamp};
use crate::wire::{Reply, Request, View};

#[derive(Debug)]
pub(super) struct Drain(Call);

impl Drain {
    /// With an empty range, the members answer at once.
    pub fn begin(cx: &mut Context, view: &Arc<View>, key: &Key, range: KeyRange) -> Self {
        Self(Call::everyone(cx, view, key, Request::AwaitWriters { range }))
    }

    pub fn view(&self) -> &View {
        self.0.view()
    }

    /// Gives the highest clock, or nothing if the view has been superseded.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        if ready!(self.0.poll_majority(cx)).is_err() {
            return Poll::Ready(None);
        }
        let mut highest = Timestamp::ZERO;
        for reply in self.0.replies() {
            let Reply::WritersSettled { clock } = *reply else { return Poll::Ready(None) };
            highest = highest.max(clock);
        }
        Poll::Ready(Some(highest))
    }
}
