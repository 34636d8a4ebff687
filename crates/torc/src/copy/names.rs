//! Names for a command's writes, so that a repeat gets the first answer, and no copy runs after the command has ended.
//!
//! The names belong to a lease, which the command revokes when it ends. If the lease is lost, its receipts go with it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use torc_etcd_api::pb;

use super::store::{Name, Store, WhenRefused, has_changed, is_lease_gone, is_refused};

/// It is short, since a command that is killed cannot revoke its lease.
const FIRST_TTL: Duration = Duration::from_secs(2);
/// A command that loses its lease, as behind a full link, takes one that is four times as long, up to this.
const LONGEST_TTL: Duration = Duration::from_secs(128);
const RENEWALS_PER_TTL: u32 = 5;
/// One that has gone to a silent node must not hold up the next.
const RENEWALS_AT_ONCE: usize = 32;
/// A refusal can take seconds, so not each write waits for one of its own.
const REFUSAL_HOLDS_FOR: Duration = Duration::from_secs(10);
/// The ring may be the reason why the command is ending.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Names<'a> {
    ring: &'a Store,
    /// It is granted for the first name, so a command that writes nothing needs none.
    lease: Cell<Option<i64>>,
    ttl: Cell<Duration>,
    /// It has the last failure to get a lease.
    granting: Mutex<Option<(Instant, Status)>>,
    /// The ring keeps one outcome for each label, so a label is used again once its request has been answered.
    free_labels: RefCell<Vec<u64>>,
    sequence: Cell<u64>,
    /// The writes that are under way without a name.
    unnamed: RefCell<BTreeMap<u64, pb::TxnRequest>>,
}

impl<'a> Names<'a> {
    pub fn new(ring: &'a Store) -> Self {
        let (lease, granting, free_labels, sequence, unnamed) = Default::default();
        Self { ring, lease, ttl: Cell::new(FIRST_TTL), granting, free_labels, sequence, unnamed }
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
        tokio::join!(self.revoke(), self.settle_unnamed());
        outcome
    }

    async fn revoke(&self) {
        let Some(lease) = self.lease.get() else { return };
        let revoked = timeout(CLEANUP_TIMEOUT, self.ring.revoke(lease)).await;
        if let Err(failure) = revoked.unwrap_or_else(|_| Err(Status::unavailable("no answer in time"))) {
            eprintln!(
                "warning: cannot revoke the command's lease {lease:x}, which will expire: {}",
                failure.message()
            );
        }
    }

    /// Once one copy of such a write has been answered, its guard stops all others.
    async fn settle_unnamed(&self) {
        let (writes, in_doubt) = (self.unnamed.take(), Cell::default());
        let repeats = writes.values().map(|txn| self.ring.txn(txn, None, WhenRefused::Wait, &in_doubt));
        if timeout(CLEANUP_TIMEOUT, join_all(repeats)).await.is_err() {
            eprintln!(
                "warning: some writes got no answer, and may still change keys that nobody else writes"
            );
        }
    }

    /// Runs `txn`, whose guard must never hold again once it has run. `has_run` is asked if an attempt without an answer has left
    /// no receipt.
    ///
    /// A name needs room and the leases' segments, and keys must be deleted from a ring that lacks either. So there a write goes
    /// without.
    pub async fn run(
        &self,
        txn: &pb::TxnRequest,
        has_run: impl AsyncFn() -> Result<bool, Status>,
    ) -> Result<pb::TxnResponse, Status> {
        let (in_doubt, mut lacks_receipt) = (Cell::new(false), false);
        let outcome = loop {
            match self.run_named(txn, &in_doubt).await {
                Err(failure) if is_lease_gone(&failure) => lacks_receipt |= in_doubt.get(),
                Err(failure) if is_refused(&failure) => {
                    let outcome = self.run_unnamed(txn, &in_doubt).await;
                    lacks_receipt |= in_doubt.get();
                    break outcome;
                }
                outcome => break outcome,
            }
        };
        let has_failed = outcome.as_ref().map_or_else(has_changed, |answer| !answer.succeeded);
        if has_failed && lacks_receipt && has_run().await? {
            return Ok(pb::TxnResponse { succeeded: true, ..Default::default() });
        }
        outcome
    }

    async fn run_unnamed(
        &self,
        txn: &pb::TxnRequest,
        in_doubt: &Cell<bool>,
    ) -> Result<pb::TxnResponse, Status> {
        let number = self.next_number();
        self.unnamed.borrow_mut().insert(number, txn.clone());
        let outcome = self.ring.txn(txn, None, WhenRefused::Wait, in_doubt).await;
        if outcome.is_ok() || !in_doubt.get() {
            self.unnamed.borrow_mut().remove(&number);
        }
        outcome
    }

    async fn run_named(
        &self,
        txn: &pb::TxnRequest,
        in_doubt: &Cell<bool>,
    ) -> Result<pb::TxnResponse, Status> {
        let lease = self.lease().await?;
        let sequence = self.next_number();
        let label = self.free_labels.borrow_mut().pop().unwrap_or(sequence);
        let outcome =
            self.ring.txn(txn, Some(Name { lease, label, sequence }), WhenRefused::Fail, in_doubt).await;
        match &outcome {
            Ok(_) => self.free_labels.borrow_mut().push(label),
            Err(failure) if is_lease_gone(failure) && self.lease.get() == Some(lease) => {
                self.lease.set(None);
                self.ttl.set(LONGEST_TTL.min(4 * self.ttl.get()));
            }
            Err(_) => {}
        }
        outcome
    }

    fn next_number(&self) -> u64 {
        self.sequence.replace(self.sequence.get() + 1)
    }

    async fn lease(&self) -> Result<i64, Status> {
        let asked = Instant::now();
        let mut last_refusal = self.granting.lock().await;
        match (self.lease.get(), &*last_refusal) {
            (Some(lease), _) => Ok(lease),
            (None, Some((at, failure))) if *at + REFUSAL_HOLDS_FOR > asked => Err(failure.clone()),
            (None, _) => {
                let outcome = self.ring.grant(0, self.ttl.get(), WhenRefused::Fail).await;
                self.lease.set(outcome.clone().ok());
                *last_refusal = outcome.clone().err().map(|failure| (Instant::now(), failure));
                outcome
            }
        }
    }

    /// Never returns. If the lease is lost, the next write finds out.
    async fn keep_alive<T>(&self) -> T {
        let ticks = stream::repeat(()).then(|()| sleep(self.ttl.get() / RENEWALS_PER_TTL));
        let leases = ticks.filter_map(async |()| self.lease.get());
        leases.for_each_concurrent(RENEWALS_AT_ONCE, async |lease| _ = self.ring.renew(&[lease]).await).await;
        pending().await
    }
}
