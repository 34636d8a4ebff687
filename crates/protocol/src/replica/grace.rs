//! Time for watchers to catch up after their segment has been without a majority.

use std::time::Duration;

use crate::io::Io;
use crate::types::Timestamp;

/// Connected watchers ask every few seconds, and then have a whole outage to read through.
const LONGEST_GRACE: Duration = Duration::from_secs(30);

/// The watchers of a segment stand still while it has no majority, although the rest of the ring goes on. So a replica
/// that returns or is new serves for a while before it lets much history go at once.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Grace {
    /// When its group was last seen to have a majority.
    served_at: Timestamp,
    left: Duration,
}

impl Grace {
    pub fn note_served(&mut self, io: &Io, now: Timestamp) {
        *self = Self { served_at: now, left: self.left_at(io, now) };
    }

    pub fn left_at(self, io: &Io, now: Timestamp) -> Duration {
        let gap = Duration::from_micros(now.0.saturating_sub(self.served_at.0));
        if io.is_outage(gap) {
            (self.left + gap).min(LONGEST_GRACE).min(io.tuning.history)
        } else {
            self.left.saturating_sub(gap)
        }
    }
}
