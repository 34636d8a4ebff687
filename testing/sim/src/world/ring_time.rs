//! The ring's time follows virtual time, whatever the machines' clocks do, and so history and holds last as long as they should.
//!
//! It begins at the founder's wall clock. After that only a restart can move it ahead: a roll call takes the
//! logged ceiling for the clock of an earlier run. So can an operator who overrules witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torc_checker::{Operation, Outcome, Revision, Span, Step};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::identity::RingId;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use super::translate;

/// How far above its clock a node logs its ceiling.
const PUSH_OF_A_RESTART: Duration = Duration::from_secs(2);
/// Each reading of a clock is a microsecond above the last, so a burst of them runs a little ahead.
const SLACK: Duration = Duration::from_millis(100);
/// How long after an operator's word the recovery that it allows may end a range's history.
const EXCUSE_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RingTime {
    rings: BTreeSet<RingId>,
    /// What the founder's wall clock would have shown at the beginning of virtual time, plus the leaps since.
    origin: Timestamp,
    /// The origin before each leap, with the latest time that the ring can have reached by then.
    leaps: Vec<(Timestamp, Timestamp)>,
    /// How far the restarts and the long turns so far may have pushed the ring's time.
    pushes: Duration,
    /// The revisions that clients were given, each with the time at which the first such call began.
    issued: BTreeMap<Revision, Duration>,
    pub held: Option<Revision>,
    /// The highest revision at which a client has asked for a compaction.
    compacted: Revision,
    excuses: Vec<Excuse>,
    /// The segments whose history has ended with an excuse, and where.
    given_up: Vec<(KeyRange, Timestamp)>,
}

/// For a range whose witnesses an operator has overruled.
struct Excuse {
    range: KeyRange,
    /// The origin for the latest wall clock plus a leap. The range's history may end up to there.
    latest_origin: Timestamp,
    until: Duration,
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
        let lead = Duration::from_micros(clock.0.saturating_sub((self.origin + now).0));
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
    pub fn note_overruling(&mut self, now: Duration, range: &KeyRange, latest_wall: Timestamp) {
        let (latest_origin, until) = (latest_wall - now, now + EXCUSE_LASTS);
        self.excuses.push(Excuse { range: range.clone(), latest_origin, until });
    }

    pub fn has_excuse(&self, now: Duration) -> bool {
        self.excuses.iter().any(|excuse| now < excuse.until)
    }

    /// Only the segment that was overruled is believed, and not its neighbours, even once it has merged with them.
    ///
    /// The ring has one time, so every clock may follow this leap. But none may go before it, or further.
    pub fn note_given_up(&mut self, now: Duration, segment: &KeyRange, at: Timestamp) {
        let is_known = self.given_up.iter().any(|(range, known)| *known == at && range.overlaps(segment));
        let allows = |excuse: &Excuse| {
            now < excuse.until
                && excuse.range.overlaps(segment)
                && at <= excuse.latest_origin + now + self.explained_lead()
        };
        if is_known || !self.excuses.iter().any(allows) {
            return self.check_clock(now, at);
        }
        self.given_up.push((segment.clone(), at));
        if self.origin < at - now {
            self.leaps.push((self.origin, self.origin + now + self.explained_lead()));
            self.origin = at - now;
        }
    }

    /// For a call that was refused as compacted.
    pub fn check_compacted(&self, now: Duration, history: Duration, operation: &Operation) {
        let revisions = revisions_read(operation);
        let must_be_kept = |&(span, revision): &(&Span, Revision)| match self.held {
            _ if self.is_given_up(span, Timestamp(revision.cast_unsigned())) => false,
            Some(held) if held <= revision && self.hold_is_in_force(now) => true,
            _ => revision >= self.compacted && self.is_younger_than(now, revision, history),
        };
        let is_too_early = !revisions.is_empty() && revisions.iter().all(must_be_kept);
        assert!(!is_too_early, "compacted too early: {operation}");
    }

