//! Tells a disk that is busy with this node's writes from one that is slow for another reason, such as other programs.
//! Refusing writes helps only the first.

use std::time::Duration;

use crate::types::Instant;

/// A disk that has become slower for good is taken as it is after a few of these.
const HALF_LIFE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct WriteSpeed {
    /// In bytes a second. It fades.
    best: f32,
    noted_at: Instant,
}

impl WriteSpeed {
    /// How long so many bytes would take at the best speed.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f32(bytes as f32 / self.best.max(1.0))
    }

    /// Notes a sync, and returns whether it wrote at least half as fast as the disk has lately shown that it can.
    pub fn is_near_best(&mut self, now: Instant, wait: Duration, bytes: usize) -> bool {
        let speed = bytes as f32 / wait.as_secs_f32().max(0.001);
        let age = now - std::mem::replace(&mut self.noted_at, now);
        self.best = speed.max(self.best / age.div_duration_f32(HALF_LIFE).exp2());
        2.0 * speed >= self.best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_disk_that_stalls_is_not_busy_unless_it_stays_slow() {
        let (mut speed, mut now) = (WriteSpeed::default(), Instant(0));
        let mut sync = |millis| {
            now = now + Duration::from_millis(millis);
            speed.is_near_best(now, Duration::from_millis(millis), 100_000)
        };
        assert!(sync(2));
        assert!((0..50).all(|_| !sync(200)));
        assert!((0..50).any(|_| sync(200)));
    }
}
