//! Gives the ring a lease for each of etcd's, with the same id and time to live, so that its holder can go on renewing it.
//!
//! The holders know nothing of the copies yet, so the command renews those for as long as it runs.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::future::pending;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tonic::Status;
use torc_etcd_api::pb::{self, request_op::Request};
use torc_protocol::keys::KeyRange;

use super::feed::present_revision;
use super::markers::Markers;
use crate::copy::changes::is_unchanged;
use crate::copy::selection::{EVERY_KEY, quote};
use crate::copy::store::{Store, WhenRefused};

const AT_ONCE: usize = 32;
/// The renewals of one stream share their commits.
const RENEWALS_PER_STREAM: usize = 512;
const RENEWALS_PER_TTL: u32 = 5;
/// Only a renewal shows that a lease is lost, and a write that needs it waits five minutes.
const LONGEST_BETWEEN_RENEWALS: Duration = Duration::from_secs(60);
/// How often a key is looked at whose lease has ended whenever etcd was asked about it.
const LOOKS_AT_A_KEY: usize = 10;
const TICK: Duration = Duration::from_millis(200);

struct Lease {
    ttl: Duration,
    renew_at: Instant,
}

pub struct Leases<'a> {
    etcd: &'a Store,
    ring: &'a Store,
    wanted: KeyRange,
    markers: Markers,
    copied: RefCell<BTreeMap<i64, Lease>>,
    /// Those that had a marker when the ring's leases were listed.
    unfinished: RefCell<BTreeSet<i64>>,
    /// The keys that were on copies which are left to expire or were revoked. Only `--missing-only` needs to know them.
    at_risk: Option<RefCell<HashSet<Bytes>>>,
    /// Whether a copy has ended before its original, and so taken keys along that etcd still has.
    pub has_lost: watch::Sender<bool>,
}

fn cannot(what: &str, id: i64) -> impl FnOnce(Status) -> anyhow::Error {
    move |failure| anyhow!("cannot {what} the lease {id:x}: {}", failure.message())
}

impl<'a> Leases<'a> {
    pub fn new(etcd: &'a Store, ring: &'a Store, wanted: KeyRange, keeps_own_keys: bool) -> Self {
        let markers = Markers::of(&wanted);
        let (copied, unfinished, has_lost) = Default::default();
        let at_risk = keeps_own_keys.then(RefCell::default);
        Self { etcd, ring, wanted, markers, copied, unfinished, at_risk, has_lost }
    }

    pub fn count(&self) -> usize {
        self.copied.borrow().len()
    }

    pub fn has(&self, id: i64) -> bool {
        self.copied.borrow().contains_key(&id)
    }

    /// Whether an import has granted it, and has not left it to its holder.
    pub fn was_left_unfinished(&self, id: i64) -> bool {
        self.unfinished.borrow().contains(&id)
    }

    /// Whether the key may have gone with the copy of a lease, rather than by a client's doing.
    pub fn may_have_taken(&self, key: &Bytes) -> bool {
        self.at_risk.as_ref().is_none_or(|keys| keys.borrow().contains(key))
    }

    pub fn ensure_none_is_lost(&self) -> Result<()> {
        ensure!(!*self.has_lost.borrow(), "a lease has ended in the ring before its time");
        Ok(())
    }

    /// Afterwards it [has](Self::has) each of them, unless that has ended in etcd.
    pub async fn copy(&self, ids: impl IntoIterator<Item = i64>) -> Result<()> {
        let new = BTreeSet::from_iter(ids.into_iter().filter(|&id| id != 0 && !self.has(id)));
        stream::iter(new).map(Ok).try_for_each_concurrent(AT_ONCE, |id| self.copy_one(id)).await
    }

    async fn copy_one(&self, id: i64) -> Result<()> {
        let Some(ttl) = self.ttl_in_etcd(id).await? else { return Ok(()) };
        self.grant(id, ttl).await
    }

    /// Takes keys whose leases have ended. That has deleted only those that were still attached, so this gives the others,
    /// each with the lease that it has now, of which the ring then has a copy.
    pub async fn survivors_among(&self, entries: Vec<pb::KeyValue>) -> Result<Vec<pb::KeyValue>> {
        let look = async |entry: pb::KeyValue| {
            for _ in 0..LOOKS_AT_A_KEY {
                let now = present_entry(self.etcd, &entry.key).await?;
                let Some(pb::KeyValue { lease, version, .. }) =
                    now.filter(|it| it.create_revision == entry.create_revision)
                else {
                    return Ok(None);
                };
                self.copy([lease]).await?;
                if lease == 0 || self.has(lease) {
                    return Ok(Some(pb::KeyValue { lease, version, ..entry }));
                }
            }
            bail!("etcd has the key {}, but does not know its lease", quote(&entry.key))
        };
        let found = stream::iter(entries).map(look).buffered(AT_ONCE);
        found.try_filter_map(async |entry| Ok(entry)).try_collect().await
    }

