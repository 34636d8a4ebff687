//! `LeaseKeepAlive`, the stream through which a client renews all its leases.

mod backlog;
mod rounds;
mod sharing;

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, FuturesOrdered, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use tokio::time::Instant;
use tonic::{Code, Status};
use torc_leases::{Call, Error};
use torc_protocol::api::{LeaseId, Refusal};

pub(crate) use backlog::are_renewals_behind;
use rounds::RenewalRounds;
use sharing::{Shared, SharedCommits};

use crate::backend::Backend;
use crate::error::{lease_failure, no_leader};
use crate::host::OnRuntime;
use crate::lease::seconds;
use crate::pb;
use crate::service::{Reply, Service};
use crate::streaming::Streaming;

/// A renewal that was shed is sent again after this long, since its client would otherwise break off its stream.
const AFTER_SHEDDING: Duration = Duration::from_millis(50);
/// What a renewal takes while it is under way.
const RENEWAL_BYTES: usize = 2 << 10;
/// Between distant sites, that is about 10,000 renewals a second.
pub(crate) const RENEWED_AT_ONCE: usize = 2048;
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Renewals are answered in order, as in etcd, unless one takes longer than this. Its range may have lost its majority.
const OVERTAKEN_AFTER: Duration = Duration::from_millis(500);

pub fn keep_alive<B: Backend>(
    call: Streaming<B, pb::LeaseKeepAliveRequest>,
) -> impl Stream<Item = Reply<pb::LeaseKeepAliveResponse>> + Send + use<B> {
    let Streaming { backend, account, requests, requires_leader } = call;
    let mut rounds = RenewalRounds::default();
    let (commits, committing) = SharedCommits::new(backend.clone());
    let renewing = (backend.clone(), commits.clone());
    let renew = move |request: Reply<pb::LeaseKeepAliveRequest>| {
        let request = request.map(|request| (rounds.enter(request.id), request));
        let (backend, commits) = renewing.clone();
        let mut charge = account.charge_nothing();
        async move {
            charge.add(RENEWAL_BYTES)?;
            let (entrant, request) = request?;
            entrant.share_or(renew(&backend, &commits, LeaseId(request.id))).await.map_err(|status| {
                if requires_leader && status.code() == Code::Unavailable { no_leader() } else { status }
            })
        }
        .boxed()
    };
    let renewals = Renewals {
        waiting: Some(requests.map(renew).boxed()),
        in_order: FuturesOrdered::new(),
        overtaken: FuturesUnordered::new(),
        failure: None,
        full_since: None,
        backend,
        commits,
        committing: committing.boxed(),
    };
    stream::try_unfold(renewals, async |mut renewals| {
        Ok(renewals.next().await?.map(|response| (response, renewals)))
    })
}

type Renewal = BoxFuture<'static, Reply<pb::LeaseKeepAliveResponse>>;

enum Turn {
    Ended(Reply<pb::LeaseKeepAliveResponse>),
    Overtaken(Renewal),
}

/// The renewals of one stream.
struct Renewals<B> {
    /// Gone once no more are to begin.
    waiting: Option<BoxStream<'static, Renewal>>,
    in_order: FuturesOrdered<BoxFuture<'static, Turn>>,
    overtaken: FuturesUnordered<Renewal>,
    /// It ends the stream, but only after the renewals that are under way have had their turn.
    failure: Option<Status>,
    /// Since when further requests may have been waiting unread.
    full_since: Option<Instant>,
    backend: B,
    commits: SharedCommits,
    /// It makes the shared commits, and never ends.
    committing: BoxFuture<'static, Infallible>,
}

impl<B: Backend> Renewals<B> {
    async fn next(&mut self) -> Reply<Option<pb::LeaseKeepAliveResponse>> {
        loop {
            if let Some(failure) = self.failure.take_if(|_| self.in_order.is_empty()) {
                return Err(failure);
            }
            let may_begin = self.waiting.is_some() && self.in_order.len() < RENEWED_AT_ONCE;
            self.watch_backlog();
            let has_ended = self.waiting.is_none() && self.in_order.is_empty() && self.overtaken.is_empty();
            if has_ended {
                return Ok(None);
            }
            let reply = tokio::select! {
                renewal = next_request(&mut self.waiting, &mut self.full_since), if may_begin => {
                    match renewal {
                        Some(renewal) => self.in_order.push_back(take_turn(renewal).boxed()),
                        None => self.waiting = None,
                    }
                    continue;
                }
                Some(turn) = self.in_order.next() => match turn {
                    Turn::Ended(reply) => reply,
                    Turn::Overtaken(renewal) => {
                        self.overtaken.push(renewal);
                        continue;
                    }
                },
                Some(reply) = self.overtaken.next() => reply,
                never = &mut self.committing => match never {},
            };
            match reply {
                Ok(response) => return Ok(Some(response)),
                Err(failure) => {
                    self.waiting = None;
                    self.failure.get_or_insert(failure);
                }
            }
        }
    }

    fn watch_backlog(&mut self) {
        // A client that floods its stream with a few leases is not waiting for the ring, and must not keep everybody else's.
        let has_many_leases = self.commits.under_way() >= RENEWED_AT_ONCE / 4;
        if self.in_order.len() >= RENEWED_AT_ONCE && has_many_leases && self.waiting.is_some() {
            backlog::note_delay(&self.backend, self.full_since.get_or_insert_with(Instant::now).elapsed());
        }
    }
}

/// The stream has caught up once it has to wait for its client.
async fn next_request(
    waiting: &mut Option<BoxStream<'static, Renewal>>,
    full_since: &mut Option<Instant>,
) -> Option<Renewal> {
    let waiting = waiting.as_mut()?;
    if let Some(ready) = tokio::task::unconstrained(waiting.next()).now_or_never() {
        return ready;
    }
    *full_since = None;
    waiting.next().await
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
    let _under_way = commits.begin();
    let call = Call::new(&host, RENEWAL_TIMEOUT);
    let alone = async || {
        let lease = Service(backend).find_own(&call, id.0).await?;
        Ok((call.renew(&lease).await?, lease.ttl))
    };
    let (revision, ttl) = loop {
        let result = match commits.renew(id).await {
            Shared::Renewed(revision, ttl) => Ok((revision, ttl)),
            Shared::Refused(refusal) => Err(refusal.into()),
            Shared::LeftOut => Box::pin(alone()).await,
        };
        match result {
            Ok((revision, ttl)) => {
                // One that is slow for once, as it is when a replica fails, is in no danger yet.
                if began.elapsed() > ttl / 4 {
                    backlog::note_delay(backend, began.elapsed());
                }
                break (revision, ttl);
            }
            Err(Error::NotFound { revision }) => break (revision, Duration::ZERO),
            Err(Error::Refused(Refusal::Overloaded)) if began.elapsed() < RENEWAL_TIMEOUT => {
                backlog::note_delay(backend, began.elapsed());
                tokio::time::sleep(AFTER_SHEDDING).await;
                backlog::give_way().await;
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
