//! The writes that wait at a combiner for a batch. Those that need what has just held a batch up let the others go first.

use std::collections::{BTreeSet, VecDeque};
use std::task::Poll;
use std::time::Duration;

use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Instant, Key, KeyRange, encoded_size};
use crate::wire::{Caller, CombineRequest, Combined, MAX_BATCH, Reply, Ticket, View};

/// A batch is closed once it writes this much. Five copies take a tenth of a second at 100 Mbit/s.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// If a batch of this size is slow, that is not for its bytes.
const MIN_BATCH_BYTES: usize = 32 << 10;
/// So many may wait for any time, since a few clients that take turns are no overload.
const FEW_WRITERS: usize = 16;
/// How many full batches may be waiting.
const MAX_BATCHES: usize = 4;
/// An obstacle that has not been met for this long counts as new.
const OBSTACLE_MEMORY: Duration = Duration::from_secs(2);

/// Lets a run take each ticket once, so that a write which it has given back cannot run on a duplicate.
#[derive(Debug, Default)]
pub(crate) struct SeenTickets {
    seen: BTreeSet<Ticket>,
    forgotten_below: Ticket,
}

impl SeenTickets {
    pub fn admit(&mut self, io: &mut Io, caller: Caller, ticket: Ticket) -> bool {
        let oldest = io.timestamp() - io.tuning.max_lateness;
        if self.seen.first().is_some_and(|first| first.at < oldest - io.tuning.commit_timeout) {
            self.forgotten_below = Ticket { at: oldest, ..Ticket::default() };
            self.seen = self.seen.split_off(&self.forgotten_below);
        }
        if ticket.combiner != io.me.incarnation || ticket < self.forgotten_below || io.is_gateway {
            io.reply(caller, Reply::NotServing);
            return false;
        }
        io.clock.hear(io.now, ticket.at);
        self.seen.insert(ticket)
    }
}

#[derive(Debug)]
pub(super) struct Writer {
    pub caller: Caller,
    pub request: CombineRequest,
    /// Those that it names, and any others that it has turned out to need, in order.
    pub keys: Vec<Key>,
    bytes: usize,
    came_at: Instant,
    leaves_at: Instant,
}

impl Writer {
    pub fn new(now: Instant, caller: Caller, request: CombineRequest) -> Option<Self> {
        let (keys, bytes) = (request.transaction.single_keys()?, encoded_size(&request.transaction));
        Some(Self { caller, came_at: now, leaves_at: now + request.stay, request, keys, bytes })
    }

    pub fn add_key(&mut self, key: &Key) {
        if let Err(place) = self.keys.binary_search(key) {
            self.keys.insert(place, key.clone());
        }
    }

    pub fn answer(self, io: &mut Io, combined: Combined) {
        io.reply(self.caller, Reply::Combined(Box::new(combined)));
    }

    /// Whether it can be in the next batch, or else has to go back. It is pending if it has to wait.
    fn poll_fitness(&self, cx: &mut Context, obstacles: &[Obstacle]) -> Poll<bool> {
        let now = cx.io.now;
        let is_blocked = |key: &Key| obstacles.iter().any(|it| it.blocks(now, key));
        let (mut fitness, mut checked) = (Poll::Ready(true), KeyRange::NONE);
        for key in self.keys.iter().chain([&self.request.ticket.key()]) {
            if obstacles.iter().any(|it| it.blocks(now, key) && it.lacks_majority && it.repeats > 0) {
                return Poll::Ready(false);
            }
            if is_blocked(key) {
                fitness = Poll::Pending;
            }
            if checked.contains(key) {
                continue;
            }
            match cx.view_of(key) {
                Poll::Ready(view) if is_down(cx, &view) => return Poll::Ready(false),
                Poll::Ready(view) if !view.covers.roots_over(key).any(is_blocked) => {
                    checked = view.range.clone()
                }
                _ => fitness = Poll::Pending,
            }
        }
        fitness
    }
}

fn is_down(cx: &Context, view: &View) -> bool {
    view.peers().filter(|peer| cx.peers.detector.silent_for(cx.io.now, peer.id).is_some()).count()
        > view.slack()
}

/// Keys that a batch could not lock.
#[derive(Debug)]
struct Obstacle {
    range: KeyRange,
    until: Instant,
    repeats: u32,
    /// If that happens twice, those who need the range wait at their own nodes.
    lacks_majority: bool,
}

impl Obstacle {
    fn blocks(&self, now: Instant, key: &Key) -> bool {
        now < self.until && self.range.contains(key)
    }
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    waiting: VecDeque<Writer>,
    bytes: usize,
    obstacles: Vec<Obstacle>,
    /// Nobody has to leave before this.
    next_leave: Instant,
    /// By how much batches are kept below the largest, because they have been slow.
    bytes_held_back: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn batch_bytes(&self) -> usize {
        MAX_BATCH_BYTES - self.bytes_held_back
    }

