//! The frames that wait for one connection. Packets that wait too long behind others are dropped, and so are
//! further ones when it is full.
//!
//! A node's outboxes also share one budget, as the queues of a switch do (dynamic thresholds: Choudhury and Hahne, 1998).
//! Each may hold half as much as is still free. So those of slow peers leave some room for the others.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::Instant;
use torc_protocol::Lane;
use torc_protocol::config::SpareMemory;
use torc_protocol::formats::Versioned;

use super::silence::Silence;
use super::slack::unless_wasteful;
use super::wire::{self, Notice};

/// One packet may overshoot this, so that even the largest can be sent.
pub const FULL_AT_BYTES: usize = 32 << 20;
const BUDGET_BYTES: usize = 256 << 20;
/// So much may wait beyond an outbox's share, so that large packets for other peers never hold up the small ones.
pub const SPARE_BYTES: usize = 64 << 10;
/// The packets of about one turn leave or expire together, so that a large request or answer is not thinned out.
const BATCHED_FOR: Duration = Duration::from_millis(10);

/// The bytes that all of a node's outboxes hold, with those that are being written.
pub struct Unsent {
    bytes: AtomicUsize,
    /// One packet may overshoot this too.
    budget: AtomicUsize,
}

impl Unsent {
    pub fn at_most(budget: usize) -> Self {
        Self { bytes: 0.into(), budget: budget.into() }
    }

    pub fn note_spare_memory(&self, spare: SpareMemory) {
        self.budget.store(spare.budget(BUDGET_BYTES), Relaxed);
    }

    fn share(&self) -> usize {
        self.budget.load(Relaxed).saturating_sub(self.bytes.load(Relaxed)) / 2
    }
}

impl Default for Unsent {
    fn default() -> Self {
        Self::at_most(BUDGET_BYTES)
    }
}

pub struct Outbox {
    state: Mutex<State>,
    changed: Notify,
    lane: Lane,
    pub packs: bool,
    /// That of its present connection.
    pub silence: Mutex<Silence>,
    /// Counts the packets that were queued and never left.
    dropped: Counter,
}

/// Frames that have found the connection busy.
struct Batch {
    began: Instant,
    frames: Vec<u8>,
    packets: u64,
}

#[derive(Default)]
struct State {
    /// The newest frames.
    frames: Vec<u8>,
    packets: u64,
    /// When the first of those came, if a write was under way then.
    waiting_since: Option<Instant>,
    /// Older ones, the oldest first.
    backlog: VecDeque<Batch>,
    backlog_bytes: usize,
    /// Nothing repeats a notice, so these go first and never expire.
    notices: Vec<u8>,
    /// How much of the frames was taken beyond its share.
    spare_bytes: usize,
    /// The size of the frames that were taken last, until they have been written.
    writing_bytes: usize,
    writing_since: Option<Instant>,
    unsent: Arc<Unsent>,
    /// What it counts for in `unsent`.
    counted_bytes: usize,
    /// Unknown until the peer has said hello.
    version: Option<u8>,
    closed: bool,
    preferred: bool,
}

impl State {
    fn waiting_bytes(&self) -> usize {
        self.frames.len() + self.backlog_bytes + self.notices.len()
    }

    fn recount(&mut self) {
        self.unsent.bytes.fetch_sub(self.counted_bytes, Relaxed);
        self.counted_bytes = self.waiting_bytes() + self.writing_bytes;
        self.unsent.bytes.fetch_add(self.counted_bytes, Relaxed);
    }

    /// Returns how many packets have expired.
    fn expire(&mut self, lane: Lane, now: Instant) -> u64 {
        if let Some(began) = self.waiting_since.take_if(|since| now - *since >= BATCHED_FOR) {
            let (frames, packets) = (mem::take(&mut self.frames), mem::take(&mut self.packets));
            self.backlog_bytes += frames.len();
            self.backlog.push_back(Batch { began, frames, packets });
        }
        let mut packets = 0;
        while let Some(batch) = self.backlog.pop_front_if(|batch| lane.has_expired(now - batch.began)) {
            self.backlog_bytes -= batch.frames.len();
            packets += batch.packets;
        }
        packets
    }

    /// Leaves `buffer` empty if nothing is waiting.
    fn take_next(&mut self, buffer: &mut Vec<u8>) {
        if !self.notices.is_empty() {
            *buffer = mem::take(&mut self.notices);
        } else if let Some(batch) = self.backlog.pop_front() {
            self.backlog_bytes -= batch.frames.len();
            *buffer = batch.frames;
        } else if mem::take(&mut self.packets) > 0 {
            mem::swap(&mut self.frames, buffer);
            (self.waiting_since, self.spare_bytes) = (None, 0);
        } else {
            self.spare_bytes = 0;
        }
    }

