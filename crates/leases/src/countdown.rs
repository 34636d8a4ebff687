//! How long each lease has left, as one node has witnessed it.
//!
//! A countdown starts when the node first sees a renewal, which is after the client sent it. It runs only while the
//! node can read the rows that a renewal needs. So it may be late, but it is never early.

use std::collections::BTreeMap;
use std::time::Duration;

use torc_protocol::api::LeaseId;
use torc_protocol::changes::is_leap_ahead;
use torc_protocol::time::{Instant, Timestamp};

use crate::host::OUTAGE;
use crate::rows::Renewal;
use crate::sparing::Spared;

/// A lease that is still there this long after it was found due is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// After so many changes of views, those who have counted from the beginning may soon be gone.
const CHANGES_PER_CHECKPOINT: u64 = 2;

/// Adds up the time between successful reads, and notices when they are too far apart.
pub(crate) struct Stopwatch {
    last_read: Instant,
    witnessed: Option<Duration>,
}

impl Stopwatch {
    pub fn new(now: Instant) -> Self {
        Self { last_read: now, witnessed: Some(Duration::ZERO) }
    }

    /// A gap of more than `longest_gap` is an outage, a pause of this node or a jump of its clock.
    pub fn note_read(&mut self, now: Instant, longest_gap: Duration) {
        let gap = now - self.last_read;
        self.last_read = now;
        self.witnessed = self.witnessed.filter(|_| gap <= longest_gap).map(|witnessed| witnessed + gap);
    }

    /// The time since the last lap, or `None` if there was such a gap in it.
    pub fn lap(&mut self) -> Option<Duration> {
        self.witnessed.replace(Duration::ZERO)
    }
}

pub(crate) struct Countdown {
    pub renewal: Renewal,
    pub remaining: Duration,
    /// How often this node has tried to end the lease.
    pub tries: u32,
    /// How often the views of the renewals have changed since the row was written.
    pub view_changes: u64,
    /// How many of the coming scans count as following an outage.
    unwitnessed_scans: u8,
    /// The revision of a scan that followed the last outage. The first to succeed will not do, since it may have chosen
    /// its revision before.
    steady_since: Option<Timestamp>,
    /// How much its waiting renewals have added to it.
    put_off_by: Duration,
    spared: Option<Spared>,
}

impl Countdown {
    /// Notes that the lease could not have been renewed. Its outage may end at any time up to the read after the next
    /// scan, so the time up to the scan after that does not count either.
    pub fn note_outage(&mut self, grace: Duration) {
        self.remaining = self.after_outage(grace);
        self.unwitnessed_scans = 2;
    }

    /// The holder could not renew meanwhile, and needs time to find out that it can again.
    fn after_outage(&self, grace: Duration) -> Duration {
        self.remaining.max(grace.min(self.renewal.ttl))
    }

    /// Notes an outage between two scans, or a backlog of renewals, that ended so long ago.
    pub fn note_past_outage(&mut self, since: Duration, grace: Duration) {
        self.remaining = self.remaining.max(grace.min(self.renewal.ttl).saturating_sub(since));
    }

    /// Notes that a renewal was waiting so long ago. If that is not known, the lease waits for the next scan.
    pub fn note_backlog(&mut self, since: Option<Duration>, grace: Duration, spared: &Spared) {
        let before = self.remaining;
        match since {
            Some(since) => self.note_past_outage(since, grace),
            None => self.remaining = before.max(Duration::from_micros(1)),
        }
        self.put_off_by += self.remaining - before;
        if self.put_off_by > OUTAGE {
            self.spared = Some(spared.clone());
        }
    }

    /// Whether half of the time that an outage would give it has gone.
    pub fn is_overdue(&self, grace: Duration) -> bool {
        self.remaining <= grace.min(self.renewal.ttl) / 2
    }

    /// Notes that somebody is now trying to end the lease.
    pub fn retry_later(&mut self) {
        self.remaining = RETRY_AFTER;
        self.tries = self.tries.saturating_add(1);
    }

    /// Whether enough time has passed to write it down. That is not done while a live holder would soon renew the lease
    /// anyway, or so late that it would get in the way of the lease's end.
    pub fn needs_checkpoint(&self, scanned_at: Timestamp, step: Duration, grace: Duration) -> bool {
        if self.renewal.ttl.is_zero() {
            return false;
        }
        // Clients are told the remaining time by the age of the row, and a leap of the ring's time has spoilt that.
        if is_leap_ahead(scanned_at, self.renewal.written) {
            return self.tries == 0;
        }
        let counted = self.renewal.remaining.saturating_sub(self.remaining);
        if self.view_changes >= CHANGES_PER_CHECKPOINT && self.remaining.min(counted) >= step / 8 {
            return self.tries == 0;
        }
        let is_worth_it = self.remaining >= grace || self.is_overdue(grace) && self.remaining >= step / 2;
        is_worth_it && self.tries == 0 && counted >= step
    }

    /// The node may be counting for the first time after an outage, so even a checkpoint leaves the lease its grace.
    fn begin(renewal: Renewal, grace: Duration) -> Self {
        let remaining = renewal.remaining.max(grace.min(renewal.ttl));
        Self {
            renewal,
            remaining,
            tries: 0,
            view_changes: 0,
            unwitnessed_scans: 0,
            steady_since: None,
            put_off_by: Duration::ZERO,
            spared: None,
        }
    }

