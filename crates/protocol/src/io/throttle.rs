//! Paces copies.

use std::time::Duration;

use super::runtime::Io;
use crate::types::Instant;

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub next_at: Instant,
}

impl Throttle {
    pub fn spend(&mut self, io: &mut Io, from: Instant, bytes: u64) {
        io.copy_pace.note_copied(bytes);
        self.next_at = self.next_at.max(from) + Duration::from_micros(bytes * 1_000_000 / io.copy_rate());
    }
}
