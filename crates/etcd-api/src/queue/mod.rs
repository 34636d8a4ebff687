//! The queue behind a lock or an election. It has the keys that etcd's client libraries use, so they can share it.
//!
//! Each waiter puts the key `NAME/LEASE`, and the key that was created first is at the front.
//! `docs/design/watches-and-leases.md` argues that two waiters can never both find themselves there, and that no call
//! which leaves the queue takes the key away from a holder.

pub mod adoption;
mod claims;
pub mod lookups;
pub mod recipes;
mod sighting;
mod turns;
mod waiter;
mod withdrawal;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tonic::{Code, Status};
use torc_leases::{Host, random_id};
use torc_protocol::api::{LeaseId, Refusal};
use torc_protocol::keys::{KeyRange, prefix_range};
use torc_protocol::reserved::{escape, escape_range, unescape};
use torc_protocol::time::Timestamp;

use self::adoption::key_suffix;
use self::turns::Ticket;
use self::waiter::{PAUSE_AFTER_FAILURE, TIMEOUT, Waiter};
use crate::backend::Backend;
use crate::error::{Reply, refused};
use crate::host::OnRuntime;
use crate::pb;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::range_request::{SortOrder, SortTarget};
use crate::pb::request_op::Request;
use crate::service::Service;

/// A join that is refused for overload is tried again for as long as others get in, and then so many more times, after
/// pauses that double and come to about 3 s.
const RETRIES_OF_JOIN: u32 = 5;
/// As in etcd, a waiter that names no lease is given one of this many seconds.
const DEFAULT_TTL: i64 = 60;

/// A waiter's key, once it is at the front.
pub struct Front {
    pub header: Option<pb::ResponseHeader>,
    pub key: Bytes,
    pub create_revision: i64,
    pub lease: i64,
}

/// Joins the queue, and waits for as long as it takes. If the future is dropped, the waiter leaves the queue.
/// Without a `value`, a key that exists keeps its own.
pub async fn reach_front(
    backend: impl Backend,
    name: Bytes,
    lease: i64,
    value: Option<Bytes>,
) -> Reply<Front> {
    let (sender, result) = oneshot::channel();
    // A task of its own outlives the client's connection, and so can clear up.
    tokio::spawn(wait_on_behalf(backend, name, lease, value, sender));
    result.await.map_err(|_| Status::unavailable("torc: this node is stopping"))?
}

async fn wait_on_behalf(
    backend: impl Backend,
    name: Bytes,
    lease: i64,
    value: Option<Bytes>,
    mut sender: oneshot::Sender<Reply<Front>>,
) {
    let waiter = match admit(&backend, &name, lease, value.clone().unwrap_or_default()).await {
        Ok(waiter) => waiter,
        Err(status) => return drop(sender.send(Err(status))),
    };
    let Some(joined) = join_in_turn(&waiter, value, &mut sender).await else { return };
    let joined = match joined {
        Err(Refusal::LeaseNotFound) => Err(await_end_of_lease(&waiter).await),
        joined => joined,
    };
    let must_withdraw = match joined {
        Ok(created) => {
            let result = tokio::select! {
                result = front(&waiter, created) => result,
                () = sender.closed() => Err(Status::cancelled("torc: the client has gone away")),
            };
            let has_failed = result.is_err();
            sender.send(result).is_err() || has_failed
        }
        // etcd's services pass this error on without its code.
        Err(refusal @ Refusal::LeaseNotFound) => {
            let status = refused(refusal);
            _ = sender.send(Err(Status::with_metadata(
                Code::Unknown,
                status.message(),
                status.metadata().clone(),
            )));
            false
        }
        // A client that hears of an unknown outcome may call again to keep its place.
        Err(refusal) => sender.send(Err(refused(refusal))).is_err() && refusal == Refusal::OutcomeUnknown,
    };
    if must_withdraw {
        _ = waiter.withdraw().await;
    }
}