    /// Sizes the next batches by how long one has waited for its locks, since other combiners and copies may share the link.
    pub fn note_pace(&mut self, cx: &Context, took: Duration) {
        // Present round trips would include the very queue that is to be kept short.
        let farthest = cx.peers.detector.distances_of_sites().max().unwrap_or_default();
        let aim = cx.io.tuning.commit_timeout / 8 + farthest + 2 * cx.io.disk.last_wait;
        let next = if took > aim { self.batch_bytes() * 2 / 3 } else { self.batch_bytes() * 9 / 8 };
        self.bytes_held_back = MAX_BATCH_BYTES - next.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    }

    /// Those who wait long are withdrawn and try alone, and as seniors they defeat the batches. So they are refused before that,
    /// if later ones fill the next batch.
    fn is_too_long(&self, io: &Io) -> bool {
        let longest_wait = io.tuning.commit_timeout / 8 + 2 * io.disk.last_wait;
        let is_surplus = |oldest: &Writer| {
            self.bytes - oldest.bytes >= self.batch_bytes() && io.now - oldest.came_at > longest_wait
        };
        self.waiting.len() >= MAX_BATCHES * MAX_BATCH
            || self.bytes >= MAX_BATCHES * MAX_BATCH_BYTES
            || self.waiting.len() > FEW_WRITERS && self.waiting.front().is_some_and(is_surplus)
    }

    pub fn push(&mut self, cx: &mut Context, writer: Writer) {
        // The oldest makes room, since it may be one that is kept out of the batches.
        while self.is_too_long(&cx.io)
            && let Some(oldest) = self.pop()
        {
            oldest.answer(&mut cx.io, Combined::Overloaded);
        }
        self.count(&writer);
        self.waiting.push_back(writer);
    }

    /// They keep their order, and go before all others.
    pub fn put_back(&mut self, writers: Vec<Writer>) {
        for writer in writers.into_iter().rev() {
            self.count(&writer);
            self.waiting.push_front(writer);
        }
    }

    fn count(&mut self, writer: &Writer) {
        self.bytes += writer.bytes;
        self.next_leave = self.next_leave.min(writer.leaves_at);
    }

    fn pop(&mut self) -> Option<Writer> {
        self.waiting.pop_front().inspect(|writer| self.bytes -= writer.bytes)
    }

    pub fn give_back_overdue(&mut self, io: &mut Io) {
        if io.now >= self.next_leave {
            let all = std::iter::from_fn(|| self.pop());
            let (overdue, others): (Vec<_>, _) = all.partition(|writer| writer.leaves_at <= io.now);
            overdue.into_iter().for_each(|writer| writer.answer(io, Combined::GivenBack));
            self.next_leave = Instant::NEVER;
            self.put_back(others);
        }
        io.wake_at(self.next_leave);
    }

    /// The first of those that nothing is known to hold up.
    pub fn take(&mut self, cx: &mut Context) -> Vec<Writer> {
        let now = cx.io.now;
        self.obstacles.retain(|obstacle| now < obstacle.until + OBSTACLE_MEMORY);
        self.obstacles.iter().for_each(|obstacle| cx.io.wake_at(obstacle.until));
        let (mut taken, mut left) = (Vec::new(), Vec::new());
        while taken.len() < MAX_BATCH
            && let Some(writer) = self.pop()
        {
            match writer.poll_fitness(cx, &self.obstacles) {
                Poll::Ready(true) if !cx.flow.is_stopping => taken.push(writer),
                Poll::Ready(_) => writer.answer(&mut cx.io, Combined::GivenBack),
                Poll::Pending => left.push(writer),
            }
        }
        self.put_back(left);
        taken
    }

    /// Keeps those who need `range` out of the batches for a while, which doubles if it happens again.
    pub fn note_obstacle(&mut self, now: Instant, range: KeyRange, pause: Duration, lacks_majority: bool) {
        let earlier = self.obstacles.extract_if(.., |obstacle| obstacle.range == range).last();
        // Failures of other kinds do not show that the majority stays away.
        let earlier = earlier.filter(|obstacle| obstacle.lacks_majority || !lacks_majority);
        let repeats = earlier.map_or(0, |obstacle| obstacle.repeats + 1).min(3);
        self.obstacles.push(Obstacle { range, until: now + pause * (1 << repeats), repeats, lacks_majority });
    }

    pub fn note_locked(&mut self, is_locked: impl Fn(&Key) -> bool) {
        self.obstacles.retain(|obstacle| !is_locked(&obstacle.range.start));
    }
}
