//! All that leases need from a node.

use std::time::Duration;

use torc_protocol::api::{Answer, LEASE_KEYS, LeaseId, Refusal, Transaction, Upkeep};
use torc_protocol::config::Bug;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Instant;

/// If a read takes longer than this, renewals were probably not getting through either.
pub(crate) const OUTAGE: Duration = Duration::from_secs(1);

pub trait Host: Sync {
    /// Answers or refuses within `timeout`.
    fn execute(
        &self,
        transaction: Transaction,
        timeout: Duration,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send;

    /// The same for the node's own work.
    fn upkeep(
        &self,
        upkeep: Upkeep,
        timeout: Duration,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send;

    /// The borders of the segments that overlap a range, in order, as far as the node has heard of them. A read tells it
    /// of the segments that it goes to.
    fn borders(&self, _: KeyRange) -> impl Future<Output = Vec<Key>> + Send {
        async { Vec::new() }
    }

    /// Tells the operator of a key whose lease has been granted again with a guessed time to live.
    fn note_revived(&self, _: LeaseId, _: &Key) {}

    /// Reads a monotonic clock.
    fn now(&self) -> Instant;

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;

    fn random(&self) -> u64;

    fn settings(&self) -> Settings {
        Settings::default()
    }

    /// Only the simulator plants bugs.
    fn planted(&self, _: Bug) -> bool {
        false
    }
}

/// Runs all its transactions as [`Upkeep`], so that leases end on time while clients' requests are shed.
pub(crate) struct Unshed<'a, H>(pub &'a H);

impl<H: Host> Host for Unshed<'_, H> {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Result<Answer, Refusal> {
        self.upkeep(Upkeep::Run(transaction), timeout).await
    }

    async fn upkeep(&self, upkeep: Upkeep, timeout: Duration) -> Result<Answer, Refusal> {
        self.0.upkeep(upkeep, timeout).await
    }

    async fn borders(&self, range: KeyRange) -> Vec<Key> {
        self.0.borders(range).await
    }

    fn note_revived(&self, lease: LeaseId, key: &Key) {
        self.0.note_revived(lease, key);
    }

    fn now(&self) -> Instant {
        self.0.now()
    }

    async fn sleep(&self, span: Duration) {
        self.0.sleep(span).await;
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn settings(&self) -> Settings {
        self.0.settings()
    }

    fn planted(&self, bug: Bug) -> bool {
        self.0.planted(bug)
    }
}

/// The simulator makes these small, so that a few short leases take the paths of many long ones.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// After an outage a lease has at least this long to be renewed, or its whole time to live if that is shorter.
    pub grace: Duration,
    /// After this many scans without a renewal, the time that a lease has left is written down.
    pub scans_per_checkpoint: u32,
    /// The most keys that the end of a lease deletes in one transaction.
    pub keys_per_commit: usize,
    /// The most rows that a scan reads, or that a checkpoint writes, in one transaction.
    pub rows_per_page: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            grace: Duration::from_secs(60),
            scans_per_checkpoint: 32,
            keys_per_commit: LEASE_KEYS,
            rows_per_page: 1024,
        }
    }
}
