//! `LeaseKeepAlive`, the stream through which a client renews all its leases.

pub(crate) mod backlog;
mod queue;
mod rounds;
mod sharing;

use std::convert::Infallible;
use std::iter::repeat_n;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesOrdered, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use tokio::time::Instant;
use tonic::{Code, Status};
use torc_leases::{Call, Error};
use torc_protocol::api::{LeaseId, Refusal};

pub(crate) use queue::RENEWED_AT_ONCE;
use queue::{Queue, Request};
use sharing::{RENEWAL_TIMEOUT, Shared, SharedCommits};

use crate::backend::Backend;
use crate::error::{Reply, lease_failure, no_leader};
use crate::host::OnRuntime;
use crate::lease::seconds;
use crate::memory::Account;
use crate::pb;
use crate::service::Service;
use crate::streaming::Streaming;

/// A renewal that was shed is sent again after this long, since its client would otherwise break off its stream.
const AFTER_SHEDDING: Duration = Duration::from_millis(50);
/// What a renewal takes while it is under way.
const RENEWAL_BYTES: usize = 2 << 10;
/// Renewals are answered in order, as in etcd, unless one takes longer than this. Its range may have lost its majority.
const OVERTAKEN_AFTER: Duration = Duration::from_millis(500);

pub fn keep_alive<B: Backend>(
    call: Streaming<B, pb::LeaseKeepAliveRequest>,
) -> impl Stream<Item = Reply<pb::LeaseKeepAliveResponse>> + Send + use<B> {
    let Streaming { backend, account, requests, requires_leader } = call;
    let (commits, committing) = SharedCommits::new(backend.clone());
    let renewals = Renewals {
        queue: Queue::new(requests, account.clone(), backend.backlog().renewer(backend.rights().writable())),
        in_order: FuturesOrdered::new(),
        overtaken: FuturesUnordered::new(),
        failure: None,
        shortest_ttl: Duration::MAX,
        backend,
        account,
        requires_leader,
        commits,
        committing: committing.boxed(),
    };
    let answers = stream::try_unfold(renewals, async |mut renewals| {
        Reply::Ok(renewals.next().await?.map(|answer| (answer, renewals)))
    });
    answers.map_ok(|(response, count)| stream::iter(repeat_n(response, count).map(Ok))).try_flatten()
}

/// An answer, when its request arrived, and how many repeats have joined that.
type Answered = Reply<(pb::LeaseKeepAliveResponse, Instant, usize)>;
type Renewal = BoxFuture<'static, Answered>;

enum Turn {
    Ended(Answered),
    Overtaken(Renewal),
}

/// The renewals of one stream.
struct Renewals<B> {
    queue: Queue,
    in_order: FuturesOrdered<BoxFuture<'static, Turn>>,
    overtaken: FuturesUnordered<Renewal>,
    /// It ends the stream, but only after the renewals that are under way have had their turn.
    failure: Option<Status>,
    /// Among the leases that it has renewed. A short one may be waiting behind long ones.
    shortest_ttl: Duration,
    backend: B,
    account: Account,
    requires_leader: bool,
    commits: SharedCommits,
    /// It makes the shared commits, and never ends.
    committing: BoxFuture<'static, Infallible>,
}

