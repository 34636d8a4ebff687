//! The frames that wait for one connection. When it is full, further packets are dropped.

use std::mem;

use parking_lot::Mutex;
use tokio::sync::Notify;
use torc_protocol::formats::Versioned;

use super::slack::unless_wasteful;
use super::wire::{self, Notice};

/// One packet may overshoot this, so that even the largest can be sent.
pub const FULL_AT_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    frames: Vec<u8>,
    packets: u64,
    /// Unknown until the peer has said hello.
    version: Option<u8>,
    closed: bool,
    preferred: bool,
}

impl Outbox {
    /// Says whether the packet was queued.
    pub fn push<P: Versioned>(&self, packet: &P) -> bool {
        let mut state = self.state.lock();
        let versions = state.version.map_or(P::VERSIONS.oldest..=P::VERSIONS.newest, |one| one..=one);
        let queued = state.frames.len() < FULL_AT_BYTES
            && versions.filter(|&version| wire::append_frame(&mut state.frames, version, packet)).count() > 0;
        state.packets += u64::from(queued);
        self.changed.notify_one();
        queued
    }

    /// Nothing repeats a notice, so it has room of its own, beyond what packets can fill.
    pub fn notify(&self, notice: &Notice) {
        let mut state = self.state.lock();
        if state.frames.len() < FULL_AT_BYTES + 2 * wire::MAX_PACKET_BYTES {
            wire::append_notice(&mut state.frames, notice);
            state.packets += 1;
            self.changed.notify_one();
        }
    }

    /// Waits for frames and trades them for the empty `buffer`. False once closed and drained.
    pub async fn take_into(&self, buffer: &mut Vec<u8>) -> bool {
        loop {
            let capacity = {
                let mut state = self.state.lock();
                if mem::take(&mut state.packets) > 0 {
                    mem::swap(&mut state.frames, buffer);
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
