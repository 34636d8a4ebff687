//! Measures the processor time of long turns, by which the node tells its own work from a machine that keeps it waiting,
//! and the shares of the time for which the thread runs and waits for a core.

use std::time::{Duration, Instant};

use nix::time::ClockId;

use crate::pace::time_awake;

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
    awake: Duration,
    cpu_share: f32,
    awake_share: f32,
}

impl TurnMeter {
    pub fn new() -> Self {
        Self {
            read_at: Instant::now(),
            reading: cpu_time(),
            awake: time_awake(),
            cpu_share: 0.0,
            awake_share: 0.0,
        }
    }

    /// A moving average.
    pub fn cpu_share(&self) -> f32 {
        self.cpu_share
    }

    /// This includes the time that a virtual machine's host withholds.
    pub fn waiting_share(&self) -> f32 {
        (self.awake_share - self.cpu_share).max(0.0)
    }

    /// What the thread has used since the turn before, give or take a few milliseconds, unless it was less than that.
    pub fn end_turn(&mut self) -> Option<Duration> {
        if self.read_at.elapsed() < READ_EVERY {
            return None;
        }
        let before = std::mem::replace(self, Self::new());
        let (used, elapsed) = (self.reading.saturating_sub(before.reading), self.read_at - before.read_at);
        let kept = (-elapsed.div_duration_f32(SHARE_MEMORY)).exp();
        let average =
            |share: f32, time: Duration| kept * share + (1.0 - kept) * time.div_duration_f32(elapsed);
        self.cpu_share = average(before.cpu_share, used);
        self.awake_share = average(before.awake_share, self.awake.saturating_sub(before.awake));
        Some(used).filter(|&used| used >= READ_EVERY)
    }
}

/// When it was last read, and for how long the thread had been awake by then.
pub struct IdleMeter(Instant, Duration);

impl IdleMeter {
    pub fn new() -> Self {
        Self(Instant::now(), time_awake())
    }

    /// For how long the thread has had nothing to do since the last call.
    pub fn take(&mut self) -> Duration {
        let Self(read_at, awake) = std::mem::replace(self, Self::new());
        (self.0 - read_at).saturating_sub(self.1.saturating_sub(awake))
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

    #[test]
    fn a_thread_that_is_held_up_in_a_task_waits_and_an_idle_one_does_not() {
        const SPAN: Duration = Duration::from_millis(500);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        crate::pace::install(builder.enable_time()).build().unwrap().block_on(async {
            let mut meter = TurnMeter::new();
            tokio::time::sleep(SPAN).await;
            meter.end_turn();
            let idle = meter.waiting_share();
            std::thread::sleep(2 * SPAN);
            meter.end_turn();
            assert!(meter.waiting_share() > 2.0 * idle + 0.1, "{idle} and {}", meter.waiting_share());
        });
    }
}
