//! Paces copies.

use std::time::Duration;

use super::runtime::Io;
use crate::types::Instant;

/// However small a row is, it takes about as much of the node's thread as this many bytes of a large one.
const WORK_OF_A_ROW: u64 = 600;

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub next_at: Instant,
}

impl Throttle {
    /// A move for balance keeps only to the owner's bandwidth. When replies are late because the load is uneven, it is the
    /// cure, and slowing it would keep the ring overloaded.
    pub fn spend_on_balance(&mut self, io: &Io, from: Instant, bytes: u64) {
        let micros = bytes * 1_000_000 / io.tuning.copy_bandwidth.max(1);
        self.next_at = self.next_at.max(from) + Duration::from_micros(micros);
    }

    /// The owner's bandwidth limits only bytes. The pace that clients can bear is also a matter of rows.
    pub fn spend(&mut self, io: &mut Io, from: Instant, bytes: u64, rows: usize) {
        let work = bytes.max(WORK_OF_A_ROW * rows as u64);
        io.copy_pace.note_copied(work);
        let micros_for_bytes = bytes * 1_000_000 / io.copy_rate();
        let micros_for_work = work * 1_000_000 / io.copy_pace.rate(u64::MAX);
        self.next_at = self.next_at.max(from) + Duration::from_micros(micros_for_bytes.max(micros_for_work));
    }
}