    /// For a watch that was cancelled as compacted, when it had been told of everything up to `after`.
    pub fn check_watch_compacted(&self, now: Duration, history: Duration, span: &Span, after: Timestamp) {
        // A leap does not age the history from before it.
        let next_leap = self.leaps.iter().find(|&&(_, reached)| after <= reached);
        let latest_time = next_leap.map_or(self.origin, |&(origin, _)| origin) + now + self.explained_lead();
        assert!(
            after < latest_time - history || self.is_given_up(span, after),
            "a watch after {after:?} was compacted too early"
        );
    }

    fn is_given_up(&self, span: &Span, time: Timestamp) -> bool {
        self.given_up.iter().any(|(range, at)| time < *at && range.overlaps(&translate::range(span)))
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

fn revisions_read(operation: &Operation) -> Vec<(&Span, Revision)> {
    let mut revisions = Vec::new();
    for step in operation.request.success.iter().chain(&operation.request.failure) {
        if let Step::Read(read) = step {
            revisions.extend(read.revision.map(|revision| (&read.span, revision)));
        }
    }
    revisions
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(10);
    const HOUR: Duration = Duration::from_secs(3600);

    /// The ring's time leaps by an hour as the keys from `a` to `m` lose their history. Gives the end of the leap.
    fn after_an_overruling() -> (RingTime, Timestamp) {
        let (range, at) = (KeyRange::new("a", "m"), Timestamp::ZERO + 2 * HOUR);
        let mut ring_time = RingTime { origin: Timestamp::ZERO + HOUR, ..RingTime::default() };
        ring_time.note_overruling(NOW, &range, at + HOUR);
        for segment in [range, KeyRange::new("m", "z"), KeyRange::new("a", "z")] {
            ring_time.note_given_up(NOW, &segment, at);
        }
        (ring_time, at)
    }

    #[test]
    fn an_overruling_excuses_a_cancelled_watch_of_its_range() {
        let (ring_time, _) = after_an_overruling();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("l", "z"), Timestamp::ZERO + HOUR + NOW);
    }

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn it_excuses_none_of_other_keys() {
        let (ring_time, _) = after_an_overruling();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("m", "z"), Timestamp::ZERO + HOUR + NOW);
    }

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn one_wall_clock_that_is_far_ahead_excuses_no_cancelled_watch() {
        let (ring_time, at) = after_an_overruling();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("a", "m"), at.next());
    }

    fn before_the_leap() -> RingTime {
        let mut ring_time = RingTime::default();
        ring_time.note_overruling(NOW, &KeyRange::new("a", "m"), Timestamp::ZERO + HOUR);
        ring_time
    }

    #[test]
    fn every_clock_may_follow_a_leap() {
        let (ring_time, at) = after_an_overruling();
        ring_time.check_clock(NOW + HOUR, at + HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_clock_may_leap_before_the_overruled_segment() {
        before_the_leap().check_clock(NOW, Timestamp::ZERO + HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_clock_may_leap_further_than_it() {
        let (ring_time, at) = after_an_overruling();
        ring_time.check_clock(NOW, at + 2 * SLACK);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_other_segment_may_leap() {
        before_the_leap().note_given_up(NOW, &KeyRange::new("m", "z"), Timestamp::ZERO + HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn the_segment_may_not_leap_further_than_the_wall_clocks_explain() {
        before_the_leap().note_given_up(NOW, &KeyRange::new("a", "m"), Timestamp::ZERO + 2 * HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn nor_once_its_excuse_has_expired() {
        before_the_leap().note_given_up(NOW + EXCUSE_LASTS, &KeyRange::new("a", "m"), Timestamp::ZERO + HOUR);
    }

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn nor_may_its_history_end_again_without_a_leap() {
        let (mut ring_time, at) = after_an_overruling();
        let later = NOW + EXCUSE_LASTS;
        ring_time.note_given_up(later, &KeyRange::new("a", "m"), at + EXCUSE_LASTS);
        ring_time.check_watch_compacted(later, HOUR / 12, &Span::new("a", "m"), at.next());
    }
}
