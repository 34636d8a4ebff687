//! Holds copies and bulk loads below their ceiling.

use std::time::Duration;

use crate::types::Instant;

const BUSY_BYTES: u64 = 64 << 10;
const BUSY_FOR: Duration = Duration::from_secs(10);

/// A transfer waits only for the bytes of its own precedence, and of those listed before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precedence {
    /// A source sends it for a group without a majority. Urgent pulls take no pauses, so this must not pay for those of other groups.
    Outage,
    /// Until it has ended, a group has no majority or some keys stay locked.
    Awaited,
    /// It brings only what a replica has missed, and a vote depends on it.
    CatchUp,
    Bulk,
}

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// For each precedence: when its bytes so far, and those of higher ones, will have been paid for.
    next_at: [Instant; Precedence::Bulk as usize + 1],
    /// Until then, more than anti-entropy has lately passed.
    pub busy_until: Instant,
}

impl Throttle {
    pub fn next_at(&self, precedence: Precedence) -> Instant {
        self.next_at[precedence as usize]
    }

    pub fn spend(&mut self, precedence: Precedence, rate: u64, from: Instant, bytes: u64) {
        for next_at in &mut self.next_at[precedence as usize..] {
            *next_at = from.max(*next_at) + Duration::from_micros(bytes * 1_000_000 / rate);
        }
        if bytes >= BUSY_BYTES {
            self.busy_until = self.next_at(Precedence::Bulk) + BUSY_FOR;
        }
    }
}
