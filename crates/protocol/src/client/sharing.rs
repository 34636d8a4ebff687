//! One reading for all who want the same page of a range that is being written all the time.
//!
//! Such a page takes three rounds of its replicas, who are the ring's busiest nodes already. So a node that
//! has read one asks a replica at its own site the next time. That replica lets callers gather for a moment
//! and reads once, beginning after the last of them has come, which makes the answer right for each.
//!
//! This file is the caller's side. The replica's is `SharedPage`.

use std::task::Poll;
use std::time::Duration;

use super::round::patience;
use crate::api::{Answer, Effect, Outcome, Page, Read, Transaction};
use crate::identity::NodeId;
use crate::keys::Direction;
use crate::message::{Reply, Request};
use crate::runtime::{Call, Context};
use crate::time::Instant;

/// Between these, callers gather for a third of a round trip: the longer the reading, the less they feel it.
pub(super) const SHORTEST_GATHERING: Duration = Duration::from_millis(8);
pub(super) const LONGEST_GATHERING: Duration = Duration::from_millis(14);
/// How long a page counts as popular after it was last seen to be.
const POPULAR_FOR: Duration = Duration::from_secs(10);
const MAX_POPULAR: usize = 8;

/// The pages that this node has lately read from the segment that stamps their writers.
#[derive(Debug, Default)]
pub(crate) struct PopularPages {
    pages: Vec<(Read, Instant)>,
    /// Follows the slower of the errands for them.
    usual_wait: Option<Duration>,
}

impl PopularPages {
    pub fn note(&mut self, now: Instant, read: &Read) {
        self.pages.retain(|(known, _)| known != read);
        self.pages.insert(0, (read.clone(), now));
        self.pages.truncate(MAX_POPULAR);
    }

    fn note_wait(&mut self, wait: Duration) {
        self.usual_wait = Some(self.usual_wait.map_or(wait, |usual| wait.max((usual * 15 + wait) / 16)));
    }

    fn contains(&self, now: Instant, read: &Read) -> bool {
        self.pages.iter().any(|(known, noted)| known == read && now - *noted < POPULAR_FOR)
    }
}

/// All that the transaction does, if that is to read one page as it is now.
pub(super) fn only_page(transaction: &Transaction) -> Option<&Read> {
    transaction.only_read().filter(|read| read.at.is_none() && read.limit.is_some())
}

/// A read that has been left to one of the page's replicas.
#[derive(Debug)]
pub(super) struct Errand {
    read: Read,
    sharer: NodeId,
    call: Call,
    began: Instant,
    gives_up_at: Instant,
}

impl Errand {
    /// Gives nothing unless the page is popular.
    pub fn begin(cx: &mut Context, transaction: &Transaction) -> Option<Self> {
        let read = only_page(transaction).filter(|read| cx.popular_pages.contains(cx.now, read))?;
        Self::ask(cx, read.clone(), cx.now + patience(cx))
    }

    /// All at one site ask the same replica. Even a distant one is better than each reading for itself.
    fn ask(cx: &mut Context, read: Read, gives_up_at: Instant) -> Option<Self> {
        let Poll::Ready(tiles) = cx.tile(&read.range) else { return None };
        let tile = if read.direction == Direction::Ascending { tiles.first() } else { tiles.last() }?;
        let nearest = cx.nearest_first(&tile.view, 0);
        let local = tile.view.members.iter().filter(|member| member.location.site == cx.location.site);
        let sharer =
            local.chain(nearest).find(|member| !cx.detector.is_doubtful(cx.now, member.peer.id))?.peer;
        let call =
            Call::each(cx, &tile.view, &tile.range.start, [(sharer, Request::SharePage(read.clone()))]);
        Some(Self { read, sharer: sharer.id, call: call.patient(patience(cx)), began: cx.now, gives_up_at })
    }

    /// Gives nothing if the caller has to read for itself after all.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Answer>> {
        if cx.sleep_until(self.gives_up_at).is_ready() || self.call.poll(cx).is_err() {
            return Poll::Ready(None);
        }
        if let Some(&Reply::SharedPage { at, ref page, had_company }) = self.call.replies().next() {
            cx.popular_pages.note_wait(cx.now - self.began);
            if had_company {
                cx.popular_pages.note(cx.now, &self.read);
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
            Some(errand) => *self = errand,
            None => return Poll::Ready(None),
        }
        self.advance(cx)
    }

    /// Whether the sharer is overdue, and has been silent for a while. One that is merely slow keeps its callers.
    fn is_deserted(&self, cx: &mut Context) -> bool {
        let Some(wait) = cx.popular_pages.usual_wait.map(|usual| usual + SHORTEST_GATHERING) else {
            return false;
        };
        let is_overdue = cx.sleep_until(self.began + wait).is_ready() && self.sharer != cx.me.peer.id;
        if is_overdue {
            cx.detector.note_waiting(cx.now, self.sharer, self.began + wait / 4);
        }
        is_overdue && cx.detector.is_doubtful(cx.now, self.sharer)
    }
}
