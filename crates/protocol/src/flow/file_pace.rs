//! Spaces out the bulk files that a node takes while its clients suffer.
//!
//! A file costs tens of milliseconds at once, so a rate of bytes that suits copies gives way too late.

use std::time::Duration;

use crate::types::Instant;

/// A donor's link brings a file in about this time, so a shorter gap would change nothing.
const FIRST_GAP: Duration = Duration::from_millis(300);
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// Coordinators go on without a member that is far behind, so its debt must not grow for ever.
pub(crate) const LONGEST_FILE_WAIT: Duration = Duration::from_secs(35);

#[derive(Debug, Default)]
pub(crate) struct FilePace {
    gap: Duration,
    last_came: Instant,
    last_turn: Instant,
}

impl FilePace {
    /// When a file that has just come may be locked. `suffered_at` is when clients' requests last queued for too long.
    pub fn next_turn(&mut self, now: Instant, suffered_at: Option<Instant>) -> Instant {
        self.gap = match suffered_at {
            Some(at) if at > self.last_came => (2 * self.gap).clamp(FIRST_GAP, LONGEST_GAP),
            Some(_) => self.gap * 15 / 16,
            None => self.gap / 2,
        };
        self.last_came = now;
        self.last_turn = (self.last_turn + self.gap).clamp(now, now + LONGEST_FILE_WAIT);
        self.last_turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_spaced_out_only_while_clients_suffer() {
        let (mut pace, mut now) = (FilePace::default(), Instant(1));
        let mut wait_of_last = |files, do_suffer: bool| {
            (0..files).fold(Duration::ZERO, |_, _| {
                let came = now + Duration::from_millis(10);
                now = pace.next_turn(came, do_suffer.then_some(came));
                now - came
            })
        };
        assert_eq!(wait_of_last(10, false), Duration::ZERO);
        assert_eq!(wait_of_last(10, true), LONGEST_GAP - Duration::from_millis(10));
        assert_eq!(wait_of_last(10, false), Duration::ZERO);
    }
}
