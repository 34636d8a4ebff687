//! The protocol's monotonic clock, and the one alarm that it sets.

use std::cell::Cell;
use std::pin::Pin;
use std::time::Duration;

use nix::time::ClockId;
use tokio::time::{self, Sleep};
use torc_protocol::time::Instant;

/// Keeps "never" within what the runtime's clock can express.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
const SHORTEST_SUSPENSION: Duration = Duration::from_millis(100);

pub struct Timer {
    origin: time::Instant,
    /// The runtime's clock leaves out the time for which the machine was suspended. The protocol must see that as a pause,
    /// or the node would not know that it is behind.
    suspended: Cell<Duration>,
    suspended_since_boot: fn() -> Duration,
    suspended_at_origin: Duration,
    alarm: Pin<Box<Sleep>>,
}

/// It errs low by the time between its two readings.
fn suspended_since_boot() -> Duration {
    let read = |clock: ClockId| Duration::from(clock.now().expect("Linux has this clock"));
    read(ClockId::CLOCK_BOOTTIME).saturating_sub(read(ClockId::CLOCK_MONOTONIC))
}

impl Timer {
    pub fn new() -> Self {
        Self {
            origin: time::Instant::now(),
            suspended: Cell::default(),
            suspended_since_boot,
            suspended_at_origin: suspended_since_boot(),
            alarm: Box::pin(time::sleep(LONGEST_SLEEP)),
        }
    }

    pub fn now(&self) -> Instant {
        let suspended = (self.suspended_since_boot)().saturating_sub(self.suspended_at_origin);
        if suspended > self.suspended.get() + SHORTEST_SUSPENSION {
            self.suspended.set(suspended);
        }
        Instant::default() + self.origin.elapsed() + self.suspended.get()
    }

    pub fn reading_at(&self, moment: std::time::Instant) -> Instant {
        Instant::default() + moment.saturating_duration_since(self.origin.into_std()) + self.suspended.get()
    }

    /// Cheap to cancel and call again: the alarm is set anew only when `wake` has changed.
    pub async fn reach(&mut self, wake: Instant) {
        let now = self.now();
        if wake <= now {
            // The alarm would round this up to a millisecond.
            return tokio::task::yield_now().await;
        }
        let deadline =
            self.origin + (wake.min(now + LONGEST_SLEEP) - (Instant::default() + self.suspended.get()));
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
    async fn a_suspension_of_the_machine_counts_as_time() {
        const NAP: Duration = Duration::from_secs(200);
        let mut timer =
            Timer { suspended_since_boot: || NAP, suspended_at_origin: Duration::ZERO, ..Timer::new() };
        assert_eq!(timer.now(), Instant::default() + NAP);
        timer.reach(Instant::default() + 2 * NAP).await;
        assert_eq!(timer.now(), Instant::default() + 2 * NAP);
    }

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
