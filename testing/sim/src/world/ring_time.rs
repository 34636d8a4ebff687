//! The ring's time follows virtual time, whatever the machines' clocks do, and so history and holds last as long as they should.
//!
//! It begins at the founder's wall clock. After that only a restart can move it ahead: a roll call takes the
//! logged ceiling for the clock of an earlier run. An operator who overrules witnesses can, too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torc_checker::{Operation, Outcome, Revision, Step};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::identity::RingId;
use torc_protocol::time::Timestamp;

/// How far above its clock a node logs its ceiling.
const PUSH_OF_A_RESTART: Duration = Duration::from_secs(2);
/// Each reading of a clock is a microsecond above the last, so a burst of them runs a little ahead.
const SLACK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RingTime {
    rings: BTreeSet<RingId>,
    /// What the founder's wall clock would have shown at the beginning of virtual time, plus the leaps since.
    origin: Timestamp,
    /// The same for the latest wall clock at an overruling, to which the ring's time may leap. It excuses no loss of history.
    latest_origin: Timestamp,
    /// How far the restarts and the long turns so far may have pushed the ring's time.
    pushes: Duration,
    /// The revisions that clients were given, each with the time at which the first such call began.
    issued: BTreeMap<Revision, Duration>,
    pub held: Option<Revision>,
    /// The highest revision at which a client has asked for a compaction.
    compacted: Revision,
    pub has_overruling: bool,
    /// Where a recovery from doubted disks has ended the history.
    given_up_at: Timestamp,
}

impl RingTime {
    /// The first node to know a ring's id is its founder.
    pub fn note_ring(&mut self, now: Duration, ring: RingId, wall: Timestamp) {
        if self.rings.insert(ring) {
            self.origin = self.origin.max(wall - now);
        }
    }

    pub fn note_restart(&mut self) {
        self.pushes += PUSH_OF_A_RESTART;
    }

    /// An overloaded node is told that all its input came when its turn began, so the clocks in it seem to be ahead.
    pub fn note_turn(&mut self, length: Duration) {
        self.pushes += length;
    }

    pub fn check_clock(&self, now: Duration, clock: Timestamp) {
        let expected = self.origin.max(self.latest_origin) + now;
        let lead = Duration::from_micros(clock.0.saturating_sub(expected.0));
        let explained = self.explained_lead();
        assert!(
            lead <= explained,
            "the ring's time is {lead:.3?} ahead, and only {explained:.3?} is explained"
        );
    }

    pub fn note_answer(&mut self, operation: &Operation) {
        if let Outcome::Answered(response) = &operation.outcome
            && revisions_read(operation).is_empty()
        {
            self.issued.entry(response.revision).or_insert(Duration::from_micros(operation.began));
        }
    }

    pub fn note_compaction(&mut self, revision: Revision) {
        self.compacted = self.compacted.max(revision);
    }

    /// Such a recovery takes the ring's time a leap beyond itself, or beyond the median of some wall clocks.
    pub fn note_overruling(&mut self, now: Duration, latest_wall: Timestamp) {
        self.has_overruling = true;
        self.latest_origin = self.latest_origin.max(latest_wall - now);
    }

    pub fn note_given_up(&mut self, now: Duration, at: Timestamp) {
        self.check_clock(now, at);
        self.given_up_at = self.given_up_at.max(at);
        self.origin = self.origin.max(at - now);
    }

    /// For a call that was refused as compacted.
    pub fn check_compacted(&self, now: Duration, history: Duration, operation: &Operation) {
        let revisions = revisions_read(operation);
        let must_be_kept = |revision: &Revision| match self.held {
            _ if revision.cast_unsigned() < self.given_up_at.0 => false,
            Some(held) if held <= *revision && self.hold_is_in_force(now) => true,
            _ => *revision >= self.compacted && self.is_younger_than(now, *revision, history),
        };
        let is_too_early = !revisions.is_empty() && revisions.iter().all(must_be_kept);
        assert!(!is_too_early, "compacted too early: {operation}");
    }

    /// For a watch that was cancelled as compacted, when it had been told of everything up to `after`.
    pub fn check_watch_compacted(&self, now: Duration, history: Duration, after: Timestamp) {
        let latest_time = self.origin + now + self.explained_lead();
        assert!(
            after < self.given_up_at.max(latest_time - history),
            "a watch after {after:?} was compacted too early"
        );
    }

    pub fn hold_is_in_force(&self, now: Duration) -> bool {
        self.held.is_some_and(|held| self.is_younger_than(now, held, HOLD_LASTS))
    }

    fn is_younger_than(&self, now: Duration, revision: Revision, span: Duration) -> bool {
        self.issued.get(&revision).is_some_and(|&issued| now - issued + self.explained_lead() < span)
    }

    fn explained_lead(&self) -> Duration {
        SLACK + self.pushes
    }
}

fn revisions_read(operation: &Operation) -> Vec<Revision> {
    let mut revisions = Vec::new();
    for step in operation.request.success.iter().chain(&operation.request.failure) {
        if let Step::Read(read) = step {
            revisions.extend(read.revision);
        }
    }
    revisions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn one_wall_clock_that_is_far_ahead_excuses_no_cancelled_watch() {
        let (now, hour) = (Duration::from_secs(10), Duration::from_secs(3600));
        let at = Timestamp::ZERO + hour;
        let mut ring_time = RingTime::default();
        ring_time.note_overruling(now, at + hour);
        ring_time.note_given_up(now, at);
        ring_time.check_watch_compacted(now, hour / 12, at.next());
    }
}
