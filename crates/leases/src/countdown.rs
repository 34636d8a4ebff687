//! How long each lease has left, as one node has witnessed it.
//!
//! A countdown starts when the node first sees a renewal, which is after the client sent it. It runs only while the
//! node can read the rows that a renewal needs. So it may be late, but it is never early.

use std::collections::BTreeMap;
use std::time::Duration;

use torc_protocol::api::LeaseId;
use torc_protocol::time::Instant;

use crate::rows::Renewal;

/// If a read takes longer than this, renewals were probably not getting through either.
pub(crate) const OUTAGE: Duration = Duration::from_secs(1);
/// A lease that is still there this long after it was found due is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(2);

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
    /// How many of the coming scans count as following an outage.
    unwitnessed_scans: u8,
}

impl Countdown {
    /// Notes that the lease's own row could not be read. Its outage may end at any time up to the read after the next
    /// scan, so the time up to the scan after that does not count either.
    pub fn note_outage(&mut self, grace: Duration) {
        self.remaining = self.after_outage(grace);
        self.unwitnessed_scans = 2;
    }

    /// The holder could not renew meanwhile, and needs time to find out that it can again.
    fn after_outage(&self, grace: Duration) -> Duration {
        self.remaining.max(grace.min(self.renewal.ttl))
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

    /// Whether enough time has passed to write it down. A countdown that starts from a checkpoint must still give the
    /// lease its grace, since the node may be counting for the first time after an outage.
    pub fn needs_checkpoint(&self, step: Duration, grace: Duration) -> bool {
        self.remaining >= grace && self.renewal.remaining.saturating_sub(self.remaining) >= step
    }
}

#[derive(Default)]
pub(crate) struct Countdowns(BTreeMap<(Duration, LeaseId), Countdown>);

impl Countdowns {
    /// Takes in a whole scan. `witnessed` is the time since the end of the last, or `None` after an outage.
    pub fn update(&mut self, renewals: Vec<Renewal>, witnessed: Option<Duration>, grace: Duration) {
        let earlier = std::mem::take(&mut self.0);
        for renewal in renewals {
            let key = (renewal.ttl, renewal.id);
            let running = earlier.get(&key).filter(|countdown| countdown.renewal == renewal);
            let unwitnessed_scans = running.map_or(0, |countdown| countdown.unwitnessed_scans);
            let remaining = match (running, witnessed.filter(|_| unwitnessed_scans == 0)) {
                (None, _) => renewal.remaining,
                (Some(countdown), Some(witnessed)) => countdown.remaining.saturating_sub(witnessed),
                (Some(countdown), None) => countdown.after_outage(grace),
            };
            let unwitnessed_scans = unwitnessed_scans.saturating_sub(1);
            let tries = running.map_or(0, |countdown| countdown.tries);
            self.0.insert(key, Countdown { renewal, remaining, tries, unwitnessed_scans });
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Countdown> {
        self.0.values_mut()
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::time::Timestamp;

    use super::*;

    const GRACE: Duration = Duration::from_secs(60);

    /// The seconds that a lease has left after these scans, each given as its renewal's revision and the seconds that
    /// were witnessed.
    fn remaining(ttl: u64, scans: &[(u64, Option<u64>)]) -> u64 {
        let ttl = Duration::from_secs(ttl);
        let mut countdowns = Countdowns::default();
        for &(written, witnessed) in scans {
            let renewal = Renewal { id: LeaseId(1), ttl, remaining: ttl, written: Timestamp(written) };
            countdowns.update(vec![renewal], witnessed.map(Duration::from_secs), GRACE);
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
}
