//! The spans of time that recoveries have skipped. No node of the ring has given out a revision well inside one.
//!
//! Each leap has a length of its own, so two sides of a partition that were both recovered give out different revisions. The
//! other side's then lie in a skipped span, or far ahead.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::api::LEAP;
use super::changes::{is_far_ahead, is_leap_ahead};
use super::identity::Era;
use super::time::Timestamp;

/// Reaches from the oldest kept revision back to any that may have been named as such.
const MARGIN: Duration = Duration::from_mins(1);

impl Era {
    /// How far the ring's time leaps if this era begins with a loss: at least [`LEAP`], and less than twice that.
    pub fn leap(self) -> Duration {
        LEAP + Duration::from_micros(self.nonce % LEAP.as_micros() as u64)
    }
}

/// The oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaps(pub(crate) Vec<Range<Timestamp>>);

impl Leaps {
    /// Whether only another side's leap can have led to `at`. This ring's own clients may know the two ends of a span: some
    /// clocks were ahead of the signers', and just after a leap the `history` reaches back into it.
    pub(crate) fn have_skipped(&self, at: Timestamp, history: Duration) -> bool {
        self.end_of_leap_over(at, history).is_some()
    }

    pub(crate) fn end_of_leap_over(&self, at: Timestamp, history: Duration) -> Option<Timestamp> {
        let has_skipped =
            |span: &&Range<_>| is_leap_ahead(at, span.start) && at + 2 * history + MARGIN < span.end;
        self.0.iter().find(has_skipped).map(|span| span.end)
    }

    /// Whether `at` is so far beyond `now` that a watcher seems to have it from another side's leap.
    pub(crate) fn fall_short_of(&self, at: Timestamp, now: Timestamp) -> bool {
        if self.0.is_empty() { is_leap_ahead(at, now) } else { is_far_ahead(at, now) }
    }

    /// How long the ring has run from `at` to `now`.
    pub fn age_of(&self, at: Timestamp, now: Timestamp) -> Duration {
        let skipped = self.0.iter().map(|span| span.end.min(now).0.saturating_sub(span.start.max(at).0));
        Duration::from_micros(now.0.saturating_sub(at.0).saturating_sub(skipped.sum()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1 << 50);
    const HOUR: Duration = Duration::from_hours(1);

    #[test]
    fn a_leap_does_not_age_a_revision() {
        let second = START + LEAP + HOUR;
        let leaps = Leaps(vec![START..START + LEAP, second..second + LEAP * 3 / 2]);
        let ages = [START, second, second + LEAP * 3 / 2 + HOUR].map(|now| leaps.age_of(START - HOUR, now));
        assert_eq!(ages, [HOUR, 2 * HOUR, 3 * HOUR]);
        assert_eq!(Leaps::default().age_of(START, START + LEAP), LEAP);
    }

    #[test]
    fn both_ends_of_a_leap_are_left_to_the_rings_own_clients() {
        let end = START + LEAP * 3 / 2;
        let leaps = Leaps(Vec::from_iter([START..end]));
        let times = [START + 24 * HOUR, START + LEAP, end - 3 * HOUR, end - HOUR * 17 / 16, end + HOUR];
        assert_eq!(times.map(|at| leaps.have_skipped(at, HOUR)), [false, true, true, false, false]);
    }
}
