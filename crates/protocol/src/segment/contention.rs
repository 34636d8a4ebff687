//! Whether a segment's range readers keep running into its writers, and how many writers it has.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Instant;

const MEMORY: Duration = Duration::from_secs(2);
/// Rarer meetings than this are cheaper to sit out than to stamp every write for.
const MEETINGS_WHEN_HOT: f32 = 4.0;
/// The segment that stamps now has this much of an edge, so that two equals do not keep trading places.
const INCUMBENCY: f32 = 0.25;
/// Who stamps now is judged by about this many of the latest writers.
const LATEST_WRITERS: f32 = 32.0;

/// A transaction takes its stamp from the hottest segment that it writes. Those who write one busy
/// range should all choose the same, and the one that most of them touch is the best bet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Heat(u32);

/// Counts that fade with time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contention {
    faded_at: Instant,
    meetings: f32,
    writers: f32,
    share_stamped_here: f32,
}

impl Contention {
    pub fn note_meeting(&mut self, now: Instant) {
        self.fade(now);
        self.meetings += 1.0;
    }

    /// Gives nothing if the segment is not hot.
    pub fn note_writer(&mut self, now: Instant, stamps_here: bool) -> Option<Heat> {
        self.fade(now);
        self.writers += 1.0;
        self.share_stamped_here += (f32::from(stamps_here) - self.share_stamped_here) / LATEST_WRITERS;
        let heat = self.writers * (1.0 + INCUMBENCY * self.share_stamped_here);
        (self.meetings >= MEETINGS_WHEN_HOT).then_some(Heat(heat as u32))
    }

    fn fade(&mut self, now: Instant) {
        let left = 1.0 / (1.0 + (now - self.faded_at).div_duration_f32(MEMORY));
        (self.faded_at, self.meetings, self.writers) = (now, self.meetings * left, self.writers * left);
    }
}
