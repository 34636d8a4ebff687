//! Whether somebody is about to stop this node. `torc safe-to-stop` keeps that here, where those who want to stop a
//! neighbour can see it. It is only in memory, so it ends with the restart, and the node itself does not heed it.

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
    Make,
    Withdraw,
}

#[derive(Default)]
pub struct StopClaim(Mutex<Option<Instant>>);

impl StopClaim {
    /// Returns whether there is a claim afterwards.
    pub fn obey(&self, order: ClaimOrder) -> bool {
        let mut made_at = self.0.lock();
        match order {
            ClaimOrder::Look => {}
            ClaimOrder::Make => *made_at = Some(Instant::now()),
            ClaimOrder::Withdraw => *made_at = None,
        }
        made_at.is_some_and(|at| at.elapsed() < STOP_CLAIM_LASTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_claim_lapses_if_the_node_is_not_stopped() {
        let claim = StopClaim::default();
        claim.obey(ClaimOrder::Make);
        tokio::time::sleep(STOP_CLAIM_LASTS / 2).await;
        assert!(claim.obey(ClaimOrder::Look));
        tokio::time::sleep(STOP_CLAIM_LASTS / 2).await;
        assert!(!claim.obey(ClaimOrder::Look));
    }
}
