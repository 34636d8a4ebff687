//! Measures a *backlog*: a queue that stands between this node and a peer, so that every round trip is long.
//!
//! Timeouts and repeats allow for it. Otherwise each late answer would cause further requests, and the queue would never drain.

use std::time::Duration;

use crate::types::Instant;

/// The fixed timeouts allow for round trips up to this.
const EXPECTED_ROUND_TRIP: Duration = Duration::from_millis(300);
const LONGEST: Duration = Duration::from_secs(30);
const BELIEVED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backlog {
    /// Since when every round trip has been long.
    since: Option<Instant>,
    length: Duration,
    measured_at: Instant,
}

impl Backlog {
    pub fn note_round_trip(&mut self, now: Instant, round_trip: Duration) {
        if round_trip <= EXPECTED_ROUND_TRIP {
            *self = Self::default();
            return;
        }
        // What has waited during a pause or a partition comes all at once, and is no standing queue.
        let since =
            self.since.filter(|_| now - self.measured_at < BELIEVED_FOR + 2 * round_trip).unwrap_or(now);
        let length = round_trip.min(2 * (now - since)).min(LONGEST);
        *self = Self { since: Some(since), length, measured_at: now };
    }

    pub fn length(&self, now: Instant) -> Duration {
        if now - self.measured_at < BELIEVED_FOR + 2 * self.length { self.length } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_stands_counts() {
        let seconds = Duration::from_secs;
        let at = |time| Instant(0) + seconds(time);
        let mut backlog = Backlog::default();
        for (time, round_trip, length) in
            [(20, 20, 0), (20, 9, 0), (21, 5, 2), (23, 5, 5), (24, 0, 0), (25, 3, 0), (26, 3, 2)]
        {
            backlog.note_round_trip(at(time), seconds(round_trip));
            assert_eq!(backlog.length(at(time)), seconds(length), "at {time} s");
        }
        assert_eq!(backlog.length(at(31)), Duration::ZERO, "a peer that has died is waited for");
    }
}
