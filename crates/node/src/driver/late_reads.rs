//! Counts the reads of one key that were answered late, by their causes and by the peers that they waited for.

use std::mem;
use std::time::Duration;

use torc_protocol::report::LateReads;
use torc_protocol::time::Instant;
use torc_protocol::trace::{Cause, Delay, Trace};

const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LateReadCounter {
    last: LateReads,
    present: LateReads,
    present_ends: Instant,
}

impl LateReadCounter {
    pub fn note_answer(&mut self, now: Instant, trace: Option<&Trace>) {
        self.advance(now);
        self.present.reads += 1;
        let Some(trace) = trace.filter(|trace| trace.total() > LateReads::AFTER) else { return };
        let cause = trace.cause();
        // Nobody is at fault for a distance.
        if matches!(cause, Cause::Peer(_, Delay::RoundTrip)) {
            return;
        }
        count(&mut self.present.by_cause, cause.to_string());
        if let (Cause::Peer(..), Some((_, wait))) = (cause, trace.longest_wait) {
            count(&mut self.present.by_peer, wait.peer.id);
        }
    }

    /// Those of the last period that is over.
    pub fn recent(&mut self, now: Instant) -> LateReads {
        self.advance(now);
        self.last.clone()
    }

    fn advance(&mut self, now: Instant) {
        if now >= self.present_ends {
            let ended = mem::take(&mut self.present);
            self.last = if now - self.present_ends < PERIOD { ended } else { LateReads::default() };
            self.present_ends = now + PERIOD;
        }
    }
}

fn count<T: Ord>(counts: &mut Vec<(T, u64)>, thing: T) {
    match counts.binary_search_by(|(other, _)| other.cmp(&thing)) {
        Ok(index) => counts[index].1 += 1,
        Err(index) => counts.insert(index, (thing, 1)),
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::identity::{NodeId, Peer};
    use torc_protocol::trace::{Stage, Wait};

    use super::*;

    #[test]
    fn counts_what_is_neither_prompt_nor_merely_far_and_soon_forgets_it() {
        let mut counter = LateReadCounter::default();
        let peer = Peer { id: NodeId(7), address: ([127, 0, 0, 1], 1).into() };
        for (millis, delay) in [(60, Delay::PeerSilent), (300, Delay::RoundTrip), (300, Delay::PeerSilent)] {
            let duration = Duration::from_millis(millis);
            let wait = Wait { peer, duration, was_answered: true, resend: None, delay };
            let mut trace = Trace { longest_wait: Some((Stage::Read, wait)), ..Trace::default() };
            trace.stages.add(Stage::Read, duration);
            counter.note_answer(Instant(0), Some(&trace));
        }
        let LateReads { reads, by_cause, by_peer } = counter.recent(Instant(0) + PERIOD);
        assert_eq!(
            (reads, by_cause, by_peer),
            (3, [("read/peer_silent".into(), 1)].into(), [(peer.id, 1)].into())
        );
        assert_eq!(counter.recent(Instant(0) + 2 * PERIOD).reads, 0);
    }
}
