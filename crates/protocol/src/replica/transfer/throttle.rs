//! Paces copies.

use std::time::Duration;

use crate::io::Io;
use crate::types::Instant;

/// However small a row is, it takes about as much of the node's thread as this many bytes of a large one.
const WORK_OF_A_ROW: u64 = 600;

/// Keeps all that a node fetches, or all that it sends, within its present rate for copies.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub next_at: Instant,
    /// The same for moves for balance alone, which a source charges for more than their bytes.
    next_move_at: Instant,
}

impl Throttle {
    /// A move for balance keeps only to the owner's bandwidth and the link's. When replies are late because the load is uneven, it is the
    /// cure, and slowing it would keep the ring overloaded.
    pub fn spend_on_balance(&mut self, io: &mut Io, from: Instant, bytes: u64, leisure: u64) {
        io.copy_pace.note_bytes_on_link(bytes);
        let on_link = Duration::from_micros(bytes * 1_000_000 / io.copy_pace.rate_for_balance(u64::MAX));
        self.next_at = self.next_at.max(from) + time_to_copy(io, bytes + leisure).max(on_link);
    }

    /// Returns when moves for balance may go on. A repair does not wait for what is charged here.
    pub fn spend_leisure(&mut self, io: &Io, bytes: u64) -> Instant {
        self.next_move_at = self.next_move_at.max(io.now) + time_to_copy(io, bytes);
        self.next_move_at
    }

    /// The owner's bandwidth limits only bytes. The pace that clients can bear is also a matter of rows.
    pub fn spend(&mut self, io: &mut Io, from: Instant, bytes: u64, rows: usize) {
        let work = bytes.max(WORK_OF_A_ROW * rows as u64);
        io.copy_pace.note_copied(work);
        io.copy_pace.note_bytes_on_link(bytes);
        let micros_for_bytes = bytes * 1_000_000 / io.copy_rate();
        let micros_for_work = work * 1_000_000 / io.copy_pace.rate_of_work();
        self.next_at = self.next_at.max(from) + Duration::from_micros(micros_for_bytes.max(micros_for_work));
    }
}

fn time_to_copy(io: &Io, bytes: u64) -> Duration {
    Duration::from_micros(bytes * 1_000_000 / io.tuning.copy_bandwidth.max(1))
}
