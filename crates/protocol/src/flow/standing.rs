//! Tells a queue that stands from a delay that passes.
//!
//! A stall or a burst makes some samples late, whereas a standing queue makes all of them late. So the measure is the
//! shortest recent delay, as in CoDel.

use std::collections::VecDeque;
use std::time::Duration;

/// One long stall must not fill the span by itself, so the time between two samples counts as no more than this.
const MAX_GAP: Duration = Duration::from_millis(70);

#[derive(Debug)]
pub(super) struct StandingDelay {
    /// The sum of the gaps.
    clock: Duration,
    /// The samples that no later one has undercut, each after its time by `clock`. The shortest is first.
    lows: VecDeque<(Duration, Duration)>,
}

impl Default for StandingDelay {
    fn default() -> Self {
        Self { clock: Duration::ZERO, lows: [Default::default()].into() }
    }
}

impl StandingDelay {
    /// Takes a sample that came `gap` after the last, and returns the shortest within `span`.
    pub fn note(&mut self, gap: Duration, sample: Duration, span: Duration) -> Duration {
        self.clock += gap.min(MAX_GAP);
        while self.lows.pop_back_if(|&mut (_, low)| low >= sample).is_some() {}
        self.lows.push_back((self.clock, sample));
        while self.lows.pop_front_if(|&mut (at, _)| self.clock - at > span).is_some() {}
        self.lows[0].1
    }
}
