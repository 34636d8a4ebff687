//! Load shedding for one attempt at a transaction, before any replica has spent anything on it.

use std::task::{Poll, ready};
use std::time::Duration;

use crate::quorum::Context;
use crate::types::{Instant, RefusalReason, Transaction};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct ShedGate {
    /// Whether an attempt that has been shed waits and tries again, instead of being refused.
    may_wait: bool,
    retries_at: Option<Instant>,
}

impl ShedGate {
    pub fn new(may_wait: bool) -> Self {
        Self { may_wait, retries_at: None }
    }

    pub fn has_shed(&self) -> bool {
        self.retries_at.is_some()
    }

    /// Ready once the attempt may begin, or has been refused.
    pub fn poll(&mut self, cx: &mut Context, transaction: &Transaction) -> Poll<Result<(), RefusalReason>> {
        loop {
            if let Some(retries_at) = self.retries_at {
                ready!(cx.io.sleep_until(retries_at));
            }
            if !cx.sheds(transaction) {
                return Poll::Ready(Ok(()));
            }
            if !self.may_wait {
                return Poll::Ready(Err(RefusalReason::LoadShedding));
            }
            self.retries_at = Some(cx.io.now + RETRY_INTERVAL);
        }
    }
}
