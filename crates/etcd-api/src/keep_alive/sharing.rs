//! The renewals that a stream gets at about the same time share a read and a commit.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use torc_leases::{Call, Lease, by_segment};
use torc_protocol::api::{LeaseId, Refusal};
use torc_protocol::time::Timestamp;

use crate::backend::Backend;
use crate::host::OnRuntime;
use crate::service::Service;

pub(super) const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);
/// So many make a commit that is still too small to count as a bulk write.
const MAX_SHARED: usize = 256;
/// After some renewals have begun, the next ones gather for so long.
const GATHER_FOR: Duration = Duration::from_millis(5);
/// If the read takes longer, a segment of which the node had not heard may be out of reach, and each lease is tried alone.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) enum Shared {
    /// At this revision, and for this time to live.
    Renewed(Timestamp, Duration),
    Refused(Refusal),
    /// It has to go alone.
    LeftOut,
    /// So has one that seems to be gone, or to be another client's.
    Missing,
}

/// To drop it is to leave its lease out.
type Waiter = oneshot::Sender<Shared>;

#[derive(Clone)]
pub(super) struct SharedCommits(mpsc::UnboundedSender<(LeaseId, Waiter)>);

impl SharedCommits {
    /// Also gives the work, which has to be polled.
    pub fn new<B: Backend>(backend: B) -> (Self, impl Future<Output = Infallible> + Send) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let gathered = stream::unfold((receiver, false), async |(mut receiver, has_begun)| {
            if has_begun {
                tokio::time::sleep(GATHER_FOR).await;
            }
            let mut renewals = Vec::new();
            (receiver.recv_many(&mut renewals, usize::MAX).await > 0).then_some((renewals, (receiver, true)))
        });
        let work = async move {
            gathered.for_each_concurrent(None, |renewals| renew_all(&backend, renewals)).await;
            std::future::pending().await
        };
        (Self(sender), work)
    }

    /// Only one renewal of a lease may be under way.
    pub async fn renew(&self, id: LeaseId) -> Shared {
        let (waiter, outcome) = oneshot::channel();
        _ = self.0.send((id, waiter));
        outcome.await.unwrap_or(Shared::LeftOut)
    }
}

async fn renew_all(backend: &impl Backend, renewals: Vec<(LeaseId, Waiter)>) {
    let groups = by_segment(&OnRuntime(backend), renewals, MAX_SHARED, |(id, _)| id.key()).await;
    let shared = Vec::from_iter(groups.into_iter().filter(|group| group.len() > 1));
    join_all(shared.into_iter().map(|group| find_and_commit(backend, group))).await;
}

async fn find_and_commit(backend: &impl Backend, renewals: Vec<(LeaseId, Waiter)>) {
    let host = OnRuntime(backend);
    let (ids, waiters): (Vec<_>, Vec<_>) = renewals.into_iter().unzip();
    let found = match Call::new(&host, READ_TIMEOUT).find_recent(&ids).await {
        Ok(found) => found,
        Err(Refusal::Overloaded) => return refuse(waiters, Refusal::Overloaded),
        Err(_) => return,
    };
    let mut leases = Vec::new();
    for (lease, waiter) in found.into_iter().zip(waiters) {
        match lease.filter(|lease| Service(backend).owns(lease)) {
            Some(lease) => leases.push((lease, waiter)),
            None => _ = waiter.send(Shared::Missing),
        }
    }
    let groups = by_segment(&host, leases, MAX_SHARED, |(lease, _)| lease.renewal_key()).await;
    join_all(groups.into_iter().map(|group| commit(backend, group))).await;
}

async fn commit(backend: &impl Backend, renewals: Vec<(Lease, Waiter)>) {
    let (leases, waiters): (Vec<_>, Vec<_>) = renewals.into_iter().unzip();
    match Call::new(&OnRuntime(backend), RENEWAL_TIMEOUT).renew_all(&leases).await {
        Ok(Some(revision)) => {
            for (lease, waiter) in leases.iter().zip(waiters) {
                _ = waiter.send(Shared::Renewed(revision, lease.ttl));
            }
        }
        Ok(None) => {}
        Err(refusal) => refuse(waiters, refusal),
    }
}

fn refuse(waiters: Vec<Waiter>, refusal: Refusal) {
    waiters.into_iter().for_each(|waiter| _ = waiter.send(Shared::Refused(refusal)));
}
