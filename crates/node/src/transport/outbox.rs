//! The frames that wait for one connection. When it is full, further packets are dropped.
//!
//! A node's outboxes also share one budget, as the queues of a switch do (dynamic thresholds: Choudhury and Hahne, 1998).
//! Each may hold half as much as is still free. So those of slow peers leave some room for the others.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;
use torc_protocol::formats::Versioned;

use super::slack::unless_wasteful;
use super::wire::{self, Notice};

/// One packet may overshoot this, so that even the largest can be sent.
pub const FULL_AT_BYTES: usize = 32 << 20;
const BUDGET_BYTES: usize = 256 << 20;
/// So much may wait beyond an outbox's share, so that large packets for other peers never hold up the small ones.
pub const SPARE_BYTES: usize = 64 << 10;

/// The bytes that all of a node's outboxes hold, with those that are being written.
pub struct Unsent {
    bytes: AtomicUsize,
    /// One packet may overshoot this too.
    budget: usize,
}

impl Unsent {
    pub fn at_most(budget: usize) -> Self {
        Self { bytes: 0.into(), budget }
    }

    fn share(&self) -> usize {
        self.budget.saturating_sub(self.bytes.load(Relaxed)) / 2
    }
}

impl Default for Unsent {
    fn default() -> Self {
        Self::at_most(BUDGET_BYTES)
    }
}

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    frames: Vec<u8>,
    packets: u64,
    /// How much of the frames was taken beyond its share.
    spare_bytes: usize,
    /// The size of the frames that were taken last, until they have been written.
    writing_bytes: usize,
    unsent: Arc<Unsent>,
    /// What it counts for in `unsent`.
    counted_bytes: usize,
    /// Unknown until the peer has said hello.
    version: Option<u8>,
    closed: bool,
    preferred: bool,
}

impl State {
    fn recount(&mut self) {
        self.unsent.bytes.fetch_sub(self.counted_bytes, Relaxed);
        self.counted_bytes = self.frames.len() + self.writing_bytes;
        self.unsent.bytes.fetch_add(self.counted_bytes, Relaxed);
    }

    fn append<P: Versioned>(&mut self, packet: &P) -> bool {
        let versions = self.version.map_or(P::VERSIONS.oldest..=P::VERSIONS.newest, |one| one..=one);
        let append_to = |frames: &mut Vec<u8>| {
            versions.filter(|&version| wire::append_frame(frames, version, packet)).count() > 0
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

impl Outbox {
    pub fn new(unsent: Arc<Unsent>) -> Self {
        let outbox = Self::default();
        outbox.state.lock().unsent = unsent;
        outbox
    }

    /// Says whether the packet was queued.
    pub fn push<P: Versioned>(&self, packet: &P) -> bool {
        let mut state = self.state.lock();
        let queued = state.frames.len() < FULL_AT_BYTES && state.append(packet);
        state.recount();
        state.packets += u64::from(queued);
        self.changed.notify_one();
        queued
    }

    /// Nothing repeats a notice, so it has room of its own, beyond what packets can fill.
    pub fn notify(&self, notice: &Notice) {
        let mut state = self.state.lock();
        if state.frames.len() < FULL_AT_BYTES + 2 * wire::MAX_PACKET_BYTES {
            wire::append_notice(&mut state.frames, notice);
            state.recount();
            state.packets += 1;
            self.changed.notify_one();
        }
    }

    /// Waits for frames and trades them for the empty `buffer`. False once closed and drained.
    pub async fn take_into(&self, buffer: &mut Vec<u8>) -> bool {
        loop {
            let capacity = {
                let mut state = self.state.lock();
                let has_frames = mem::take(&mut state.packets) > 0;
                if has_frames {
                    mem::swap(&mut state.frames, buffer);
                }
                (state.writing_bytes, state.spare_bytes) = (buffer.len(), 0);
                state.recount();
                if has_frames {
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

    /// Drops every waiting packet, and says how many there were.
    pub fn discard(&self) -> u64 {
        let mut state = self.state.lock();
        (state.frames, state.version) = (Vec::new(), None);
        (state.writing_bytes, state.spare_bytes) = (0, 0);
        state.recount();
        mem::take(&mut state.packets)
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
        self.state.lock().packets == 0
    }

    /// Whether it keeps its route even if the peer dials in as well.
    pub fn is_preferred(&self) -> bool {
        self.state.lock().preferred
    }

    pub fn set_preferred(&self, preferred: bool) {
        self.state.lock().preferred = preferred;
    }
}
