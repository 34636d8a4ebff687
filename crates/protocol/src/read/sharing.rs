//! One reading for all who want the same page of a range that is being written all the time.
//!
//! Such a page takes three rounds of its replicas, who are the ring's busiest nodes already. So a node that
//! has read one asks a replica at its own site the next time. That replica lets callers gather for a moment
//! and reads once, beginning after the last of them has come, which makes the answer right for each.
//!
//! This file is the caller's side. The replica's is `SharedPage`.

use std::task::Poll;
use std::time::Duration;

use super::round::timeout;
use crate::quorum::{Call, Context};
use crate::types::{Answer, Direction, Effect, Instant, NodeId, Outcome, Page, Read, Transaction};
use crate::wire::{Reply, Request};

/// Between these, callers gather for a third of a round trip: the longer the reading, the less they feel it.
pub(crate) const SHORTEST_GATHERING: Duration = Duration::from_millis(8);
pub(crate) const LONGEST_GATHERING: Duration = Duration::from_millis(14);

/// All that the transaction does, if that is to read one page as it is now.
pub(crate) fn only_page(transaction: &Transaction) -> Option<&Read> {
    transaction.only_read().filter(|read| read.at.is_none() && read.limit.is_some())
}

/// A read that has been left to one of the page's replicas.
#[derive(Debug)]
pub(crate) struct SharedPageCall {
    read: Read,
    sharer: NodeId,
    call: Call,
    began: Instant,
    gives_up_at: Instant,
}

impl SharedPageCall {
    /// Gives nothing unless the page is popular.
    pub fn begin(cx: &mut Context, transaction: &Transaction) -> Option<Self> {
        let read = only_page(transaction).filter(|read| cx.peers.popular_pages.contains(cx.io.now, read))?;
        Self::ask(cx, read.clone(), cx.io.now + timeout(cx))
    }

    /// All at one site ask the same replica. Even a distant one is better than each reading for itself.
    fn ask(cx: &mut Context, read: Read, gives_up_at: Instant) -> Option<Self> {
        let Poll::Ready(tiles) = cx.tile(&read.range) else { return None };
        let tile = if read.direction == Direction::Ascending { tiles.first() } else { tiles.last() }?;
        let nearest = cx.nearest_first(&tile.view, 0);
        let server = tile.view.members.iter().filter(|member| member.location.site == cx.io.location.site);
        let sharer = server
            .chain(nearest)
            .find(|member| !cx.peers.detector.is_doubtful(cx.io.now, member.peer.id))?
            .peer;
        let call =
            Call::each(cx, &tile.view, &tile.range.start, [(sharer, Request::SharePage(read.clone()))]);
        Some(Self {
            read,
            sharer: sharer.id,
            call: call.with_timeout(timeout(cx)),
            began: cx.io.now,
            gives_up_at,
        })
    }

    /// Gives nothing if the caller has to read for itself after all.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Answer>> {
        if cx.io.sleep_until(self.gives_up_at).is_ready() || self.call.poll(cx).is_err() {
            return Poll::Ready(None);
        }
        if let Some(&Reply::SharedPage { at, ref page, was_shared }) = self.call.replies().next() {
            cx.peers.popular_pages.note_wait(cx.io.now - self.began);
            if was_shared {
                cx.peers.popular_pages.note(cx.io.now, &self.read);
            }
            let outcome = Outcome { conditions_held: true, effects: vec![Effect::Read(Page::clone(page))] };
            return Poll::Ready(Some(Answer { timestamp: at, outcome }));
        }
        if self.call.heard_from().next().is_some() {
            return Poll::Ready(None);
        }
        if !self.is_deserted(cx) {
            return Poll::Pending;
        }
        match Self::ask(cx, self.read.clone(), self.gives_up_at) {
            Some(call) => *self = call,
            None => return Poll::Ready(None),
        }
        self.advance(cx)
    }

    /// Whether the sharer is overdue, and has been silent for a while. One that is merely slow keeps its callers.
    fn is_deserted(&self, cx: &mut Context) -> bool {
        let Some(wait) = cx.peers.popular_pages.usual_wait.map(|usual| usual + SHORTEST_GATHERING) else {
            return false;
        };
        let is_overdue = cx.io.sleep_until(self.began + wait).is_ready() && self.sharer != cx.io.me.peer.id;
        if is_overdue {
            cx.peers.detector.note_waiting(cx.io.now, self.sharer, self.began + wait / 4);
        }
        is_overdue && cx.peers.detector.is_doubtful(cx.io.now, self.sharer)
    }
}
