//! Shares one read among all who want the same page of a range that is being written all the time.
//!
//! Such a page takes a trip to the sequencer and a round of its replicas, which are the ring's busiest nodes already. So a node that has
//! read one asks a replica at its own site the next time. That replica collects callers for a moment and then reads
//! once. It begins after the last caller has come, which makes the answer right for each.
//!
//! This file is the caller's side. The replica's is `request/shared_page.rs`.

use std::task::Poll;
use std::time::Duration;

use super::round::timeout;
use crate::quorum::{Call, Context};
use crate::types::{Answer, Effect, Instant, NodeId, Outcome, Page, Read, Transaction};
use crate::wire::{Reply, Request};

/// A replica begins one read in a third of a round trip at most, within these bounds. A longer read can afford a longer
/// wait.
pub(crate) const MIN_GATHERING: Duration = Duration::from_millis(8);
pub(crate) const MAX_GATHERING: Duration = Duration::from_millis(14);

/// The transaction's read, if all that it does is to read one page as it is now.
pub(crate) fn only_page(transaction: &Transaction) -> Option<&Read> {
    transaction.only_read().filter(|read| read.at.is_none() && read.limit.is_some())
}

/// A read that has been left to one of the page's replicas.
#[derive(Debug)]
pub(crate) struct SharedPageCall {
    read: Read,
    replica: NodeId,
    call: Call,
    began: Instant,
    gives_up_at: Instant,
}

impl SharedPageCall {
    /// Returns nothing unless the page is popular.
    pub fn begin(cx: &mut Context, transaction: &Transaction) -> Option<Self> {
        let read = only_page(transaction).filter(|read| {
            cx.io.tuning.shares_every_page || cx.peers.popular_pages.contains(cx.io.now, read)
        })?;
        Self::ask(cx, read.clone(), cx.io.now + timeout(cx))
    }

    /// All nodes at one site ask the same replica. Even a distant one is better than each node reading for itself.
    fn ask(cx: &mut Context, read: Read, gives_up_at: Instant) -> Option<Self> {
        let Poll::Ready(tiles) = cx.tile_ahead(&read.range, read.direction, 1) else { return None };
        let tile = tiles.first()?;
        let nearest = cx.nearest_first(&tile.view, 0);
        let local = tile.view.members.iter().filter(|member| member.location.site == cx.io.location.site);
        let replica = local.chain(nearest).find(|member| !cx.avoids(member.peer.id))?.peer;
        let call = Call::each(
            cx,
            &tile.view,
            &tile.range.front(read.direction),
            [(replica, Request::SharePage(read.clone()))],
        );
        Some(Self {
            read,
            replica: replica.id,
            call: call.with_timeout(timeout(cx)),
            began: cx.io.now,
            gives_up_at,
        })
    }

    /// Returns nothing if the caller has to read for itself after all.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Answer>> {
        if cx.io.sleep_until(self.gives_up_at).is_ready() {
            return Poll::Ready(None);
        }
        if self.call.poll(cx).is_err() {
            return self.ask_anew(cx);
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
        if !self.has_gone_silent(cx) {
            return Poll::Pending;
        }
        self.call.report_missing(cx);
        self.ask_anew(cx)
    }

    fn ask_anew(&mut self, cx: &mut Context) -> Poll<Option<Answer>> {
        match Self::ask(cx, self.read.clone(), self.gives_up_at) {
            Some(call) => *self = call,
            None => return Poll::Ready(None),
        }
        self.advance(cx)
    }

    /// Whether the replica is overdue, and has been silent for a while. One that is merely slow keeps its callers.
    fn has_gone_silent(&self, cx: &mut Context) -> bool {
        let Some(wait) = cx.peers.popular_pages.usual_wait.map(|usual| usual + MIN_GATHERING) else {
            return false;
        };
        let is_overdue = cx.io.sleep_until(self.began + wait).is_ready() && self.replica != cx.io.me.peer.id;
        if is_overdue {
            cx.peers.detector.note_waiting(cx.io.now, self.replica, self.began + wait / 4);
        }
        is_overdue && cx.peers.detector.is_doubtful(self.replica)
    }
}
