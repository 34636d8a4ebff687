//! Notices when a stream of packets pauses for much longer than it usually does. This only serves to explain delays.

use std::time::Duration;

use crate::types::Instant;

/// A gap is a silence if it is this many times as long as the usual one, and `MIN_SILENCE` at least.
const UNUSUAL: u64 = 8;
const MIN_SILENCE: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(super) struct Silences {
    last_packet: Option<Instant>,
    /// A moving average, in microseconds.
    usual_gap: u64,
    /// When the last silence that is over began and ended.
    last_silence: (Instant, Instant),
}

impl Silences {
    pub fn note_packet(&mut self, now: Instant) {
        let Some(previous) = self.last_packet.replace(now) else { return };
        if self.is_silence(previous, now) {
            self.last_silence = (previous, now);
        }
        self.usual_gap = (self.usual_gap * 31 + now.0.saturating_sub(previous.0)) / 32;
    }

    /// Whether a silence, past or present, takes up half of the time from `since` until `now`.
    pub fn covers_most_of(&self, since: Instant, now: Instant) -> bool {
        let (began, ended) = match self.last_packet {
            Some(previous) if self.is_silence(previous, now) => (previous, now),
            _ => self.last_silence,
        };
        2 * (ended - began.max(since)) > now - since
    }

    fn is_silence(&self, began: Instant, ended: Instant) -> bool {
        ended.0.saturating_sub(began.0) > (UNUSUAL * self.usual_gap).max(MIN_SILENCE.as_micros() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_a_silence_only_if_packets_usually_come_much_faster() {
        for (usual_gap, is_silence) in [(1_000, true), (100_000, false)] {
            let mut silences = Silences::default();
            (1..=200).for_each(|packet| silences.note_packet(Instant(packet * usual_gap)));
            let asked = Instant(200 * usual_gap);
            let answered = asked + Duration::from_millis(150);
            assert_eq!(silences.covers_most_of(asked, answered), is_silence);

            // What has piled up arrives all at once.
            (0..10).for_each(|_| silences.note_packet(answered));
            assert_eq!(silences.covers_most_of(asked, answered), is_silence);
            assert!(!silences.covers_most_of(answered, answered + Duration::from_millis(3)));
        }
    }
}