    async fn grant(&self, id: i64, ttl: Duration) -> Result<()> {
        let marker = self.markers.id(id);
        // One with another time to live is left from an earlier lease with this id.
        while !self.grant_or_renew(marker, Markers::ttl(ttl)).await.map_err(cannot("mark", id))? {
            self.unmark(id).await?;
        }
        if !self.grant_or_renew(id, ttl).await.map_err(cannot("copy", id))? {
            self.unmark(id).await?;
            bail!(
                "the ring has a lease {id:x} already, with another time to live than etcd's; revoke it there"
            );
        }
        self.copied.borrow_mut().insert(id, Lease { ttl, renew_at: next_renewal(ttl) });
        Ok(())
    }

    /// False if the ring has that lease with another time to live.
    async fn grant_or_renew(&self, id: i64, ttl: Duration) -> Result<bool, Status> {
        loop {
            match self.ring.grant(id, ttl, WhenRefused::Wait).await {
                Ok(_) => return Ok(true),
                Err(failure) if failure.message().contains("lease already exists") => {}
                Err(failure) => return Err(failure),
            }
            match self.ring.granted_ttl(id).await? {
                Some(its) if its != ttl => return Ok(false),
                Some(_) if self.ring.renew(&[id]).await?.is_empty() => return Ok(true),
                _ => {}
            }
        }
    }

    async fn unmark(&self, id: i64) -> Result<()> {
        self.ring.revoke(self.markers.id(id)).await.map_err(cannot("unmark", id))
    }

    /// Leaves the copies to their holders.
    pub async fn unmark_all(&self) -> Result<()> {
        let all = Vec::from_iter(self.copied.borrow().keys().copied());
        stream::iter(all).map(Ok).try_for_each_concurrent(AT_ONCE, |id| self.unmark(id)).await
    }

    /// The copies that an unfinished import of this range has left in the ring, and its other leases apart from their markers.
    pub async fn list(&self) -> Result<(BTreeSet<i64>, BTreeSet<i64>)> {
        let all = self.ring.leases().await;
        let all = BTreeSet::from_iter(
            all.map_err(|it| anyhow!("cannot list the ring's leases: {}", it.message()))?,
        );
        let (marked, mut others): (BTreeSet<_>, _) =
            all.iter().partition(|&&id| all.contains(&self.markers.id(id)));
        marked.iter().for_each(|&id| _ = others.remove(&self.markers.id(id)));
        self.unfinished.borrow_mut().extend(&marked);
        Ok((marked, others))
    }

    async fn ttl_in_etcd(&self, id: i64) -> Result<Option<Duration>> {
        let ask = async || self.etcd.granted_ttl(id).await.map_err(cannot("ask etcd about", id));
        if let Some(ttl) = ask().await? {
            return Ok(Some(ttl));
        }
        // A new leader answers this before it has applied its log, whereas a read waits for that.
        present_revision(self.etcd, &self.wanted.start).await?;
        ask().await
    }

    /// Takes charge of leases that an earlier run may have left in the ring.
    pub async fn inherit(&self, ids: BTreeSet<i64>) -> Result<()> {
        let inherit = async |id| {
            let Some(ttl) = self.ring.granted_ttl(id).await.map_err(cannot("look at", id))? else {
                return Ok(());
            };
            if self.ttl_in_etcd(id).await? == Some(ttl) {
                self.grant(id, ttl).await
            } else {
                self.revoke(id).await
            }
        };
        stream::iter(ids).map(Ok).try_for_each_concurrent(AT_ONCE, inherit).await
    }

    pub async fn without_keys(&self, ids: BTreeSet<i64>) -> Result<BTreeSet<i64>> {
        let look = async |id| Ok(self.note_keys_at_risk(id).await?.is_empty().then_some(id));
        let found = stream::iter(ids).map(look).buffer_unordered(AT_ONCE);
        found.try_filter_map(async |id| Ok(id)).try_collect().await
    }

    async fn note_keys_at_risk(&self, id: i64) -> Result<Vec<Bytes>> {
        let keys = self.keys_of(id).await?;
        if let Some(at_risk) = &self.at_risk {
            at_risk.borrow_mut().extend(keys.iter().cloned());
        }
        Ok(keys)
    }

    async fn keys_of(&self, id: i64) -> Result<Vec<Bytes>> {
        Ok(self.ring.lease(id, true).await.map_err(cannot("look at", id))?.keys)
    }

    pub async fn revoke_all(&self, ids: BTreeSet<i64>) -> Result<()> {
        stream::iter(ids).map(Ok).try_for_each_concurrent(AT_ONCE, |id| self.revoke(id)).await
    }

