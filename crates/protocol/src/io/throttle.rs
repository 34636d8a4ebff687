//! Holds copies and bulk loads below their ceiling.

use std::time::Duration;

use crate::types::Instant;

const BUSY_BYTES: u64 = 64 << 10;
const BUSY_FOR: Duration = Duration::from_secs(10);

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub next_at: Instant,
    /// Until then, more than anti-entropy has lately passed.
    pub busy_until: Instant,
}

impl Throttle {
    pub fn spend(&mut self, rate: u64, from: Instant, bytes: u64) {
        self.next_at = self.next_at.max(from) + Duration::from_micros(bytes * 1_000_000 / rate);
        if bytes >= BUSY_BYTES {
            self.busy_until = self.next_at + BUSY_FOR;
        }
    }
}
