//! Spaces out the bulk files that a node takes while its clients suffer, or its disk falls behind.
//!
//! A file costs tens of milliseconds at once, so a rate of bytes that suits copies gives way too late.

use std::time::Duration;

use crate::types::Instant;

/// The gaps are those after a file of this size.
const USUAL_BYTES: usize = 5 << 19;
/// A donor's link brings a file in about this time, so a shorter gap would change nothing.
const FIRST_GAP: Duration = Duration::from_millis(300);
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct FilePace {
    gap: Duration,
    pub last_taken: Instant,
    next_at: Instant,
}

impl FilePace {
    /// Takes a file, unless it is too soon. `suffered_at` is when clients' requests or a sync last queued for too long.
    pub fn take(&mut self, now: Instant, bytes: usize, suffered_at: Option<Instant>) -> bool {
        if now < self.next_at {
            return false;
        }
        self.gap = match suffered_at {
            Some(at) if at > self.last_taken => (2 * self.gap).clamp(FIRST_GAP, LONGEST_GAP),
            Some(_) => self.gap * 15 / 16,
            None => Duration::ZERO,
        };
        self.last_taken = now;
        let millis = self.gap.as_millis() as u64 * bytes as u64 / USUAL_BYTES as u64;
        self.next_at = now + Duration::from_millis(millis);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_files_are_spaced_out_while_clients_suffer_however_many_ask() {
        let taken_in_a_minute = |bytes, do_suffer: bool| {
            let mut pace = FilePace::default();
            let times = (1..=600).map(|tenths| Instant(tenths * 100_000));
            times.filter(|&now| pace.take(now, bytes, do_suffer.then_some(now))).count()
        };
        assert_eq!(taken_in_a_minute(USUAL_BYTES, false), 600);
        assert_eq!(taken_in_a_minute(1000, true), 600);
        assert_eq!(taken_in_a_minute(USUAL_BYTES, true), 32);
    }
}