impl<B: Backend> Renewals<B> {
    /// An answer, and how many requests get it.
    async fn next(&mut self) -> Reply<Option<(pb::LeaseKeepAliveResponse, usize)>> {
        self.queue.start_clock();
        loop {
            if let Some(failure) = self.failure.take_if(|_| self.in_order.is_empty()) {
                return Err(failure);
            }
            while self.in_order.len() < RENEWED_AT_ONCE
                && let Some(request) = self.queue.pop()
            {
                self.in_order.push_back(take_turn(self.renewal(request)).boxed());
            }
            if self.queue.has_ended() && self.in_order.is_empty() && self.overtaken.is_empty() {
                return Ok(None);
            }
            let newer = async {
                tokio::select! {
                    () = self.queue.read() => None,
                    Some(turn) = self.in_order.next() => Some(turn),
                }
            };
            // The oldest work goes first. A slow reader gives few turns, and it would run out of time waiting for one.
            let reply = tokio::select! {
                biased;
                never = &mut self.committing => match never {},
                Some(reply) = self.overtaken.next() => reply,
                turn = newer => match turn {
                    Some(Turn::Ended(reply)) => reply,
                    Some(Turn::Overtaken(renewal)) => {
                        self.overtaken.push(renewal);
                        continue;
                    }
                    None => continue,
                },
            };
            match reply {
                Ok((response, arrived, repeats)) => {
                    let ttl = Duration::from_secs(response.ttl.cast_unsigned());
                    self.queue.note_answer(ttl);
                    self.watch_backlog(ttl, self.queue.now() - arrived);
                    self.queue.stop_clock();
                    return Ok(Some((response, 1 + repeats)));
                }
                Err(failure) => {
                    self.queue.close();
                    self.failure.get_or_insert(failure);
                }
            }
        }
    }

    fn renewal(&self, request: Reply<Request>) -> Renewal {
        let (backend, commits) = (self.backend.clone(), self.commits.clone());
        let (mut charge, requires_leader) = (self.account.charge_nothing(), self.requires_leader);
        async move {
            charge.add(RENEWAL_BYTES)?;
            let Request { lease, entrant, waiting, arrived, repeats, .. } = request?;
            let response = entrant.share_or(renew(&backend, &commits, lease)).await.map_err(|status| {
                if requires_leader && status.code() == Code::Unavailable { no_leader() } else { status }
            })?;
            waiting.settle();
            Ok((response, arrived, repeats))
        }
        .boxed()
    }

    /// A backlog has all grants here refused, so only a wait that endangers some lease counts as one.
    fn watch_backlog(&mut self, ttl: Duration, waited: Duration) {
        if !ttl.is_zero() {
            self.shortest_ttl = self.shortest_ttl.min(ttl);
        }
        if waited > self.shortest_ttl / 4 {
            backlog::note_delay(waited);
        }
    }
}

async fn take_turn(mut renewal: Renewal) -> Turn {
    match tokio::time::timeout(OVERTAKEN_AFTER, &mut renewal).await {
        Ok(reply) => Turn::Ended(reply),
        Err(_) => Turn::Overtaken(renewal),
    }
}

/// One renewal. As in etcd, a lease that does not exist is no error, and has a time to live of zero.
async fn renew<B: Backend>(
    backend: &B,
    commits: &SharedCommits,
    id: LeaseId,
) -> Reply<pb::LeaseKeepAliveResponse> {
    let (host, began) = (OnRuntime(backend), Instant::now());
    let call = Call::new(&host, RENEWAL_TIMEOUT);
    let alone = async || {
        let lease = Service(backend).find_own(&call, id.0).await?;
        Ok((call.renew(&lease).await?, lease.ttl))
    };
    let mut seems_gone = false;
    let (revision, ttl) = loop {
        let shared = commits.renew(id).await;
        seems_gone |= matches!(shared, Shared::Missing);
        let result = match shared {
            Shared::Renewed(revision, ttl) => Ok((revision, ttl)),
            Shared::Refused(refusal) => Err(refusal.into()),
            Shared::LeftOut | Shared::Missing => Box::pin(alone()).await,
        };
        match result {
            Ok(renewed) => break renewed,
            Err(Error::NotFound { revision }) => break (revision, Duration::ZERO),
            Err(Error::Refused(Refusal::Overloaded)) if began.elapsed() < RENEWAL_TIMEOUT => {
                if !seems_gone {
                    backlog::note_delay(began.elapsed());
                }
                tokio::time::sleep(AFTER_SHEDDING).await;
            }
            Err(Error::Refused(Refusal::Overloaded)) => {
                return Err(lease_failure(Refusal::Unavailable.into()));
            }
            Err(error) => return Err(lease_failure(error)),
        }
    };
    Ok(pb::LeaseKeepAliveResponse {
        header: Some(Service(backend).header(revision)),
        id: id.0,
        ttl: seconds(ttl),
    })
}
