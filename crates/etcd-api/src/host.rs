//! Lets the code for leases run on a [`Backend`], with the runtime's clock.

use std::sync::LazyLock;
use std::time::Duration;

use torc_leases::{Host, Spared};
use torc_protocol::api::{Answer, LeaseId, Refusal, Transaction, Upkeep};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::reserved::unescape;
use torc_protocol::time::Instant;

use crate::backend::Backend;

static ORIGIN: LazyLock<tokio::time::Instant> = LazyLock::new(tokio::time::Instant::now);

pub(crate) fn now() -> Instant {
    Instant::default() + ORIGIN.elapsed()
}

pub(crate) struct OnRuntime<'a, B>(pub &'a B);

impl<B: Backend> Host for OnRuntime<'_, B> {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Result<Answer, Refusal> {
        self.0.execute(transaction, timeout).await.result
    }

    async fn upkeep(&self, upkeep: Upkeep, timeout: Duration) -> Result<Answer, Refusal> {
        self.0.upkeep(upkeep, timeout).await
    }

    async fn borders(&self, range: KeyRange) -> Vec<Key> {
        self.0.borders(range).await
    }

    fn note_revived(&self, lease: LeaseId, key: &Key) {
        let (lease, key) = (format!("{:x}", lease.0), unescape(key.clone()));
        tracing::warn!(lease, ?key, "a recovery has lost this key's lease, which is granted again for a day");
    }

    fn now(&self) -> Instant {
        now()
    }

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the system has given random numbers before")
    }
}

/// Ends the silent leases whose renewals lie in `range`, until it is dropped.
pub async fn expire_leases(backend: impl Backend, range: KeyRange, spared: &Spared) {
    torc_leases::expire_leases(&OnRuntime(&backend), range, spared).await;
}

/// Keeps the leases whose renewals wait at this node from ending, until it is dropped.
pub async fn report_backlog(backend: impl Backend) {
    backend.backlog().keep_reporting(&OnRuntime(&backend)).await;
}
