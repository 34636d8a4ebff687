//! Whether a segment's range readers keep running into its writers, and how good a stamper it is.

use std::time::Duration;

use crate::types::Instant;
use crate::wire::Heat;

const MEMORY: Duration = Duration::from_secs(2);
/// If readers meet writers less often than this, it is cheaper to let them retry than to stamp every write.
const READ_CONFLICTS_WHEN_HOT: f32 = 4.0;
/// The segment that stamps now has this much of an edge, so that two equals do not keep trading places.
const INCUMBENCY: f32 = 0.25;
/// Who stamps now is judged by about this many of the latest writers.
const LATEST_WRITERS: f32 = 32.0;
/// Some writers have no other stamper to choose, so the rest must follow them. Even this share of them outweighs an
/// incumbent.
const FEW_WITHOUT_CHOICE: f32 = 0.02;

/// Counts that fade with time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contention {
    faded_at: Instant,
    read_conflicts: f32,
    writers: f32,
    writers_without_choice: f32,
    share_stamped_here: f32,
}

impl Contention {
    pub fn note_read_conflict(&mut self, now: Instant) {
        self.fade(now);
        self.read_conflicts += 1.0;
    }

    /// Returns `None` if the segment is not hot.
    pub fn note_writer(&mut self, now: Instant, stamps_here: bool, had_choice: bool) -> Option<Heat> {
        self.fade(now);
        self.writers += 1.0;
        self.writers_without_choice += f32::from(stamps_here && !had_choice);
        self.share_stamped_here += (f32::from(stamps_here) - self.share_stamped_here) / LATEST_WRITERS;
        let need = (self.writers_without_choice / self.writers / FEW_WITHOUT_CHOICE).min(1.0);
        let heat = self.writers * (1.0 + INCUMBENCY * (self.share_stamped_here + 2.0 * need));
        (self.read_conflicts >= READ_CONFLICTS_WHEN_HOT).then_some(Heat(heat as u32))
    }

    fn fade(&mut self, now: Instant) {
        let left = 1.0 / (1.0 + (now - self.faded_at).div_duration_f32(MEMORY));
        for count in [&mut self.read_conflicts, &mut self.writers, &mut self.writers_without_choice] {
            *count *= left;
        }
        self.faded_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every writer touches the tail, and a share of them the other segment, which begins as the stamper.
    fn stamps_at_tail(share: f32) -> f32 {
        let (mut rng, mut segments) =
            (fastrand::Rng::with_seed(1), [Contention::default(), Contention::default()]);
        let (mut heats, mut stamps) = ([None, Some(Heat(1))], 0.0);
        for writer in 0..20_000 {
            let now = Instant(writer * 1000);
            let touched = if rng.f32() < share { 2 } else { 1 };
            let (hottest, stamper) = (0..touched).map(|segment| (heats[segment], segment)).max().unwrap();
            let is_rival =
                |heat: &&Option<Heat>| heat.zip(hottest).is_some_and(|(heat, hottest)| heat.rivals(hottest));
            let had_choice = heats[..touched].iter().filter(is_rival).count() > 1;
            for segment in (0..touched).filter(|&segment| segment == 1 || writer > 4000) {
                segments[segment].note_read_conflict(now);
                heats[segment] = segments[segment].note_writer(now, segment == stamper, had_choice);
            }
            stamps += f32::from(stamper == 0 && writer >= 15_000);
        }
        stamps / 5000.0
    }

    #[test]
    fn all_who_write_a_tail_come_to_share_one_stamper() {
        for share in [0.3, 0.6, 0.85, 0.95, 0.98] {
            assert_eq!(stamps_at_tail(share), 1.0, "with {share} of the writers in the other segment");
        }
        assert_eq!(stamps_at_tail(1.0), 0.0);
    }
}
