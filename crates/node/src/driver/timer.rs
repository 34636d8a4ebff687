//! The protocol's monotonic clock, and the one alarm that it sets.

use std::pin::Pin;
use std::time::Duration;

use tokio::time::{self, Sleep};
use torc_protocol::time::Instant;

/// Keeps "never" within what the runtime's clock can express.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

pub struct Timer {
    origin: time::Instant,
    alarm: Pin<Box<Sleep>>,
}

impl Timer {
    pub fn new() -> Self {
        Self { origin: time::Instant::now(), alarm: Box::pin(time::sleep(LONGEST_SLEEP)) }
    }

    pub fn now(&self) -> Instant {
        Instant::default() + self.origin.elapsed()
    }

    pub fn reading_at(&self, moment: std::time::Instant) -> Instant {
        Instant::default() + moment.saturating_duration_since(self.origin.into_std())
    }

    /// Cheap to cancel and call again: the alarm is set anew only when `wake` has changed.
    pub async fn reach(&mut self, wake: Instant) {
        let now = self.now();
        if wake <= now {
            // The alarm would round this up to a millisecond.
            return tokio::task::yield_now().await;
        }
        let deadline = self.origin + (wake.min(now + LONGEST_SLEEP) - Instant::default());
        if self.alarm.deadline() != deadline {
            self.alarm.as_mut().reset(deadline);
        }
        self.alarm.as_mut().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn follows_a_wake_that_moves_earlier_or_into_the_past() {
        let mut timer = Timer::new();
        assert!(time::timeout(Duration::from_secs(1), timer.reach(Instant(u64::MAX))).await.is_err());
        for wake in [Instant(3_000_000), Instant(0)] {
            timer.reach(wake).await;
            assert_eq!(timer.now(), Instant(3_000_000));
        }
    }
}