    /// Goes on from a scan that shows the same renewal, or a checkpoint of it.
    fn advance(
        &mut self,
        renewal: Renewal,
        scanned_at: Timestamp,
        witnessed: Option<Duration>,
        grace: Duration,
    ) {
        match witnessed.filter(|_| self.unwitnessed_scans == 0) {
            Some(witnessed) => {
                self.remaining = self.remaining.saturating_sub(witnessed);
                self.steady_since.get_or_insert(scanned_at);
            }
            None => (self.remaining, self.steady_since) = (self.after_outage(grace), None),
        }
        // A checkpoint allows for any outage before it. It may cut into the grace if this node would have seen a later one.
        let is_fresh = self.steady_since.is_some_and(|since| since < renewal.counted_to.min(scanned_at));
        let least = if is_fresh { Duration::ZERO } else { grace.min(renewal.ttl) };
        if renewal != self.renewal {
            self.remaining = self.remaining.min(renewal.remaining.max(least));
            self.view_changes = 0;
        }
        self.unwitnessed_scans = self.unwitnessed_scans.saturating_sub(1);
        self.renewal = renewal;
    }
}

#[derive(Default)]
pub(crate) struct Countdowns(BTreeMap<(Duration, LeaseId), Countdown>);

impl Countdowns {
    /// Takes in a whole scan. `witnessed` is the time since the end of the last, or `None` after an outage.
    pub fn update(
        &mut self,
        renewals: Vec<Renewal>,
        scanned_at: Timestamp,
        witnessed: Option<Duration>,
        grace: Duration,
    ) {
        let mut earlier = std::mem::take(&mut self.0);
        for renewal in renewals {
            let key = (renewal.ttl, renewal.id);
            let countdown = match earlier.remove(&key) {
                Some(mut running) if running.renewal.renewed == renewal.renewed => {
                    running.advance(renewal, scanned_at, witnessed, grace);
                    running
                }
                _ => Countdown::begin(renewal, grace),
            };
            self.0.insert(key, countdown);
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Countdown> {
        self.0.values_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(60);

    /// The seconds that a lease has left after these scans, each given as its renewal's revision and the seconds that
    /// were witnessed.
    fn remaining(ttl: u64, scans: &[(u64, Option<u64>)]) -> u64 {
        let ttl = Duration::from_secs(ttl);
        let mut countdowns = Countdowns::default();
        for &(written, witnessed) in scans {
            let written = Timestamp(written);
            let renewal = Renewal {
                id: LeaseId(1),
                ttl,
                remaining: ttl,
                written,
                renewed: written,
                counted_to: written,
            };
            countdowns.update(vec![renewal], written, witnessed.map(Duration::from_secs), GRACE);
        }
        countdowns.iter_mut().next().unwrap().remaining.as_secs()
    }

    #[test]
    fn time_counts_only_from_the_first_sight_of_a_renewal() {
        assert_eq!(remaining(10, &[(1, Some(5))]), 10);
        assert_eq!(remaining(10, &[(1, Some(5)), (1, Some(3))]), 7);
        assert_eq!(remaining(10, &[(1, Some(5)), (1, Some(3)), (2, Some(3))]), 10);
    }

    #[test]
    fn an_outage_gives_a_short_lease_its_whole_time_again_and_a_long_one_the_grace() {
        assert_eq!(remaining(10, &[(1, Some(0)), (1, Some(9)), (1, None)]), 10);
        assert_eq!(remaining(900, &[(1, Some(0)), (1, Some(899)), (1, None)]), 60);
        assert_eq!(remaining(900, &[(1, Some(0)), (1, Some(100)), (1, None)]), 800);
    }

    /// Each scan is given as its revision, the seconds that were witnessed, and the seconds that the row says were left as of which scan.
    fn remaining_by_checkpoints(scans: &[(u64, Option<u64>, (u64, u64))]) -> u64 {
        let mut countdowns = Countdowns::default();
        for &(scanned_at, witnessed, (remaining, counted_to)) in scans {
            let (remaining, counted_to) = (Duration::from_secs(remaining), Timestamp(counted_to));
            let (written, renewed) = (counted_to.next(), Timestamp(1));
            let renewal = Renewal { id: LeaseId(1), ttl: GRACE, remaining, written, renewed, counted_to };
            countdowns.update(
                vec![renewal],
                Timestamp(scanned_at),
                witnessed.map(Duration::from_secs),
                GRACE,
            );
        }
        countdowns.iter_mut().next().unwrap().remaining.as_secs()
    }

    #[test]
    fn a_checkpoint_shortens_the_grace_only_if_no_outage_can_have_followed_it() {
        let first = (10, Some(0), (30, 5));
        assert_eq!(remaining_by_checkpoints(&[first]), 60);
        assert_eq!(remaining_by_checkpoints(&[first, (12, Some(1), (30, 5)), (20, Some(1), (14, 15))]), 14);
        assert_eq!(remaining_by_checkpoints(&[first, (20, Some(1), (14, 8))]), 59);
        assert_eq!(remaining_by_checkpoints(&[first, (20, None, (14, 15))]), 60);
        assert_eq!(remaining_by_checkpoints(&[first, (20, None, (30, 5)), (30, Some(1), (14, 15))]), 59);
    }

    /// The ring stops while a scan at 20 is under way, and another node has just counted up to 21.
    #[test]
    fn a_scan_that_has_sat_out_an_outage_does_not_make_an_earlier_checkpoint_fresh() {
        let scans = [(10, Some(0), (30, 5)), (20, None, (30, 5)), (30, Some(1), (14, 21))];
        assert_eq!(remaining_by_checkpoints(&scans), 59, "the lease has lost its grace");
    }
}
