//! One stream of batches, which all the followers of a topic at this node share.
//!
//! A feed keeps nothing for a follower but its present request, and reads only while somebody waits for the next batch.
//! So a slow follower costs no memory and holds nobody up. Once it has fallen out of the backlog it gets a feed of its
//! own, until it catches up or its timestamp is collected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::last_batches::Backlog;
use super::reader::{ChangeReader, Demand};
use super::shared::SharedByFeeds;
use super::upstream::{MAX_WAIT_OF_CHILD, Upstream};
use crate::io::{Io, RequestId};
use crate::quorum::Context;
use crate::replica::MAX_SLEEP;
use crate::types::changes::{ChangeBatch, FollowError, Topic};
use crate::types::{Event, Instant, Peer, Timestamp};
use crate::wire::{Caller, Reply};

/// A feed that nobody has waited for ends after this long.
const LINGERS_FOR: Duration = Duration::from_secs(2);
const MAX_CHILDREN: usize = 3;
/// A child that has not asked for this long has gone.
const CHILD_LASTS: Duration = Duration::from_secs(1);
/// A feed joins the tree after so many batches with changes, if none came later than `BUSY_GAP` after the last.
const BUSY_BATCHES: u32 = 4;
const BUSY_GAP: Duration = Duration::from_secs(1);
/// A larger batch, in replies' worth, is not passed to other nodes.
const MAX_CHUNKS_TO_CHILD: usize = 32;
/// So many changes are handed out however busy the turn is.
const FEW_CHANGES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Follower {
    Client {
        request: RequestId,
        deadline: Instant,
        wants_progress: bool,
    },
    /// The feed of another node.
    Child(Caller),
}

#[derive(Debug)]
struct BatchWaiter {
    follower: Follower,
    after: Timestamp,
    deadline: Instant,
}

#[derive(Debug)]
enum FeedSource {
    Replicas(Box<ChangeReader>),
    Peer(Upstream),
}

#[derive(Debug)]
pub(crate) struct Feed {
    pub topic: Topic,
    backlog: Backlog,
    source: FeedSource,
    waiters: Vec<BatchWaiter>,
    last_wanted: Instant,
    /// When each last asked.
    children: BTreeMap<Peer, Instant>,
    /// How many batches in a row have shown the topic to be busy, and when the last came.
    busy_batches: u32,
    last_change: Instant,
    is_evicted: bool,
    /// Whether a follower has been added since it last ran.
    has_newcomers: bool,
}

impl Feed {
    pub fn new(now: Instant, topic: Topic, after: Timestamp) -> Self {
        Self {
            topic,
            backlog: Backlog::new(after),
            source: FeedSource::Replicas(Box::new(ChangeReader::new(now))),
            waiters: Vec::new(),
            last_wanted: now,
            children: BTreeMap::new(),
            busy_batches: 0,
            last_change: now,
            is_evicted: false,
            has_newcomers: false,
        }
    }

    pub fn bytes_held(&self) -> usize {
        if let FeedSource::Replicas(reader) = &self.source { reader.bytes_held() } else { 0 }
    }

    /// Has it throw its next batch away when it next runs, and read that again later, for lack of memory.
    pub fn evict(&mut self) {
        self.is_evicted = true;
    }

    /// Notes that it is to be run for a new follower. Returns false if that has been arranged already.
    pub fn note_newcomer(&mut self) -> bool {
        !std::mem::replace(&mut self.has_newcomers, true)
    }

    /// Its head, if it has the changes after `after` or is about to get them.
    pub fn reach_from(&self, after: Timestamp) -> Option<Timestamp> {
        let head = self.backlog.head;
        (self.backlog.start() <= after && after <= head + 2 * MAX_SLEEP).then_some(head)
    }

    /// The feed must reach `after`, and be run afterwards.
    pub fn add(
        &mut self,
        cx: &mut Context,
        shared: &mut SharedByFeeds,
        follower: Follower,
        after: Timestamp,
    ) {
        let deadline = match follower {
            Follower::Client { deadline, .. } => deadline,
            Follower::Child(caller) => {
                if let Err(reply) = self.adopt(cx, caller.peer) {
                    return cx.io.reply(caller, reply);
                }
                cx.io.now + MAX_WAIT_OF_CHILD
            }
        };
        let io = &mut cx.io;
        self.last_wanted = io.now;
        if !serve(io, shared, &self.backlog, follower, after) {
            self.waiters.push(BatchWaiter { follower, after, deadline });
        }
    }

    /// A gateway is never made a parent, so a feed whose children are all gateways takes more.
    fn adopt(&mut self, cx: &mut Context, peer: Peer) -> Result<(), Reply> {
        if matches!(&self.source, FeedSource::Peer(upstream) if upstream.parent.id == peer.id) {
            return Err(Reply::NotServing);
        }
        self.children.retain(|_, &mut asked| cx.io.now - asked < CHILD_LASTS);
        if self.children.len() >= MAX_CHILDREN && !self.children.contains_key(&peer) {
            let parents = Vec::from_iter(self.children.keys().filter(|child| !cx.is_gateway(child.id)));
            if let Some(&child) = cx.io.rng.choice(parents) {
                cx.io.count(Event::FeedRedirected);
                return Err(Reply::FollowInstead(child));
            }
        }
        self.children.insert(peer, cx.io.now);
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Context, shared: &mut SharedByFeeds) -> Poll<()> {
        let now = cx.io.now;
        self.has_newcomers = false;
        if std::mem::take(&mut self.is_evicted) {
            self.let_go(&cx.io, shared);
        }
        if !self.waiters.is_empty() {
            self.last_wanted = now;
        }
        while let Poll::Ready(result) = self.next_batch(cx, shared) {
            match result {
                Ok(batch) => self.hand_out(cx, shared, batch),
                Err(error) => {
                    self.end(&mut cx.io, shared, error);
                    return Poll::Ready(());
                }
            }
        }
        for waiter in self.waiters.extract_if(.., |waiter| waiter.deadline <= now) {
            answer(&mut cx.io, shared, waiter.follower, Err(FollowError::Unavailable));
        }
        if let Some(deadline) = self.waiters.iter().map(|waiter| waiter.deadline).min() {
            cx.io.wake_at(deadline);
            return Poll::Pending;
        }
        ready!(cx.io.sleep_until(self.last_wanted + LINGERS_FOR));
        self.end(&mut cx.io, shared, FollowError::Unavailable);
        Poll::Ready(())
    }

