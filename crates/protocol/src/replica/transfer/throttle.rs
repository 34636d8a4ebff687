//! Holds copies below their ceiling.

use std::time::Duration;

use crate::io::Io;
use crate::types::Instant;

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub next_at: Instant,
}

impl Throttle {
    pub fn spend(&mut self, io: &Io, from: Instant, bytes: u64) {
        self.next_at = self.next_at.max(from) + Duration::from_micros(bytes * 1_000_000 / io.copy_rate());
    }
}
