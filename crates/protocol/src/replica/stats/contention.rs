//! Whether a segment's readers keep running into its writers.

use std::time::Duration;

use crate::types::Instant;
use crate::wire::Heat;

const MEMORY: Duration = Duration::from_secs(2);
/// If readers meet writers less often than this, it is cheaper to let them retry than to stamp every write. A
/// replica of a segment that is not hot yet locks only about three in five writes, and sees no conflict with the rest.
const READ_CONFLICTS_WHEN_HOT: f32 = 2.4;
/// A reader of one key only waits, and never has to try again or fence, so it counts for less.
const FETCH_WEIGHT: f32 = 0.25;
/// Whether the segment is its writers' anchor is judged by about this many of the latest.
const LATEST_WRITERS: f32 = 32.0;

/// Counts that fade with time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contention {
    faded_at: Instant,
    read_conflicts: f32,
    writers: f32,
    share_anchored_here: f32,
}

impl Contention {
    pub fn note_read_conflict(&mut self, now: Instant) {
        self.fade(now);
        self.read_conflicts += 1.0;
    }

    pub fn note_waiting_fetch(&mut self, now: Instant) {
        self.fade(now);
        self.read_conflicts += FETCH_WEIGHT;
    }

    /// `is_anchor` says whether the writer takes a stamp and has its anchor here.
    pub fn note_writer(&mut self, now: Instant, is_anchor: bool) -> Option<Heat> {
        self.fade(now);
        self.writers += 1.0;
        self.share_anchored_here += (f32::from(is_anchor) - self.share_anchored_here) / LATEST_WRITERS;
        self.heat(now)
    }

    /// Returns `None` if the segment is not hot.
    pub fn heat(&self, now: Instant) -> Option<Heat> {
        let is_hot = self.read_conflicts * self.share_left(now) >= READ_CONFLICTS_WHEN_HOT;
        is_hot.then_some(Heat(self.writers as u32))
    }

    /// Whether it is the hottest segment that most of its writers touch.
    pub fn anchors_most_writers(&self) -> bool {
        self.share_anchored_here > 0.5
    }

    fn share_left(&self, now: Instant) -> f32 {
        1.0 / (1.0 + (now - self.faded_at).div_duration_f32(MEMORY))
    }

    fn fade(&mut self, now: Instant) {
        let left = self.share_left(now);
        self.read_conflicts *= left;
        self.writers *= left;
        self.faded_at = now;
    }
}
