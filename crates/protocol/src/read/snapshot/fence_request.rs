//! A reader's request that a replica fence its ranges and choose a snapshot's timestamp for it.
//!
//! All readers of a range ask the same member first, so that they can share its fences.

use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::read::scan::Scan;
use crate::types::{Direction, Instant, KeyRange, Timestamp};
use crate::wire::{Reply, Request};

/// After so many failures the reader turns to the next member.
const FAILURES_PER_MEMBER: usize = 4;

#[derive(Debug)]
pub(super) struct FenceRequest {
    call: Call,
    deadline: Instant,
}

impl FenceRequest {
    /// Ready once the view to ask is known. `failures` counts this reader's earlier requests.
    pub fn send(cx: &mut Context, scans: &[Scan], failures: u32) -> Poll<Self> {
        let ranges: Vec<KeyRange> =
            scans.iter().filter(|scan| !scan.is_done()).map(|scan| scan.unread.clone()).collect();
        let Some(last) = ranges.iter().max_by_key(|range| &range.end) else { return Poll::Pending };
        let tile = match cx.peers.views.root_in(last) {
            Some(root) => root,
            None => ready!(cx.tile_ahead(last, Direction::Descending, 1)).swap_remove(0),
        };
        let mut members: Vec<_> = tile.view.peers().collect();
        members.sort_by_key(|peer| cx.avoids(peer.id));
        let member = members[failures as usize / FAILURES_PER_MEMBER % members.len()];
        let timeout =
            (cx.io.tuning.fence_timeout + 8 * cx.peers.detector.slow_round_trip()) * (2 + failures.min(16));
        let request = Request::FencedSnapshot { ranges, failures };
        let call = Call::each(cx, &tile.view, &tile.range.start, [(member, request)]);
        Poll::Ready(Self { call: call.with_timeout(timeout / 2), deadline: cx.io.now + timeout })
    }

    /// Returns nothing if the member has declined, failed or stayed silent, or if its view has been superseded.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        let is_superseded = self.call.poll(cx).is_err();
        if let Some(&Reply::FencedSnapshot(at)) = self.call.replies().next() {
            return Poll::Ready(Some(at));
        }
        if !is_superseded && self.call.heard_from().next().is_none() {
            ready!(cx.io.sleep_until(self.deadline));
        }
        Poll::Ready(None)
    }
}