    fn next_batch(
        &mut self,
        cx: &mut Context,
        shared: &mut SharedByFeeds,
    ) -> Poll<Result<Arc<ChangeBatch>, FollowError>> {
        let demand_of = |waiter: &BatchWaiter| match waiter.follower {
            Follower::Client { wants_progress: true, .. } => Demand::Progress,
            _ => Demand::Changes,
        };
        let demand = self.waiters.iter().map(demand_of).max().unwrap_or(Demand::Nobody);
        let head = self.backlog.head;
        loop {
            match &mut self.source {
                FeedSource::Replicas(reader) => {
                    return reader.advance(cx, shared, &self.topic, head, demand).map_ok(Arc::new);
                }
                FeedSource::Peer(upstream) => {
                    if let Some(batch) = ready!(upstream.advance(cx, shared, &self.topic, head, demand)) {
                        return Poll::Ready(Ok(batch));
                    }
                    self.source = FeedSource::Replicas(Box::new(ChangeReader::new(cx.io.now)));
                    self.busy_batches = 0;
                }
            }
        }
    }

    fn hand_out(&mut self, cx: &mut Context, shared: &mut SharedByFeeds, batch: Arc<ChangeBatch>) {
        if matches!(self.source, FeedSource::Replicas(_)) && !batch.changes.is_empty() {
            self.join_tree_if_busy(cx, &batch);
        }
        shared.note_hand_out(cx.io.now, self.waiters.len());
        self.backlog.push(shared, cx.io.now, batch);
        self.waiters
            .retain(|waiter| !serve(&mut cx.io, shared, &self.backlog, waiter.follower, waiter.after));
        self.backlog.trim(shared, cx.io.now);
    }

    fn join_tree_if_busy(&mut self, cx: &mut Context, batch: &ChangeBatch) {
        let is_recent = cx.io.timestamp() < batch.until + BUSY_GAP;
        if !is_recent || cx.io.now - self.last_change > BUSY_GAP || !fits_a_reply(&cx.io, batch) {
            self.busy_batches = 0;
        }
        self.busy_batches += 1;
        self.last_change = cx.io.now;
        if self.busy_batches >= BUSY_BATCHES
            && let Some(upstream) = Upstream::join(cx, &self.topic)
        {
            self.source = FeedSource::Peer(upstream);
        }
    }

    /// The error is about the feed's head. Whoever waits beyond that may well be served by a new feed.
    fn end(&mut self, io: &mut Io, shared: &mut SharedByFeeds, error: FollowError) {
        for BatchWaiter { follower, after, .. } in self.waiters.drain(..) {
            let error = match error {
                FollowError::Collected { oldest, given_up_at } if after < oldest => {
                    FollowError::Collected { oldest: oldest.max(io.oldest_kept()), given_up_at }
                }
                FollowError::TooLarge if after == self.backlog.head => error,
                _ => FollowError::Unavailable,
            };
            match follower {
                Follower::Client { request, .. } => shared.answer(request, Err(error)),
                Follower::Child(caller) => io.reply(caller, Reply::NotServing),
            }
        }
        self.backlog.clear(shared);
        self.let_go(io, shared);
    }

    fn let_go(&mut self, io: &Io, shared: &mut SharedByFeeds) {
        if let FeedSource::Replicas(reader) = &mut self.source {
            reader.let_go(io, shared);
        }
    }
}

fn fits_a_reply(io: &Io, batch: &ChangeBatch) -> bool {
    batch.weight() <= io.tuning.chunk_bytes * MAX_CHUNKS_TO_CHILD
}

/// Answers the follower, unless the backlog has nothing for it yet.
fn serve(
    io: &mut Io,
    shared: &mut SharedByFeeds,
    backlog: &Backlog,
    follower: Follower,
    after: Timestamp,
) -> bool {
    let is_client = matches!(follower, Follower::Client { .. });
    let result =
        if is_client && shared.has_answered_enough(io.now) && backlog.has_more_than(FEW_CHANGES, after) {
            Err(FollowError::Overloaded)
        } else {
            let Some(batch) = backlog.next_after(after) else { return false };
            Ok(batch)
        };
    answer(io, shared, follower, result);
    true
}

fn answer(
    io: &mut Io,
    shared: &mut SharedByFeeds,
    follower: Follower,
    result: Result<Arc<ChangeBatch>, FollowError>,
) {
    match (follower, result) {
        (Follower::Client { request, .. }, result) => shared.answer(request, result),
        (Follower::Child(caller), Ok(batch)) if fits_a_reply(io, &batch) => {
            if !io.declines_for_unsent_replies(caller) {
                io.reply(caller, Reply::FeedBatch(batch));
            }
        }
        (Follower::Child(caller), Ok(_)) => io.reply(caller, Reply::NotServing),
        (Follower::Child(caller), Err(_)) => io.reply(caller, Reply::NoBatchYet),
    }
}
