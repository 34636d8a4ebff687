//! Holds back the copies that crowding asks for while clients would pay for them.
//!
//! A node has to want a move for some time first, and the less it has in excess, the longer. So a passing fault or a slight
//! unevenness moves next to nothing, even if every node has one, and repairs mend most of it meanwhile.

use crate::io::Io;
use crate::types::Instant;

/// A node with twice what it should have gives this part of its bandwidth for copies to moves. That grows by the square of the excess.
const BANDWIDTH_AT_TWICE: f64 = 0.05;
/// Even a node with less than its share may be wanted to move a seat.
const LEAST_EXCESS: f64 = 0.1;
/// In probe intervals: a wish that is not repeated within this time begins anew.
const LAPSES_AFTER: u32 = 60;

#[derive(Debug, Default)]
pub(super) struct MovePace {
    saved_bytes: f64,
    asked_at: Instant,
}

impl MovePace {
    /// Whether a copy of so many `bytes` may begin now. `excess` is in shares.
    pub fn allows(&mut self, io: &Io, excess: f64, bytes: u64) -> bool {
        let waited = io.now - std::mem::replace(&mut self.asked_at, io.now);
        let rate = io.tuning.copy_bandwidth as f64 * BANDWIDTH_AT_TWICE * excess.max(LEAST_EXCESS).powi(2);
        let has_lapsed = waited > io.tuning.probe_interval * LAPSES_AFTER;
        self.saved_bytes = if has_lapsed { 0.0 } else { self.saved_bytes + rate * waited.as_secs_f64() };
        let is_due = self.saved_bytes >= bytes as f64;
        if is_due {
            self.saved_bytes = 0.0;
        }
        is_due
    }
}
