//! Finds out, without writing, whether a majority of each segment in a range has had room for renewals of leases.

use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::types::{KeyRange, Timestamp};
use crate::wire::{Reply, Request};

#[derive(Debug)]
pub(super) struct RoomCheck {
    range: KeyRange,
    since: Timestamp,
    /// One for each segment, once their views are known.
    calls: Vec<Call>,
}

impl RoomCheck {
    pub fn new(range: KeyRange, since: Timestamp) -> Self {
        Self { range, since, calls: Vec::new() }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<bool> {
        'views: loop {
            if self.calls.is_empty() {
                ready!(self.ask(cx));
            }
            let mut has_room = Poll::Ready(true);
            for call in &mut self.calls {
                if count_full(call) + call.view().majority() <= call.answers().count() {
                    continue;
                }
                if call.poll(cx).is_err() {
                    self.calls.clear();
                    continue 'views;
                }
                let full = count_full(call);
                if full > call.view().slack() {
                    return Poll::Ready(false);
                }
                if full + call.view().majority() > call.answers().count() {
                    has_room = Poll::Pending;
                    if full > 0 {
                        call.ask_all_reserves(cx);
                    }
                }
            }
            return has_room;
        }
    }

    fn ask(&mut self, cx: &mut Context) -> Poll<()> {
        for tile in ready!(cx.tile(&self.range)) {
            let nearest = cx.nearest_first(&tile.view, usize::from(cx.io.me.peer.id.0 as u16));
            let targets =
                nearest.into_iter().map(|member| (member.peer, Request::Room { since: self.since }));
            self.calls.push(Call::hedged(cx, &tile.view, &tile.range.start, targets, tile.view.majority()));
        }
        Poll::Ready(())
    }
}

fn count_full(call: &Call) -> usize {
    call.replies().filter(|reply| matches!(reply, Reply::NoRoom)).count()
}
