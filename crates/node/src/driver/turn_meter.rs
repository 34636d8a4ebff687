//! Measures the processor time of long turns, by which the node tells its own work from a machine that keeps it waiting,
//! and the share of a core that all turns take.

use std::time::{Duration, Instant};

use nix::time::ClockId;

/// The thread's clock takes a system call, so short turns share a reading.
const READ_EVERY: Duration = Duration::from_millis(4);
/// Peers steer their requests by the share, which would swing if it followed their choices in steps.
const SHARE_MEMORY: Duration = Duration::from_millis(1500);

/// All tasks run on the node's thread, so this thread's clock is that of the node.
fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

pub struct TurnMeter {
    read_at: Instant,
    reading: Duration,
    cpu_share: f32,
}

impl TurnMeter {
    pub fn new() -> Self {
        Self { read_at: Instant::now(), reading: cpu_time(), cpu_share: 0.0 }
    }

    /// A moving average.
    pub fn cpu_share(&self) -> f32 {
        self.cpu_share
    }

    /// What the thread has used since the turn before, give or take a few milliseconds, unless it was less than that.
    pub fn end_turn(&mut self) -> Option<Duration> {
        if self.read_at.elapsed() < READ_EVERY {
            return None;
        }
        let before = std::mem::replace(self, Self::new());
        let (used, elapsed) = (self.reading.saturating_sub(before.reading), self.read_at - before.read_at);
        let kept = (-elapsed.div_duration_f32(SHARE_MEMORY)).exp();
        self.cpu_share = kept * before.cpu_share + (1.0 - kept) * used.div_duration_f32(elapsed);
        Some(used).filter(|&used| used >= READ_EVERY)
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
        let share = meter.cpu_share();
        std::thread::sleep(TURN);
        assert!(meter.end_turn() < Some(TURN / 2));
        assert!(meter.cpu_share() < share && share < 1.0);
    }
}