/// Returns `None` if the client has gone away before anything was changed. An attempt is never abandoned, and is
/// repeated only if it is known to have had no effect, so the result of the last speaks for all.
async fn join_in_turn(
    waiter: &Waiter<'_, impl Backend>,
    value: Option<Bytes>,
    sender: &mut oneshot::Sender<Reply<Front>>,
) -> Option<Result<Timestamp, Refusal>> {
    let ticket = Ticket::new(waiter.backend.identity().node, waiter.queue.start.clone());
    let (mut retries, mut joined) = (0, ticket.joined());
    loop {
        let turn = tokio::select! {
            biased;
            () = sender.closed() => return None,
            turn = ticket.turn() => turn,
        };
        let result = waiter.join(value.clone(), TIMEOUT.saturating_sub(turn.standstill)).await;
        if ticket.joined() > joined {
            (retries, joined) = (0, ticket.joined());
        }
        match result {
            Ok(_) => turn.note_success(),
            Err(Refusal::Overloaded) if retries < RETRIES_OF_JOIN => {
                drop(turn);
                tokio::time::sleep(PAUSE_AFTER_FAILURE * (1 << retries)).await;
                retries += 1;
                continue;
            }
            Err(_) => {}
        }
        return Some(result);
    }
}

/// A waiter's transactions touch rows of the store's own, so the client's part of them is checked beforehand.
async fn admit<'a, B: Backend>(
    backend: &'a B,
    name: &Bytes,
    mut lease: i64,
    value: Bytes,
) -> Reply<Waiter<'a, B>> {
    // The key has the lease's id in it, and a call that is refused must leave no lease behind.
    let needs_lease = lease == 0;
    if needs_lease {
        lease = random_id(&OnRuntime(backend)).0;
    }
    let key = Bytes::from([&name[..], key_suffix(LeaseId(lease)).as_bytes()].concat());
    let put = pb::PutRequest { key, value, lease, ..Default::default() };
    Service(backend).admit(&put)?;
    Service(backend).admit(&waiters_of(name))?;
    if needs_lease {
        Service(backend).grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL, id: lease }, TIMEOUT).await?;
    }
    Ok(Waiter {
        backend,
        queue: escape_range(&prefix_range(&[&name[..], b"/"].concat())),
        key: escape(&put.key),
        lease: LeaseId(lease),
        call: OnRuntime(backend).random(),
    })
}

/// Gives [`Refusal::LeaseNotFound`] unless the waiter's lease has ended and still has keys.
async fn await_end_of_lease(waiter: &Waiter<'_, impl Backend>) -> Refusal {
    let (key, lease) = (unescape(waiter.key.clone()), waiter.lease.0);
    let put = pb::PutRequest { key, lease, ..Default::default() };
    Service(waiter.backend).settle_refusal(Refusal::LeaseNotFound, &put, Instant::now() + TIMEOUT).await
}

async fn front(waiter: &Waiter<'_, impl Backend>, created: Timestamp) -> Reply<Front> {
    let revision = waiter.wait(created).await.map_err(refused)?;
    let Some(revision) = revision else {
        return Err(match await_end_of_lease(waiter).await {
            Refusal::LeaseNotFound => Status::unknown("mutex: session is expired"),
            refusal => refused(refusal),
        });
    };
    Ok(Front {
        header: Some(Service(waiter.backend).header(revision)),
        key: unescape(waiter.key.clone()),
        create_revision: created.0.cast_signed(),
        lease: waiter.lease.0,
    })
}

/// Reads a whole queue, from the front.
pub fn waiters_of(name: &[u8]) -> pb::RangeRequest {
    let KeyRange { start, end } = prefix_range(&[name, b"/"].concat());
    pb::RangeRequest {
        key: start.into(),
        range_end: end.key().cloned().expect("the prefix ends in a slash").into(),
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Ascend.into(),
        ..Default::default()
    }
}

/// Asks again for as long as the ring cannot serve.
pub async fn read_patiently(backend: &impl Backend, read: &pb::RangeRequest) -> Reply<pb::RangeResponse> {
    loop {
        match Service(backend).run(read, TIMEOUT).await {
            Err(status) if matches!(status.code(), Code::Unavailable | Code::ResourceExhausted) => {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
            result => return result,
        }
    }
}

/// Holds if the field is equal to `operand`.
pub fn compare(key: &Bytes, target: CompareTarget, operand: TargetUnion) -> pb::Compare {
    pb::Compare { key: key.clone(), target: target.into(), target_union: Some(operand), ..Default::default() }
}

pub fn only_if(compare: pb::Compare, request: Request) -> pb::TxnRequest {
    pb::TxnRequest {
        compare: vec![compare],
        success: vec![pb::RequestOp { request: Some(request) }],
        failure: Vec::new(),
        unchanged_since: 0,
    }
}

pub fn delete(key: Bytes) -> Request {
    Request::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })
}
