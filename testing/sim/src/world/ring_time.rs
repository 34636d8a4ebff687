//! The ring's time follows virtual time, whatever the machines' clocks do, and so history and holds last as long as they should.
//!
//! It begins at the founder's wall clock. After that only a restart can move it ahead: a roll call takes the
//! logged ceiling for the clock of an earlier run. So can a recovery that gives writes up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use torc_checker::{Operation, Outcome, Revision, Span, Step};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::era::IssuedPlan;
use torc_protocol::identity::RingId;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use super::translate;

/// How far above its clock a node logs its ceiling.
const PUSH_OF_A_RESTART: Duration = Duration::from_secs(2);
/// Each reading of a clock is a microsecond above the last, so a burst of them runs a little ahead.
const SLACK: Duration = Duration::from_millis(100);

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
    /// The gaps that plans have made in the histories of segments.
    given_up: Vec<(KeyRange, Range<Timestamp>)>,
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

    /// A plan that gives writes up takes the ring's time a leap beyond itself, or beyond some wall clock. The ring has one time,
    /// so every clock may follow. But none may go before the plan, or further.
    ///
    /// Where nothing is left of any key, the ring's time is lost too. Only then may a plan take each recovery that it
    /// builds on to have leapt, and so have put that time `earlier_leaps` ahead of the wall clocks.
    pub fn note_plan(
        &mut self,
        now: Duration,
        plan: &IssuedPlan,
        latest_wall: Timestamp,
        earlier_leaps: Duration,
    ) {
        if let Some(at) = plan.leap {
            let reached = self.origin + now + self.explained_lead();
            assert!(!plan.lossy.is_empty(), "a plan leaps although it gives nothing up");
            let keeps_nothing = plan.lossy == [(KeyRange::ALL, Timestamp::ZERO)];
            let lead = if keeps_nothing { earlier_leaps } else { Duration::ZERO };
            assert!(
                at <= reached.max(latest_wall + lead) + plan.era.leap(),
                "a plan leaps further than the clocks explain"
            );
            if self.origin < at - now {
                self.leaps.push((self.origin, reached));
                self.origin = at - now;
            }
        }
        let ends_history = |(lossy, kept_to): &(KeyRange, Timestamp)| {
            plan.given_up
                .iter()
                .any(|(range, gap)| range == lossy && gap.start <= *kept_to && Some(gap.end) >= plan.leap)
        };
        assert!(plan.lossy.iter().all(ends_history), "a lossy range keeps its history");
        plan.given_up.iter().for_each(|(_, gap)| self.check_clock(now, gap.end));
        self.given_up.extend(plan.given_up.iter().cloned());
    }

    pub fn note_lost_history(&mut self, now: Duration) {
        self.given_up.push((KeyRange::ALL, Timestamp::ZERO..self.origin + now + self.explained_lead()));
    }

    /// For a call that was refused as compacted.
    pub fn check_compacted(&self, now: Duration, history: Duration, operation: &Operation) {
        let revisions = revisions_read(operation);
        let must_be_kept = |&(span, revision): &(&Span, Revision)| match self.held {
            _ if self.gaps_in(span).any(|gap| gap.contains(&Timestamp(revision.cast_unsigned()))) => false,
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
            after < latest_time - history || self.gaps_in(span).any(|gap| after < gap.end),
            "a watch after {after:?} was compacted too early"
        );
    }

    /// Whether the replicas can still tell what has been deleted in `span` since `revision`.
    pub fn keeps_deletions(&self, now: Duration, history: Duration, span: &Span, revision: Revision) -> bool {
        let since = Timestamp(revision.cast_unsigned());
        since >= self.origin + now + self.explained_lead() - history
            && self.gaps_in(span).all(|gap| since >= gap.end)
    }

    fn gaps_in(&self, span: &Span) -> impl Iterator<Item = &Range<Timestamp>> {
        self.given_up.iter().filter(|(range, _)| range.overlaps(&translate::range(span))).map(|(_, gap)| gap)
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
    use torc_protocol::api::LEAP;

    use super::*;

    const NOW: Duration = Duration::from_secs(10);
    const HOUR: Duration = Duration::from_secs(3600);

    fn plan(lossy: &[KeyRange], leap: Option<Timestamp>, given_up_at: Timestamp) -> IssuedPlan {
        let given_up = vec![(KeyRange::new("a", "m"), Timestamp::ZERO..given_up_at)];
        IssuedPlan {
            leap,
            lossy: lossy.iter().map(|range| (range.clone(), Timestamp::ZERO)).collect(),
            given_up,
            ..IssuedPlan::default()
        }
    }

    /// The ring's time leaps by an hour as the keys from `a` to `m` lose their history. Gives the end of the leap.
    fn after_a_loss() -> (RingTime, Timestamp) {
        let at = Timestamp::ZERO + 2 * HOUR;
        let mut ring_time = RingTime { origin: Timestamp::ZERO + HOUR, ..RingTime::default() };
        ring_time.note_plan(NOW, &plan(&[KeyRange::new("a", "m")], Some(at), at), at + HOUR, Duration::ZERO);
        (ring_time, at)
    }

    #[test]
    fn a_loss_excuses_a_cancelled_watch_of_its_range() {
        let (ring_time, _) = after_a_loss();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("l", "z"), Timestamp::ZERO + HOUR + NOW);
    }

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn it_excuses_none_of_other_keys() {
        let (ring_time, _) = after_a_loss();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("m", "z"), Timestamp::ZERO + HOUR + NOW);
    }

    #[test]
    #[should_panic(expected = "compacted too early")]
    fn one_wall_clock_that_is_far_ahead_excuses_no_cancelled_watch() {
        let (ring_time, at) = after_a_loss();
        ring_time.check_watch_compacted(NOW, HOUR / 12, &Span::new("a", "m"), at.next());
    }

    #[test]
    fn every_clock_may_follow_a_leap() {
        let (ring_time, at) = after_a_loss();
        ring_time.check_clock(NOW + HOUR, at + HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_clock_may_leap_before_the_plan() {
        RingTime::default().check_clock(NOW, Timestamp::ZERO + HOUR);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_clock_may_leap_further_than_it() {
        let (ring_time, at) = after_a_loss();
        ring_time.check_clock(NOW, at + 2 * SLACK);
    }

    #[test]
    #[should_panic(expected = "is explained")]
    fn no_history_may_end_in_the_future_without_a_leap() {
        RingTime::default().note_plan(
            NOW,
            &plan(&[], None, Timestamp::ZERO + HOUR),
            Timestamp::ZERO,
            Duration::ZERO,
        );
    }

    #[test]
    #[should_panic(expected = "although it gives nothing up")]
    fn a_plan_that_loses_nothing_may_not_leap() {
        let at = Timestamp::ZERO + HOUR;
        RingTime::default().note_plan(NOW, &plan(&[], Some(at), at), at, Duration::ZERO);
    }

    #[test]
    #[should_panic(expected = "further than the clocks explain")]
    fn no_plan_may_leap_further_than_the_clocks_explain() {
        let at = Timestamp::ZERO + 2 * HOUR + LEAP;
        RingTime::default().note_plan(
            NOW,
            &plan(&[KeyRange::ALL], Some(at), at),
            Timestamp::ZERO + HOUR,
            Duration::ZERO,
        );
    }

    fn leap_after_two_recoveries(lossy: KeyRange, kept_to: Timestamp, length: Duration) {
        let at = Timestamp::ZERO + HOUR + length;
        let (given_up, lossy) = (vec![(lossy.clone(), Timestamp::ZERO..at)], vec![(lossy, kept_to)]);
        let plan = IssuedPlan { lossy, given_up, ..plan(&[], Some(at), at) };
        RingTime::default().note_plan(NOW, &plan, Timestamp::ZERO + HOUR, 2 * LEAP);
    }

    #[test]
    fn a_plan_that_keeps_nothing_may_add_a_leap_for_each_earlier_recovery() {
        leap_after_two_recoveries(KeyRange::ALL, Timestamp::ZERO, 3 * LEAP);
    }

    #[test]
    #[should_panic(expected = "further than the clocks explain")]
    fn it_may_add_no_more() {
        leap_after_two_recoveries(KeyRange::ALL, Timestamp::ZERO, 3 * LEAP + SLACK);
    }

    #[test]
    #[should_panic(expected = "further than the clocks explain")]
    fn a_plan_that_keeps_other_keys_may_add_none() {
        leap_after_two_recoveries(KeyRange::new("a", "m"), Timestamp::ZERO, LEAP + SLACK);
    }

    #[test]
    #[should_panic(expected = "further than the clocks explain")]
    fn a_plan_that_keeps_older_writes_may_add_none() {
        leap_after_two_recoveries(KeyRange::ALL, Timestamp::ZERO + NOW, LEAP + SLACK);
    }
}
