//! The queue behind a lock or an election. It has the keys that etcd's client libraries use, so they can share it.
//!
//! Each waiter puts the key `NAME/LEASE`, and the key that was created first is at the front.
//! `docs/protocol/leases.md` argues that two waiters can never both find themselves there.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tonic::{Code, Status};
use torc_protocol::changes::KeyChange;
use torc_protocol::keys::{KeyRange, prefix_range};
use torc_protocol::reserved::escape;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;
use crate::pb;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::range_request::{SortOrder, SortTarget};
use crate::pb::request_op::Request;
use crate::service::{Reply, Service};
use crate::watch::Cursor;

/// For each transaction of a call that has no deadline of its own.
const TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// As in etcd, a waiter that names no lease is given one of this many seconds.
const DEFAULT_TTL: i64 = 60;

/// A waiter's key, once it is at the front.
pub struct Front {
    pub header: Option<pb::ResponseHeader>,
    pub entry: pb::KeyValue,
}

/// Joins the queue, and waits for as long as it takes. If the future is dropped, the waiter leaves the queue.
pub async fn reach_front(backend: impl Backend, name: Bytes, lease: i64, value: Bytes) -> Reply<Front> {
    let (sender, result) = oneshot::channel();
    // A task of its own outlives the client's connection, and so can clear up.
    tokio::spawn(wait_on_behalf(backend, name, lease, value, sender));
    result.await.map_err(|_| Status::unavailable("torc: this node is stopping"))?
}

async fn wait_on_behalf(
    backend: impl Backend,
    name: Bytes,
    lease: i64,
    value: Bytes,
    mut sender: oneshot::Sender<Reply<Front>>,
) {
    let entry = match join(&backend, &name, lease, value).await {
        Ok(entry) => entry,
        Err(status) => return drop(sender.send(Err(status))),
    };
    // A key that was there before may stand for a lock that is held, unless somebody is seen to be ahead of it.
    let mut may_withdraw = entry.version == 1;
    let result = tokio::select! {
        result = wait(&backend, &name, &entry, &mut may_withdraw) => result,
        () = sender.closed() => Err(Status::cancelled("torc: the client has gone away")),
    };
    let has_failed = result.is_err();
    if (sender.send(result).is_err() || has_failed) && may_withdraw {
        // If the client has asked again at another node, the key has been written since, and must stay.
        let is_unchanged =
            compare(&entry.key, CompareTarget::Mod, TargetUnion::ModRevision(entry.mod_revision));
        _ = Service(&backend).run(&only_if(is_unchanged, delete(entry.key)), TIMEOUT).await;
    }
}

/// A waiter that is in the queue already keeps its place.
async fn join(backend: &impl Backend, name: &Bytes, mut lease: i64, value: Bytes) -> Reply<pb::KeyValue> {
    if lease == 0 {
        lease = Service(backend).grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL, id: 0 }, TIMEOUT).await?.id;
    }
    let sign = if lease < 0 { "-" } else { "" };
    let key = Bytes::from([&name[..], format!("/{sign}{:x}", lease.unsigned_abs()).as_bytes()].concat());
    let put = pb::PutRequest { key: key.clone(), value, lease, prev_kv: true, ..Default::default() };
    let response = Service(backend).run(&put, TIMEOUT).await?;
    let mod_revision = response.header.unwrap_or_default().revision;
    let (create_revision, version) =
        response.prev_kv.map_or((mod_revision, 1), |old| (old.create_revision, old.version + 1));
    Ok(pb::KeyValue { key, create_revision, mod_revision, version, lease, value: Bytes::new() })
}

async fn wait(
    backend: &impl Backend,
    name: &Bytes,
    own: &pb::KeyValue,
    has_waited: &mut bool,
) -> Reply<Front> {
    let up_to_own = pb::RangeRequest {
        max_create_revision: own.create_revision,
        sort_order: SortOrder::Descend.into(),
        keys_only: true,
        ..waiters_of(name)
    };
    loop {
        let pb::RangeResponse { header, kvs, .. } = read_patiently(backend, &up_to_own).await?;
        let is_own =
            |entry: &pb::KeyValue| entry.key == own.key && entry.create_revision == own.create_revision;
        if !kvs.iter().any(is_own) {
            return Err(Status::unknown("mutex: session is expired"));
        }
        let Some(ahead) = kvs.iter().find(|entry| entry.create_revision < own.create_revision) else {
            return Ok(Front { header, entry: own.clone() });
        };
        *has_waited = true;
        let revision = Timestamp(header.unwrap_or_default().revision.cast_unsigned());
        let mut cursor = Cursor::after(KeyRange::single(&escape(&ahead.key)), revision);
        while cursor.next(backend).await.is_ok_and(|batch| !batch.changes.iter().any(KeyChange::is_deletion))
        {
        }
    }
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
    }
}

pub fn delete(key: Bytes) -> Request {
    Request::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })
}
