//! Keeps syncs some time apart in the long run. A node that has been quiet waits for nothing.

use std::time::{Duration, Instant};

/// So many syncs may come sooner than the gap allows. That is enough for a lone transaction.
const ADVANCE: u32 = 2;

pub struct SyncBudget {
    spent_until: Instant,
}

impl SyncBudget {
    pub fn new(now: Instant) -> Self {
        Self { spent_until: now }
    }

    /// How long the next sync has to wait, if they are to be `gap` apart in the long run.
    pub fn wait(&self, now: Instant, gap: Duration) -> Duration {
        self.spent_until.saturating_duration_since(now).saturating_sub(ADVANCE * gap).min(gap)
    }

    pub fn spend(&mut self, now: Instant, gap: Duration) {
        self.spent_until = self.spent_until.clamp(now, now + ADVANCE * gap) + gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_node_syncs_at_once_and_a_busy_one_once_in_each_gap() {
        let (gap, mut now) = (Duration::from_millis(12), Instant::now());
        let mut budget = SyncBudget::new(now);
        for _ in 0..2 {
            let waits = [(); 5].map(|()| {
                let wait = budget.wait(now, gap);
                now += wait;
                budget.spend(now, gap);
                wait
            });
            assert_eq!(waits, [0, 0, 0, 1, 1].map(|gaps| gaps * gap));
            assert!(budget.wait(now, Duration::ZERO).is_zero());
            now += 100 * gap;
        }
    }
}
