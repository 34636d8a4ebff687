//! How long a backup's scan rests between its pages, to leave the processor and the disk to clients.
//!
//! A rest is a multiple of the time that the page has taken, so it grows with any queue that the read has met, here or at
//! another replica. `journal/decisions/backups-in-folders.md` has the measurements.

use std::time::{Duration, Instant};

/// A node with so many requests and syncs a second rests in full, and one with fewer in proportion.
const BUSY: f64 = 40.0;
/// All its scans together then read for a third of the time at the most.
const READS_FOR_ONE_IN: f64 = 3.0;
const LONGEST_REST: Duration = Duration::from_secs(2);
const MEASURED_OVER: Duration = Duration::from_millis(200);

pub struct Activity {
    since: Instant,
    count: u64,
    /// From 0 to 1.
    level: f64,
}

impl Activity {
    /// `count` is of the node's requests and syncs so far. It is taken to be busy until that has been watched for a while.
    pub fn new(now: Instant, count: u64) -> Self {
        Self { since: now, count, level: 1.0 }
    }

    pub fn rest(&mut self, now: Instant, count: u64, page_took: Duration, scans: usize) -> Duration {
        let elapsed = now - self.since;
        if elapsed >= MEASURED_OVER {
            // The count begins anew when a recovery restarts the node within its process.
            let level =
                (count.checked_sub(self.count).unwrap_or(count) as f64 / elapsed.as_secs_f64() / BUSY)
                    .min(1.0);
            *self = Self { since: now, count, level };
        }
        page_took.mul_f64(self.level * (READS_FOR_ONE_IN * scans.max(1) as f64 - 1.0)).min(LONGEST_REST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_rest_only_beside_other_work_and_share_their_time() {
        let (began, page) = (Instant::now(), Duration::from_millis(100));
        let mut activity = Activity::new(began, 0);
        let mut rest =
            |second, count, scans| activity.rest(began + Duration::from_secs(second), count, page, scans);
        assert_eq!(rest(1, 0, 3), Duration::ZERO);
        assert_eq!(rest(2, 500, 1), 2 * page);
        assert_eq!(rest(3, 1000, 3), 8 * page);
        assert_eq!(rest(4, 1000, 3), Duration::ZERO);
    }

    #[test]
    fn the_count_may_begin_anew() {
        let (began, page) = (Instant::now(), Duration::from_millis(100));
        assert_eq!(
            Activity::new(began, 1000).rest(began + Duration::from_secs(1), 0, page, 1),
            Duration::ZERO
        );
    }
}
