//! Measures the processor time of long turns, by which the node tells its own work from a machine that keeps it waiting.

use std::time::{Duration, Instant};

use nix::time::ClockId;

/// The thread's clock takes a system call, so short turns share a reading.
const READ_EVERY: Duration = Duration::from_millis(4);

/// All tasks run on the node's thread, so this thread's clock is that of the node.
pub fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

pub struct TurnMeter {
    read_at: Instant,
    reading: Duration,
}

impl TurnMeter {
    pub fn new() -> Self {
        Self { read_at: Instant::now(), reading: cpu_time() }
    }

    /// What the thread has used since the turn before, give or take a few milliseconds, unless it was less than that.
    pub fn end_turn(&mut self) -> Option<Duration> {
        if self.read_at.elapsed() < READ_EVERY {
            return None;
        }
        let before = std::mem::replace(self, Self::new());
        Some(self.reading.saturating_sub(before.reading)).filter(|&used| used >= READ_EVERY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_counts_and_waiting_does_not() {
        const TURN: Duration = Duration::from_millis(200);
        let mut meter = TurnMeter::new();
        let began = cpu_time();
        while cpu_time() - began < TURN {}
        assert!(meter.end_turn() >= Some(TURN));
        std::thread::sleep(TURN);
        assert!(meter.end_turn() < Some(TURN / 2));
    }
}
