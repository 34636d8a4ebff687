//! Lets the arbiter of a seal finish the recovery by itself, once a restart has taken its right to release that seal.
//!
//! It runs the operator's procedure anew, which is safe whatever an earlier round has done. It gives up only what the operator has
//! agreed to, and otherwise leaves the ring sealed.

use std::time::Duration;

use super::era_state::{Pending, RESUMED, load_consent};
use super::state_machine::Node;
use crate::era::{Options, Recovery, Step};
use crate::wire::Message;

/// A deputy that still runs has released the seal by then.
const RESUME_AFTER: Duration = Duration::from_secs(45);
const PATIENCE: Duration = Duration::from_secs(10);

impl Node {
    /// The plan of the recovery that it has resumed.
    #[cfg(feature = "invariants")]
    pub fn issued_plan(&self) -> Option<crate::era::IssuedPlan> {
        self.eras.resumed.as_ref()?.1.issued_plan()
    }

    /// Runs at every tick of a sealed node.
    pub(super) fn resume_recovery(&mut self) {
        let (io, eras) = (&mut self.cx.io, &mut self.eras);
        let (now, responses) = (io.now, std::mem::take(&mut eras.responses));
        if eras.resumed.is_none()
            && now - eras.last_order_at.max(self.restarts.started_at) > RESUME_AFTER
            && !eras.row.is_out
            && let Some(&seal) = eras.row.seals.first()
            && let Some(consent) = load_consent(&io.disk)
        {
            let options = Options {
                seed: io.rng.u64(..),
                patience: PATIENCE,
                grace: Duration::ZERO,
                // The consent names the copies for which the operator has vouched. Any later one may be a backup.
                folders_were_moved: false,
                even_if_healthy: false,
            };
            eras.resumed = Some((seal, Box::new(Recovery::new(now, options).with_consent(consent))));
        }
        let Some((seal, mut recovery)) = eras.resumed.take() else { return };
        // Such a node has been released, or has the plan. It will tell this one, and the consent has lapsed.
        if responses.iter().any(|it| it.seals.is_empty() && it.promised >= seal) {
            return;
        }
        responses.into_iter().for_each(|response| recovery.receive(now, response));
        for step in recovery.poll(now) {
            match step {
                Step::Send { to: Some(peer), order, .. } if peer.id != self.identity.id => {
                    self.post(peer, Message::EraOrder { request: RESUMED, order })
                }
                Step::Send { order, .. } => {
                    self.obey(order).into_iter().for_each(|it| self.when_synced(Pending::OwnResponse(it)))
                }
                Step::Confirm(_) => recovery.confirm(now, false),
                Step::Entered(_) => {}
                Step::Done(_) => return,
            }
        }
        self.eras.resumed = Some((seal, recovery));
    }
}
