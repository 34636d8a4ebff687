//! Keeps the renewals of one lease on one stream from contending for its row.
//!
//! One is under way at a time, and it answers all the requests that had arrived when it began. It never answers a later
//! one, since a client counts the time to live from when it sent its request.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use tokio::sync::Mutex;

use crate::error::Reply;
use crate::pb::LeaseKeepAliveResponse;

#[derive(Default)]
pub struct RenewalRounds {
    leases: HashMap<i64, Weak<Rounds>>,
    /// At this size, the leases without an open request are forgotten.
    sweep_at: usize,
}

#[derive(Default)]
struct Rounds {
    arrived: AtomicU64,
    /// The last answer, and how many requests had arrived when its renewal began. It is locked during a renewal.
    last: Mutex<Option<(LeaseKeepAliveResponse, u64)>>,
}

/// A request that has arrived.
pub struct Entrant {
    rounds: Arc<Rounds>,
    /// How many arrived before it.
    number: u64,
}

impl RenewalRounds {
    pub fn enter(&mut self, lease: i64) -> Entrant {
        if self.leases.len() >= self.sweep_at {
            self.leases.retain(|_, rounds| rounds.strong_count() > 0);
            self.sweep_at = 2 * self.leases.len() + 1;
            self.leases.shrink_to(self.sweep_at);
        }
        let known = self.leases.entry(lease).or_default();
        let rounds = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&rounds);
        Entrant { number: rounds.arrived.fetch_add(1, SeqCst), rounds }
    }
}

impl Entrant {
    pub async fn share_or(
        self,
        renewal: impl Future<Output = Reply<LeaseKeepAliveResponse>>,
    ) -> Reply<LeaseKeepAliveResponse> {
        let mut last = self.rounds.last.lock().await;
        if let Some((response, _)) = last.filter(|&(_, arrived)| self.number < arrived) {
            return Ok(response);
        }
        let arrived = self.rounds.arrived.load(SeqCst);
        let response = renewal.await?;
        *last = Some((response, arrived));
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_renewal_answers_only_the_requests_for_its_lease_that_came_before_it_began() {
        let answer = |ttl| Ok(LeaseKeepAliveResponse { ttl, ..Default::default() });
        let mut rounds = RenewalRounds::default();
        let [first, early, other] = [1, 1, 2].map(|lease| rounds.enter(lease));
        let mut late = None;
        let renewal = async {
            late = Some(rounds.enter(1));
            answer(10)
        };
        first.share_or(renewal).await.unwrap();
        for (entrant, expected) in [(early, 10), (other, 20), (late.unwrap(), 20)] {
            assert_eq!(entrant.share_or(async { answer(20) }).await.unwrap().ttl, expected);
        }
    }
}
