//! Keeps a flood of one kind of event from filling the log.

use std::mem;
use std::time::Duration;

use torc_protocol::time::Instant;

const PERIOD: Duration = Duration::from_secs(60);
const LINES_PER_PERIOD: u64 = 20;

/// A period begins with its first line.
#[derive(Default)]
pub struct LineLimit {
    period_ends: Instant,
    lines: u64,
}

impl LineLimit {
    pub fn admits(&mut self, now: Instant) -> bool {
        if self.lines == 0 {
            self.period_ends = now + PERIOD;
        }
        self.lines += 1;
        self.lines <= LINES_PER_PERIOD
    }

    /// If the period is over, returns how many of its lines were not admitted.
    pub fn end_period(&mut self, now: Instant) -> u64 {
        if now < self.period_ends {
            return 0;
        }
        mem::take(&mut self.lines).saturating_sub(LINES_PER_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_counted_once() {
        let mut limit = LineLimit::default();
        let start = Instant(5);
        let admitted = (0..1000).filter(|_| limit.admits(start)).count();
        assert_eq!(admitted as u64, LINES_PER_PERIOD);

        assert_eq!(limit.end_period(start + PERIOD / 2), 0);
        assert!(!limit.admits(start + PERIOD / 2));
        assert_eq!(limit.end_period(start + PERIOD), 1001 - LINES_PER_PERIOD);
        assert_eq!(limit.end_period(start + PERIOD), 0);
        assert!(limit.admits(start + PERIOD));
    }
}
