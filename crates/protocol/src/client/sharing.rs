//! One reading for all who want the same page of a range that is being written all the time.
//!
//! Such a page takes three rounds of its replicas, who are the ring's busiest nodes already. So a node that
//! has read one asks a replica at its own site the next time. That replica lets callers gather for a moment
//! and reads once, beginning after the last of them has come, which makes the answer right for each.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::{Operation, patience};
use crate::api::{self, Answer, Effect, Outcome, Page, Read, Transaction};
use crate::events::Event;
use crate::identity::NodeId;
use crate::keys::Direction;
use crate::message::{Reply, Request};
use crate::runtime::{Call, Caller, Context};
use crate::time::Instant;

/// Between these, callers gather for a third of a round trip: the longer the reading, the less they feel it.
const SHORTEST_GATHERING: Duration = Duration::from_millis(8);
const LONGEST_GATHERING: Duration = Duration::from_millis(14);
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

/// The caller's side.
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

/// The replica's side.
#[derive(Debug)]
pub(crate) struct SharedPage {
    callers: Vec<Caller>,
    begins_at: Instant,
    operation: Operation,
}

impl SharedPage {
    pub fn new(cx: &Context, read: Read, caller: Caller) -> Self {
        let operation = Operation::for_peers(api::Operation::Read(read).into(), cx.now + patience(cx));
        let gathering = (cx.detector.slow_round_trip() / 3).clamp(SHORTEST_GATHERING, LONGEST_GATHERING);
        Self { callers: vec![caller], begins_at: cx.now + gathering, operation }
    }

    pub fn is_gathering(&self, now: Instant) -> bool {
        now < self.begins_at
    }

    /// Returns whether the caller will be answered from this reading.
    pub fn admit(&mut self, now: Instant, read: &Read, caller: Caller) -> bool {
        let is_welcome = self.is_gathering(now) && only_page(&self.operation.transaction) == Some(read);
        self.callers.extend(is_welcome.then_some(caller));
        is_welcome
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        ready!(cx.sleep_until(self.begins_at));
        let answer = ready!(self.operation.advance(cx, &mut Vec::new()));
        let reply = match answer.map(|mut answer| (answer.timestamp, answer.outcome.effects.pop())) {
            Ok((at, Some(Effect::Read(page)))) if page.weight() <= cx.tuning.chunk_bytes => {
                cx.events.add(Event::PageShared, self.callers.len() as u64 - 1);
                Reply::SharedPage { at, page: Arc::new(page), had_company: self.callers.len() > 1 }
            }
            _ => Reply::NotServing,
        };
        self.callers.iter().for_each(|&caller| cx.reply(caller, reply.clone()));
        Poll::Ready(())
    }
}
