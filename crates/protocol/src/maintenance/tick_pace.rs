//! Leaves ticks out while a node has too little processor for its seats.
//!
//! The work of a tick, and that of hearing its heartbeats, grows with the seats. At a fixed rate it could take all of the
//! node's time, and leave none for the repairs or moves that would relieve it.

use std::time::Duration;

use crate::quorum::Context;
use crate::types::Instant;

/// A node may leave out one tick in a row for every so many segments.
const SEGMENTS_PER_SKIP: usize = 32;
/// The time from one tick to the next is so many times what a tick takes.
const PERIOD_IN_TICKS: u32 = 6;
const LONGEST_PERIOD: Duration = Duration::from_secs(10);
/// The most that a packet can say.
const LONGEST_OVERRUN: Duration = Duration::from_secs(25);
const SAMPLE_AFTER: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub(super) struct TickPace {
    not_before: Instant,
    /// All ticks so far, and how many there had been at the last two that were made.
    ticks: u64,
    made: [u64; 2],
    last_tick: Option<Instant>,
    /// Before the last two ticks. They exceed the interval only if turns are very long.
    gaps: [Duration; 2],
    /// When the tick that is being timed began.
    began: Option<Instant>,
    /// How long the last two have kept the node from its next turn. A single one may have met a pause.
    took: [Duration; 2],
}

impl TickPace {
    /// Returns whether this tick is to be made. If so, the node's packets say from now on how late the next will be.
    pub fn begin(&mut self, cx: &mut Context, segments: usize) -> bool {
        let (now, interval) = (cx.io.now, cx.io.tuning.probe_interval);
        self.ticks += 1;
        self.gaps = [now - self.last_tick.replace(now).unwrap_or(now), self.gaps[0]];
        if now < self.not_before {
            return false;
        }
        self.made = [self.ticks, self.made[0]];
        let skips = (segments / SEGMENTS_PER_SKIP) as u32;
        let period =
            (PERIOD_IN_TICKS * self.took[0].min(self.took[1])).max(2 * cx.peers.detector.own_backlog());
        let pause = period.min(LONGEST_PERIOD).saturating_sub(interval).min(interval * skips);
        self.not_before = now + pause;
        // An answer may wait for one turn and then for its own, and those may be growing.
        let is_late = self.gaps.iter().all(|&gap| gap > 2 * interval);
        let turns = if is_late { 3 * self.gaps[0].min(2 * self.gaps[1]) } else { Duration::ZERO };
        cx.flow.tick_overrun = (pause + turns).min(LONGEST_OVERRUN);
        self.began = (skips > 0).then_some(now);
        true
    }

    /// For work that is due every so many ticks, including those that are left out.
    pub fn has_passed_multiple_of(&self, ticks: u64) -> bool {
        self.made[0] / ticks > self.made[1] / ticks
    }

    /// Times the last tick, by a timer that falls due right after it.
    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(began) = self.began.take_if(|began| cx.io.sleep_until(*began + SAMPLE_AFTER).is_ready()) {
            self.took = [cx.io.now - began, self.took[0]];
        }
    }
}
