//! Makes syncs fewer and larger as the disk slows, so that they leave it time for reads.
//!
//! A sync that takes longer than the disk needs has waited in its queue. The gap between two syncs is a multiple of that wait,
//! and so settles where the disk has a queue for only a small share of the time. An idle disk gets no gap,
//! except between distant sites.

use std::ops::RangeInclusive;
use std::time::Duration;

const GAP_PER_WAIT: u32 = 16;
/// An edit waits for three syncs in a row, and must still be in time.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// A sync takes two or three operations of a disk, so the shortest leaves three quarters of a donor's to reads and copies. Commits
/// there wait far longer for round trips. Admission control would take more than the longest for a queue.
/// See journal/decisions/disk-operations.md.
const GAP_BETWEEN_SITES: RangeInclusive<Duration> = Duration::from_millis(12)..=Duration::from_millis(28);
/// Drives and schedulers vary by this much with no queue at all.
const JITTER: Duration = Duration::from_millis(5);
/// The means are of about so many syncs, and pauses.
const SYNCS_WEIGHED: u32 = 128;
const PAUSES_WEIGHED: f32 = 16.0;
/// A pause only delays clients who each wait for one sync before they ask for the next. It is worth making if, towards
/// its end, requests still come at so many for each gap.
const LEAST_REQUESTS_PER_GAP: f32 = 0.75;
/// Otherwise one in so many is made, to find out when that changes.
const TRIES_ONE_PAUSE_IN: u32 = 16;

pub struct SyncPace {
    /// It creeps upwards, in case the disk has changed.
    quickest: Duration,
    mean_wait: Duration,
    /// The requests that came late in the last pauses, and the seconds in which they could have.
    late_requests: (f32, f32),
    pauses_left_out: u32,
}

impl SyncPace {
    pub fn new() -> Self {
        Self {
            quickest: LONGEST_GAP,
            mean_wait: Duration::ZERO,
            late_requests: (0.0, 0.0),
            pauses_left_out: 0,
        }
    }

    /// How long to wait before the next sync, after one that has taken so long.
    pub fn pause_after(&mut self, took: Duration) -> Duration {
        self.quickest = took.min(self.quickest + self.quickest / SYNCS_WEIGHED);
        // One long stall says no more than a short one.
        let wait = took.saturating_sub(2 * self.quickest + JITTER).min(2 * LONGEST_GAP);
        self.mean_wait = (self.mean_wait * (SYNCS_WEIGHED - 1) + wait) / SYNCS_WEIGHED;
        let (requests, seconds) = self.late_requests;
        if requests * self.gap().as_secs_f32() < LEAST_REQUESTS_PER_GAP * seconds {
            self.pauses_left_out = (self.pauses_left_out + 1) % TRIES_ONE_PAUSE_IN;
            if self.pauses_left_out > 0 {
                return Duration::ZERO;
            }
        }
        self.gap().saturating_sub(took)
    }

    pub fn note_late_requests(&mut self, count: usize, within: Duration) {
        let keep = |sum: f32| sum - sum / PAUSES_WEIGHED;
        let (requests, seconds) = self.late_requests;
        self.late_requests = (keep(requests) + count as f32, keep(seconds) + within.as_secs_f32());
    }

    /// How far apart syncs are to be in the long run, in a ring with distant sites. Commits there bear more of a gap.
    pub fn gap_between_sites(&self) -> Duration {
        (*GAP_BETWEEN_SITES.start() + 2 * self.gap()).min(*GAP_BETWEEN_SITES.end())
    }

    fn gap(&self) -> Duration {
        (GAP_PER_WAIT * self.mean_wait).min(LONGEST_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNC: Duration = Duration::from_micros(500);
    const SLICE: Duration = Duration::from_millis(100);
    const SECONDS: u32 = 30;

    /// A request comes every so often, to a disk that allows so many syncs in each slice of time. Gives the syncs a second, and
    /// the shares of the time that they spent in the disk's queue and in pauses.
    fn play(requests_every: Option<Duration>, syncs_a_slice: u32) -> (u32, f32, f32) {
        play_with(requests_every, syncs_a_slice, |_| Duration::ZERO)
    }

    fn play_with(
        requests_every: Option<Duration>,
        syncs_a_slice: u32,
        gap: fn(&SyncPace) -> Duration,
    ) -> (u32, f32, f32) {
        let (mut pace, mut syncs, mut left) = (SyncPace::new(), 0, 0);
        let [mut now, mut slice_end, mut queued, mut paused] = [Duration::ZERO; 4];
        while now.as_secs() < SECONDS.into() {
            let wait = if left == 0 { slice_end.saturating_sub(now) } else { Duration::ZERO };
            if now + wait >= slice_end {
                (slice_end, left) = (now + wait + SLICE, syncs_a_slice);
            }
            let pause = pace.pause_after(wait + SYNC);
            if !pause.is_zero() {
                let late = requests_every.map_or(0.0, |every| (pause / 2).div_duration_f32(every).round());
                pace.note_late_requests(late as usize, pause / 2);
            }
            (syncs, left, queued, paused) = (syncs + 1, left - 1, queued + wait, paused + pause);
            now += (wait + SYNC + pause).max(requests_every.unwrap_or_default()).max(gap(&pace));
        }
        (syncs / SECONDS, queued.div_duration_f32(now), paused.div_duration_f32(now))
    }

    #[test]
    fn a_disk_with_time_to_spare_is_not_paced() {
        assert_eq!(play(Some(4 * SYNC), 100), (500, 0.0, 0.0));
    }

    #[test]
    fn a_poor_disk_seldom_has_a_queue() {
        let (syncs, queued, _) = play(Some(4 * SYNC), 15);
        assert!((100..=150).contains(&syncs) && queued < 0.15, "{syncs} syncs, queued for {queued}");
    }

    #[test]
    fn between_sites_a_good_disk_syncs_83_times_a_second_and_a_poor_one_less() {
        let play = |syncs_a_slice| play_with(Some(4 * SYNC), syncs_a_slice, SyncPace::gap_between_sites);
        assert_eq!(play(100), (83, 0.0, 0.0));
        let (syncs, queued, _) = play(5);
        assert!((40..=50).contains(&syncs) && queued < 0.1, "{syncs} syncs, queued for {queued}");
    }

    #[test]
    fn a_lone_client_is_seldom_kept_waiting() {
        let (.., paused) = play(None, 15);
        assert!(paused < 0.25, "paused for {paused}");
    }
}