    /// One that also has other keys than the wanted ones is in use in the ring, and stays without the wanted ones. Those go
    /// first, so that of two imports which share a lease, the later to look finds it unused.
    async fn revoke(&self, id: i64) -> Result<()> {
        let is_in_use = async || {
            let is_wanted = |key: &Bytes| self.wanted.contains(key);
            anyhow::Ok(self.wanted != EVERY_KEY && !self.keys_of(id).await?.iter().all(is_wanted))
        };
        if is_in_use().await? {
            let wanted = self.keys_of(id).await?.into_iter().filter(|key| self.wanted.contains(key));
            stream::iter(wanted).map(Ok).try_for_each_concurrent(AT_ONCE, |key| self.detach(key, id)).await?;
            if is_in_use().await? {
                return self.unmark(id).await;
            }
        }
        self.ring.revoke(id).await.map_err(cannot("revoke", id))?;
        self.unmark(id).await
    }

    /// Deletes a key, as the end of its lease would.
    async fn detach(&self, key: Bytes, id: i64) -> Result<()> {
        let Some(entry) = present_entry(self.ring, &key).await?.filter(|entry| entry.lease == id) else {
            return Ok(());
        };
        let compare = vec![is_unchanged(&key, entry.mod_revision)];
        let delete = Request::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() });
        let success = vec![pb::RequestOp { request: Some(delete) }];
        let txn = pb::TxnRequest { compare, success, ..Default::default() };
        let outcome = self.ring.txn(&txn, None, WhenRefused::Wait, &Cell::default()).await;
        outcome.map(drop).map_err(cannot("delete a key of", id))
    }

    /// Revokes the copies of those that have ended in etcd. It must not run beside writes that attach keys.
    pub async fn prune(&self) -> Result<()> {
        let prune = async |(id, ttl)| {
            let original = self.ttl_in_etcd(id).await?;
            if original == Some(ttl) {
                return Ok(());
            }
            if self.at_risk.is_some() {
                self.note_keys_at_risk(id).await?;
            }
            self.copied.borrow_mut().remove(&id);
            self.revoke(id).await?;
            // A client has used the id again, and the new lease's keys may have been attached to the old one's copy.
            if original.is_some() {
                self.has_lost.send_replace(true);
            }
            Ok(())
        };
        let all = Vec::from_iter(self.copied.borrow().iter().map(|(&id, lease)| (id, lease.ttl)));
        stream::iter(all).map(Ok).try_for_each_concurrent(AT_ONCE, prune).await
    }

    /// After this, no copy ends before the time that etcd has promised its holder.
    pub async fn renew_all(&self) -> Result<()> {
        let all = Vec::from_iter(self.copied.borrow().keys().copied());
        self.renew(&all).await.map_err(|failure| anyhow!("cannot renew the leases: {}", failure.message()))
    }

    /// Never returns. A renewal that has gone to a silent node does not hold up the next.
    pub async fn keep_alive<T>(&self) -> T {
        let due = |()| {
            let mut copied = self.copied.borrow_mut();
            let due = copied.iter_mut().filter(|(_, lease)| lease.renew_at <= Instant::now());
            Vec::from_iter(due.map(|(&id, lease)| {
                lease.renew_at = next_renewal(lease.ttl);
                id
            }))
        };
        let rounds = stream::repeat(()).then(|()| sleep(TICK)).map(due);
        rounds.for_each_concurrent(AT_ONCE, async |ids| _ = self.renew(&ids).await).await;
        pending().await
    }

    async fn renew(&self, ids: &[i64]) -> Result<(), Status> {
        let renew = async |ids: &[i64]| {
            let with_markers = Vec::from_iter(ids.iter().flat_map(|&id| [id, self.markers.id(id)]));
            for id in self.ring.renew(&with_markers).await? {
                if self.copied.borrow_mut().remove(&id).is_some() {
                    self.has_lost.send_replace(true);
                }
            }
            Ok(())
        };
        stream::iter(ids.chunks(RENEWALS_PER_STREAM / 2))
            .map(Ok)
            .try_for_each_concurrent(AT_ONCE, renew)
            .await
    }
}

/// Without its value.
async fn present_entry(store: &Store, key: &Bytes) -> Result<Option<pb::KeyValue>> {
    let answer =
        store.range(&pb::RangeRequest { key: key.clone(), keys_only: true, ..Default::default() }).await;
    Ok(answer.map_err(|it| anyhow!("cannot read the key {}: {}", quote(key), it.message()))?.kvs.pop())
}

fn next_renewal(ttl: Duration) -> Instant {
    Instant::now() + LONGEST_BETWEEN_RENEWALS.min(ttl / RENEWALS_PER_TTL)
}
