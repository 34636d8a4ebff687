//! Logs what the protocol decides: routine transitions at debug level, and those that follow a failure at info level.
//!
//! One failure can set off thousands of the second kind, so only a few in each period are logged at info level.
//! The rest go to the debug level, and one line says how many they were.

use std::mem;
use std::time::Duration;

use torc_protocol::time::Instant;
use torc_protocol::transitions::Transition;

const PERIOD: Duration = Duration::from_secs(60);
const LINES_PER_PERIOD: u64 = 20;

/// Views and commits are limited separately, so that a flood of recovered commits hides no eviction.
#[derive(Default)]
pub struct TransitionLog {
    views: Limit,
    commits: Limit,
}

impl TransitionLog {
    pub fn log(&mut self, now: Instant, transition: &Transition) {
        let limit = match transition {
            Transition::CommitRecovered { .. } | Transition::CommitRetained { .. } => &mut self.commits,
            _ => &mut self.views,
        };
        let kind: &str = transition.into();
        if !transition.is_routine() && limit.admits(now) {
            tracing::info!(kind, "{transition}");
        } else {
            tracing::debug!(kind, "{transition}");
        }
    }

    /// Must be called before the transitions of each turn.
    pub fn end_periods(&mut self, now: Instant) {
        for (limit, subject) in [(&mut self.views, "views"), (&mut self.commits, "commits")] {
            let left_out = limit.end_period(now);
            if left_out > 0 {
                tracing::info!(
                    "{left_out} more lines about {subject} in the last minute were only for debug level"
                );
            }
        }
    }
}

/// A period begins with its first line.
#[derive(Default)]
struct Limit {
    period_ends: Instant,
    lines: u64,
}

impl Limit {
    fn admits(&mut self, now: Instant) -> bool {
        if self.lines == 0 {
            self.period_ends = now + PERIOD;
        }
        self.lines += 1;
        self.lines <= LINES_PER_PERIOD
    }

    /// If the period is over, returns how many of its lines were not admitted.
    fn end_period(&mut self, now: Instant) -> u64 {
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
        let mut limit = Limit::default();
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