    fn append<P: Versioned>(&mut self, packet: &P, packs: bool) -> bool {
        let versions = self.version.map_or(P::VERSIONS.oldest..=P::VERSIONS.newest, |one| one..=one);
        let codec = if packs { packet.codec() } else { None };
        let append_to = |frames: &mut Vec<u8>| {
            versions.filter(|&version| wire::append_frame(frames, version, packet, codec)).count() > 0
        };
        if self.counted_bytes < self.unsent.share() {
            return append_to(&mut self.frames);
        }
        let mut frames = Vec::new();
        let fits = append_to(&mut frames) && self.spare_bytes + frames.len() <= SPARE_BYTES;
        if fits {
            self.spare_bytes += frames.len();
            self.frames.append(&mut frames);
        }
        fits
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.unsent.bytes.fetch_sub(self.counted_bytes, Relaxed);
    }
}

impl Default for Outbox {
    fn default() -> Self {
        Self::new(Lane::Main, Arc::default(), Counter::default())
    }
}

impl Outbox {
    pub fn new(lane: Lane, unsent: Arc<Unsent>, dropped: Counter) -> Self {
        let mut state = State::default();
        state.unsent = unsent;
        Self {
            state: state.into(),
            changed: Notify::new(),
            lane,
            packs: true,
            silence: Mutex::default(),
            dropped,
        }
    }

    /// Says whether the packet was queued.
    pub fn push<P: Versioned>(&self, packet: &P) -> bool {
        let mut state = self.state.lock();
        let found_busy_at = state.writing_since.map(|_| Instant::now());
        if let Some(now) = found_busy_at {
            self.dropped.inc_by(state.expire(self.lane, now));
            state.recount();
        }
        let queued = state.waiting_bytes() < FULL_AT_BYTES && state.append(packet, self.packs);
        if queued {
            state.waiting_since = state.waiting_since.or(found_busy_at);
            state.packets += 1;
            state.recount();
            self.changed.notify_one();
        }
        queued
    }

    /// A notice has room of its own, beyond what packets can fill.
    pub fn notify(&self, notice: &Notice) {
        let mut state = self.state.lock();
        if state.notices.len() < wire::MAX_PACKET_BYTES {
            wire::append_notice(&mut state.notices, notice);
            state.recount();
            self.changed.notify_one();
        }
    }

    pub fn send_receipt(&self) {
        let mut state = self.state.lock();
        if !state.notices.ends_with(&wire::RECEIPT) && !state.closed {
            state.notices.extend(wire::RECEIPT);
            state.recount();
            self.changed.notify_one();
        }
    }

    /// Whether frames have been waiting for the connection for a while.
    pub fn is_backed_up(&self) -> bool {
        let state = self.state.lock();
        let oldest =
            state.backlog.front().map(|batch| batch.began).into_iter().chain(state.writing_since).min();
        oldest.is_some_and(|since| since.elapsed() >= Lane::BACKED_UP_AFTER)
    }

    /// Waits for frames and trades them for the empty `buffer`. False once closed and drained.
    pub async fn take_into(&self, buffer: &mut Vec<u8>) -> bool {
        loop {
            let capacity = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                self.dropped.inc_by(state.expire(self.lane, now));
                state.take_next(buffer);
                (state.writing_bytes, state.writing_since) =
                    (buffer.len(), (!buffer.is_empty()).then_some(now));
                state.recount();
                if !buffer.is_empty() {
                    return true;
                }
                if state.closed {
                    return false;
                }
                state.frames.capacity().max(buffer.capacity())
            };
            if unless_wasteful(capacity, self.changed.notified()).await.is_none() {
                buffer.shrink_to_fit();
                self.state.lock().frames.shrink_to_fit();
            }
        }
    }

    /// Drops all that is waiting. The next connection begins with a notice of its own.
    pub fn discard(&self) {
        let mut state = self.state.lock();
        self.dropped.inc_by(state.packets + state.backlog.iter().map(|batch| batch.packets).sum::<u64>());
        let mut fresh = State::default();
        (fresh.unsent, fresh.closed, fresh.preferred) = (state.unsent.clone(), state.closed, state.preferred);
        *state = fresh;
    }

    pub fn speak(&self, version: u8) {
        self.state.lock().version = Some(version);
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.changed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().waiting_bytes() == 0
    }

    /// Whether it keeps its route even if the peer dials in as well.
    pub fn is_preferred(&self) -> bool {
        self.state.lock().preferred
    }

    pub fn set_preferred(&self, preferred: bool) {
        self.state.lock().preferred = preferred;
    }
}
