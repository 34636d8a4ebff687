//! Why this node has refused its clients in the last minute, and how long its syncs took meanwhile.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use torc_protocol::refusals::RefusalReason;
use torc_protocol::report::{ClientTraffic, Trouble};

/// Counts since the start of the run.
#[derive(Clone, Default)]
pub struct Totals {
    pub refusals: Vec<(RefusalReason, u64)>,
    pub syncs: u64,
    pub sync_time: Duration,
}

/// The totals as they were an interval apart, the oldest first.
#[derive(Default)]
pub struct RecentTrouble(VecDeque<(Instant, Totals)>);

impl RecentTrouble {
    pub fn update(&mut self, now: Instant, totals: Totals) -> Trouble {
        while self.0.get(1).is_some_and(|(then, _)| now - *then >= Trouble::SPAN) {
            self.0.pop_front();
        }
        let before = self.0.front().map(|(_, totals)| totals.clone()).unwrap_or_default();
        let earlier = before.refusals.iter().map(|(_, count)| *count).chain(std::iter::repeat(0));
        let refusals =
            totals.refusals.iter().zip(earlier).map(|(&(reason, count), earlier)| (reason, count - earlier));
        let trouble = Trouble {
            refusals: refusals
                .filter(|&(reason, count)| count > 0 && reason.ends_a_request())
                .map(|(reason, count)| (<&str>::from(reason).to_owned(), count))
                .collect(),
            sync_ms: ((totals.sync_time - before.sync_time).as_millis() as u64)
                .checked_div(totals.syncs - before.syncs),
        };
        if self.0.back().is_none_or(|(then, _)| now - *then >= ClientTraffic::INTERVAL / 2) {
            self.0.push_back((now, totals));
        }
        trouble
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_minute_counts_and_only_what_clients_have_felt() {
        let (start, mut recent) = (Instant::now(), RecentTrouble::default());
        let mut at = |seconds, refused, syncs, sync_ms| {
            let refusals =
                vec![(RefusalReason::Deadline, refused), (RefusalReason::ReplicaColdRows, seconds)];
            let totals = Totals { refusals, syncs, sync_time: Duration::from_millis(sync_ms) };
            let trouble = recent.update(start + Duration::from_secs(seconds), totals);
            (trouble.refusals, trouble.sync_ms)
        };
        assert_eq!(at(0, 0, 0, 0), (vec![], None));
        assert_eq!(at(30, 7, 10, 4000), (vec![("deadline".into(), 7)], Some(400)));
        assert_eq!(at(90, 7, 110, 4200), (vec![], Some(2)));
    }
}
