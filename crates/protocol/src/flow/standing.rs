//! Tells a queue that stands from a delay that passes.
//!
//! A stall or a burst makes some samples late, whereas a standing queue makes all of them late. So the test is the
//! shortest recent delay, as in CoDel.

use std::collections::VecDeque;
use std::time::Duration;

/// A queue stands once every sample of this long has shown it.
const SPAN: Duration = Duration::from_millis(200);
/// One long stall must not fill the span by itself, so the time between two samples counts as no more than this.
const MAX_GAP: Duration = Duration::from_millis(70);
/// A window that works keeps its queue from standing. So while it is narrowed, every delay is believed for so many times as
/// long as a queue has stood, up to a limit.
const BELIEF: u32 = 20;
const MAX_BELIEF: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub delay: Duration,
    /// What even the luckiest have met, if the sample sums up several delays.
    pub least: Duration,
    /// The part of the delay that is known to come from the node's own work.
    pub from_work: Duration,
    /// Whether a queue is known to stand, although single samples may miss it.
    pub is_known_to_stand: bool,
}

impl Sample {
    /// Without a part that has another cause.
    pub(super) fn less(self, part: Duration) -> Self {
        let [delay, least, from_work] =
            [self.delay, self.least, self.from_work].map(|it| it.saturating_sub(part));
        Self { delay, least, from_work, ..self }
    }
}

impl From<Duration> for Sample {
    fn from(delay: Duration) -> Self {
        Self { delay, least: delay, from_work: Duration::ZERO, is_known_to_stand: false }
    }
}

#[derive(Debug)]
pub(super) struct StandingQueue {
    /// The sum of the gaps between the samples.
    clock: Duration,
    /// The samples that no later one has undercut, each after its time by `clock`. The shortest is first.
    lows: VecDeque<(Duration, Duration)>,
    last_delay: Duration,
    believed_for: Duration,
}

impl Default for StandingQueue {
    fn default() -> Self {
        let (clock, low, last_delay, believed_for) = Default::default();
        Self { clock, lows: [low].into(), last_delay, believed_for }
    }
}

impl StandingQueue {
    /// How much of a sample, which came `gap` after the last, is a queue. One of up to `harmless` never counts as standing.
    pub fn length(&mut self, sample: Sample, gap: Duration, harmless: Duration, is_calm: bool) -> Duration {
        let Sample { delay, least, from_work, is_known_to_stand } = sample;
        let shortest = self.shortest_with(least, gap);
        let is_growing = delay >= std::mem::replace(&mut self.last_delay, delay);
        self.believed_for = if is_calm {
            Duration::ZERO
        } else if shortest > harmless {
            (self.believed_for + BELIEF * gap.min(MAX_GAP)).min(MAX_BELIEF)
        } else {
            self.believed_for.saturating_sub(gap)
        };
        if is_known_to_stand || shortest > harmless || !self.believed_for.is_zero() {
            delay
        } else if is_growing || !is_calm {
            // A flood would multiply its backlog while that is shown to stand, so work that piles up counts at once.
            shortest.max(from_work)
        } else {
            shortest
        }
    }

    fn shortest_with(&mut self, sample: Duration, gap: Duration) -> Duration {
        self.clock += gap.min(MAX_GAP);
        while self.lows.pop_back_if(|&mut (_, low)| low >= sample).is_some() {}
        self.lows.push_back((self.clock, sample));
        while self.lows.pop_front_if(|&mut (at, _)| self.clock - at > SPAN).is_some() {}
        self.lows[0].1
    }
}
