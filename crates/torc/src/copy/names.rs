//! Names for a command's writes, so that no copy of one runs a second time, or after the command has ended.
//!
//! The names belong to a lease, which the command revokes when it ends.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tonic::Status;
use torc_etcd_api::pb;

use super::store::{Name, Store, WhenFull, is_full, is_lease_gone};

/// For a command that replaces or deletes keys, since it cannot revoke its lease if it is killed.
const SHORT_TTL: Duration = Duration::from_secs(2);
/// For one that only adds keys. A key can become absent again, so only a receipt shows after an outage that it has been added.
const LONG_TTL: Duration = Duration::from_secs(420);
/// A command that loses its lease, as behind a full link, takes one that is four times as long, up to this.
const LONGEST_TTL: Duration = Duration::from_secs(128);
const RENEWALS_PER_TTL: u32 = 5;
/// One that has gone to a silent node must not hold up the next.
const RENEWALS_AT_ONCE: usize = 32;
/// The ring may be the reason why the command is ending.
const REVOKE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Names<'a> {
    ring: &'a Store,
    /// It is granted for the first name, so a command that writes nothing needs none.
    lease: Cell<Option<i64>>,
    ttl: Cell<Duration>,
    granting: Mutex<()>,
    /// The ring keeps one outcome for each label, so a label is used again once its request has been answered.
    free_labels: RefCell<Vec<u64>>,
    sequence: Cell<u64>,
}

impl<'a> Names<'a> {
    pub fn new(ring: &'a Store, only_adds: bool) -> Self {
        let (lease, granting, free_labels, sequence) = Default::default();
        Self {
            ring,
            lease,
            ttl: Cell::new(if only_adds { LONG_TTL } else { SHORT_TTL }),
            granting,
            free_labels,
            sequence,
        }
    }

    /// Runs `work` until it ends or is `stopped`, and then makes sure that no write whose outcome is unknown runs later.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = Result<T>>,
        stopped: impl Future<Output = &'static str>,
    ) -> Result<T> {
        let outcome = tokio::select! {
            outcome = work => outcome,
            never = self.keep_alive() => never,
            how = stopped => Err(anyhow!("it was {how}")),
        };
        let Some(lease) = self.lease.get() else { return outcome };
        let revoked = timeout(REVOKE_TIMEOUT, self.ring.revoke(lease)).await;
        if let Err(failure) = revoked.unwrap_or_else(|_| Err(Status::unavailable("no answer in time"))) {
            eprintln!(
                "warning: cannot revoke the command's lease {lease:x}, which will expire: {}",
                failure.message()
            );
        }
        outcome
    }

    /// `txn` must be guarded so that it can be repeated, since it gets a new name if the lease is lost.
    pub async fn run(&self, txn: &pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        self.run_named(txn, WhenFull::Wait).await
    }

    /// A name needs room, and keys must be deleted from a ring that has none. So there `txn` goes without, and its guard has to
    /// be one that never becomes true again.
    pub async fn run_even_if_full(&self, txn: &pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        match self.run_named(txn, WhenFull::Fail).await {
            Err(failure) if is_full(&failure) => self.ring.txn(txn, None, WhenFull::Wait).await,
            outcome => outcome,
        }
    }

    async fn run_named(&self, txn: &pb::TxnRequest, when_full: WhenFull) -> Result<pb::TxnResponse, Status> {
        loop {
            let lease = self.lease(when_full).await?;
            let (ttl, sequence) = (self.ttl.get(), self.sequence.replace(self.sequence.get() + 1));
            let label = self.free_labels.borrow_mut().pop().unwrap_or(sequence);
            match self.ring.txn(txn, Some(Name { lease, label, sequence }), when_full).await {
                Err(failure) if is_lease_gone(&failure) => {
                    if self.lease.get() == Some(lease) {
                        self.lease.set(None);
                        self.ttl.set(LONGEST_TTL.min(4 * ttl).max(ttl));
                    }
                }
                outcome => return outcome.inspect(|_| self.free_labels.borrow_mut().push(label)),
            }
        }
    }

    async fn lease(&self, when_full: WhenFull) -> Result<i64, Status> {
        let _turn = self.granting.lock().await;
        match self.lease.get() {
            Some(lease) => Ok(lease),
            None => {
                self.ring.grant(self.ttl.get(), when_full).await.inspect(|&lease| self.lease.set(Some(lease)))
            }
        }
    }

    /// Never returns. If the lease is lost, the next write finds out.
    async fn keep_alive<T>(&self) -> T {
        let ticks = stream::repeat(()).then(|()| sleep(self.ttl.get() / RENEWALS_PER_TTL));
        let leases = ticks.filter_map(async |()| self.lease.get());
        leases.for_each_concurrent(RENEWALS_AT_ONCE, async |lease| _ = self.ring.renew(lease).await).await;
        pending().await
    }
}
