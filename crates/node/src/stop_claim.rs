//! Whether somebody is about to stop this node. `torc safe-to-stop` keeps that here, where those who want to stop a
//! neighbour can see it. It is only in memory, so it ends with the restart, and until then the node takes no voter's seat.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A node that is not stopped after all keeps its neighbours waiting for this long.
pub const STOP_CLAIM_LASTS: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClaimOrder {
    Look,
    /// Each question has a number of its own, so that one which fails leaves the claims of others alone.
    Make(u64),
    Withdraw(u64),
}

#[derive(Default)]
pub struct StopClaim(Mutex<BTreeMap<u64, Instant>>);

impl StopClaim {
    /// Returns whether there is a claim afterwards.
    pub fn obey(&self, order: ClaimOrder) -> bool {
        let mut made_at = self.0.lock();
        match order {
            ClaimOrder::Look => {}
            ClaimOrder::Make(question) => _ = made_at.insert(question, Instant::now()),
            ClaimOrder::Withdraw(question) => _ = made_at.remove(&question),
        }
        made_at.retain(|_, at| at.elapsed() < STOP_CLAIM_LASTS);
        !made_at.is_empty()
    }

    pub fn is_made(&self) -> bool {
        self.obey(ClaimOrder::Look)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_withdraws_only_its_own_claim() {
        use ClaimOrder::{Make, Withdraw};
        let claim = StopClaim::default();
        let orders = [Make(1), Make(2), Withdraw(2), Withdraw(1)];
        assert_eq!(orders.map(|order| claim.obey(order)), [true, true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_lapses_if_the_node_is_not_stopped() {
        let claim = StopClaim::default();
        claim.obey(ClaimOrder::Make(1));
        tokio::time::sleep(STOP_CLAIM_LASTS / 2).await;
        assert!(claim.obey(ClaimOrder::Look));
        tokio::time::sleep(STOP_CLAIM_LASTS / 2).await;
        assert!(!claim.obey(ClaimOrder::Look));
    }
}
