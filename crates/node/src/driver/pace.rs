//! Slows the turns of a busy node down, so that each one carries more.
//!
//! A packet costs far more than a message inside it, and so does a wake-up. A node that reacts to
//! every packet at once spends most of its time on those, and makes its peers do the same. An idle
//! node is never held up.

use std::time::{Duration, Instant};

/// Below this many inputs a second there is too little to gather.
const BUSY_FROM: f64 = 2_000.0;
const LONGEST_PERIOD: Duration = Duration::from_millis(2);
const MEASURED_OVER: Duration = Duration::from_millis(100);

pub struct Pace {
    last_turn: Instant,
    period: Duration,
    counting_since: Instant,
    inputs: usize,
}

impl Pace {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { last_turn: now, period: Duration::ZERO, counting_since: now, inputs: 0 }
    }

    /// Blocks the whole thread, so that nobody has to wake it while input gathers in the sockets.
    /// Returns whether the node is busy enough for that.
    pub fn rest(&mut self, inputs: usize) -> bool {
        let now = Instant::now();
        self.inputs += inputs;
        if now - self.counting_since >= MEASURED_OVER {
            let rate = self.inputs as f64 / (now - self.counting_since).as_secs_f64();
            self.period = LONGEST_PERIOD.mul_f64((rate / BUSY_FROM - 1.0).clamp(0.0, 1.0));
            (self.counting_since, self.inputs) = (now, 0);
        }
        std::thread::sleep((self.last_turn + self.period).saturating_duration_since(now));
        self.last_turn = Instant::now();
        !self.period.is_zero()
    }
}
