//! One process's monotonic clock: it starts anywhere and runs at its own speed.

use std::time::Duration;

use torc_protocol::time::Instant;

use crate::dice::Dice;

const MILLION: u64 = 1_000_000;

pub struct Clock {
    origin: u64,
    ticks_per_second: u64,
}

impl Clock {
    pub fn draw(dice: &mut Dice, drift: f64) -> Self {
        let speed = 1.0 + dice.between(-drift, drift);
        let origin = if dice.chance(0.5) { 0 } else { dice.seed() >> 24 };
        Self { origin, ticks_per_second: (speed * MILLION as f64) as u64 }
    }

    pub fn jump(&mut self, by: Duration) {
        self.origin += by.as_micros() as u64;
    }

    /// What the clock shows once the process has run for `uptime`.
    pub fn read(&self, uptime: Duration) -> Instant {
        Instant(self.origin + uptime.as_micros() as u64 * self.ticks_per_second / MILLION)
    }

    /// The first uptime at which the clock shows at least `instant`.
    pub fn uptime_at(&self, instant: Instant) -> Duration {
        let ticks = instant.0.saturating_sub(self.origin);
        Duration::from_micros(ticks.saturating_mul(MILLION).div_ceil(self.ticks_per_second))
    }
}
