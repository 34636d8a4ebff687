//! Whether reads or writes cause more of this node's work.
//!
//! Under one window for both, writes would starve. They stay in progress several times as long as reads, and often all
//! need the same segment. So the kind that causes less of the work gets a wider window, and a flood of either kind is
//! held back before the other is.

use std::time::Duration;

use crate::types::Instant;

/// Work is counted in bytes. A request costs this much besides its own, and a write brings votes, a decision and a sync.
const READ: f32 = 1000.0;
const WRITE: f32 = 4000.0;
const HALF_LIFE: Duration = Duration::from_millis(500);
const REVISED_EVERY: Duration = Duration::from_millis(10);
/// Both kinds have the same window while writes cause this many times the work of reads. An edit begins with a read, so
/// it has passed one window already.
const BALANCE: f32 = 2.0;
/// For each doubling of the imbalance, the window of the lesser kind doubles so many times, up to a limit.
const GAIN: f32 = 3.0;
const MAX_DOUBLINGS: f32 = 6.0;

#[derive(Debug, Default)]
pub(crate) struct WorkMix {
    /// Sums in which the past fades.
    reads: f32,
    writes: f32,
    revised_at: Instant,
    /// Of the window for writes. If it is negative, that for reads is the wider.
    doublings: f32,
}

impl WorkMix {
    pub fn note_request(&mut self, is_write: bool, bytes: usize) {
        let (sum, cost) = if is_write { (&mut self.writes, WRITE) } else { (&mut self.reads, READ) };
        *sum += cost + bytes as f32;
    }

    pub(super) fn note_bytes_read(&mut self, bytes: usize) {
        self.reads += bytes as f32;
    }

    pub(super) fn revise(&mut self, now: Instant) {
        if now - self.revised_at >= REVISED_EVERY {
            let age = now - std::mem::replace(&mut self.revised_at, now);
            let kept = (-age.div_duration_f32(HALF_LIFE)).exp2();
            (self.reads, self.writes) = (self.reads * kept, self.writes * kept);
            self.doublings = GAIN * ((BALANCE * self.reads + WRITE) / (self.writes + WRITE)).log2();
        }
    }

    /// How often the window of this kind is doubled.
    pub(super) fn doublings(&self, is_write: bool) -> f32 {
        if crate::knobs::Knob::OldFlow.on() || crate::knobs::Knob::NoFavour.on() { return 0.0; }
        (if is_write { self.doublings } else { -self.doublings }).clamp(0.0, MAX_DOUBLINGS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kind_that_floods_gets_no_wider_window() {
        let (mut mix, mut now) = (WorkMix::default(), Instant(0));
        let mut doublings_after = |reads, writes| {
            for _ in 0..300 {
                (0..reads).for_each(|_| mix.note_request(false, 0));
                (0..writes).for_each(|_| mix.note_request(true, 0));
                now = now + REVISED_EVERY;
                mix.revise(now);
            }
            [false, true].map(|is_write| mix.doublings(is_write))
        };
        assert_eq!(doublings_after(0, 0), [0.0, 0.0]);
        assert_eq!(doublings_after(100, 5), [0.0, MAX_DOUBLINGS]);
        assert_eq!(doublings_after(20, 100), [MAX_DOUBLINGS, 0.0]);
    }
}
