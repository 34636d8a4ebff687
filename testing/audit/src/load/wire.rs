//! Turns the record's requests into etcd's calls, and the answers back.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};
use torc_etcd_api::pb::range_request::SortOrder;
use torc_etcd_api::pb::request_op::Request as Asked;
use torc_etcd_api::pb::response_op::Response as Told;
use torc_etcd_api::{REQUEST_ID, pb};

use super::{gateway, nesting};
use crate::record::{
    Field, Guard, Lease, Name, Op, Outcome, Page, Reply, Request, Revision, Row, Span, Txn, Way,
};

/// With a `gateway` it goes there as JSON, and not through the channel.
pub async fn call(
    channel: Channel,
    gateway: Option<SocketAddr>,
    request: &Request,
    deadline: Duration,
) -> Outcome {
    let name = if let Request::Txn(txn) = request { txn.name.as_ref() } else { None };
    // A stream's own deadline covers only the wait for its headers.
    match tokio::time::timeout(deadline, Line { channel, gateway, deadline, name }.send(request)).await {
        Ok(Ok(reply)) => Outcome::Answered(reply),
        Ok(Err(status)) => {
            let error = format!("{:?}: {}", status.code(), status.message());
            let is_final = matches!(status.code(), Code::NotFound | Code::FailedPrecondition);
            if is_final || is_refusal(&status) { Outcome::Refused(error) } else { Outcome::Unknown(error) }
        }
        Err(_) => Outcome::Unknown("the client's deadline has passed".into()),
    }
}

/// Whether an error says that the request had no effect. Any other leaves its outcome unknown.
pub fn is_refusal(status: &Status) -> bool {
    let is_from = |server| status.message().starts_with(server);
    match status.code() {
        Code::InvalidArgument | Code::OutOfRange | Code::ResourceExhausted => {
            is_from("torc: ") || is_from("etcdserver: ")
        }
        Code::Unavailable => is_from("torc: "),
        Code::FailedPrecondition => is_from("torc: the range has been written"),
        _ => false,
    }
}

struct Line<'a> {
    channel: Channel,
    gateway: Option<SocketAddr>,
    deadline: Duration,
    name: Option<&'a Name>,
}

impl Line<'_> {
    async fn send(&self, request: &Request) -> Result<Reply, Status> {
        match request.clone() {
            Request::Txn(txn) => self.transact(&txn).await,
            Request::Compact(revision) => {
                self.order("/etcdserverpb.KV/Compact", pb::CompactionRequest { revision, physical: false })
                    .await
            }
            Request::Grant { lease, seconds } => {
                let grant = pb::LeaseGrantRequest { id: lease, ttl: seconds.cast_signed() };
                self.order("/etcdserverpb.Lease/LeaseGrant", grant).await
            }
            Request::Renew(id) => {
                let mut leases = pb::lease_client::LeaseClient::new(self.channel.clone());
                let renewals = stream::iter([pb::LeaseKeepAliveRequest { id }]);
                let mut answers: Streaming<_> = leases.lease_keep_alive(renewals).await?.into_inner();
                let renewed =
                    answers.message().await?.ok_or_else(|| Status::unknown("the stream has ended"))?;
                Ok(reply(renewed.header, renewed.ttl > 0, Vec::new()))
            }
            Request::Inspect(id) => {
                let inspect = pb::LeaseTimeToLiveRequest { id, keys: false };
                let told: pb::LeaseTimeToLiveResponse =
                    self.ask("/etcdserverpb.Lease/LeaseTimeToLive", inspect).await?;
                Ok(reply(told.header, told.ttl != -1, Vec::new()))
            }
            Request::Revoke(id) => {
                self.order("/etcdserverpb.Lease/LeaseRevoke", pb::LeaseRevokeRequest { id }).await
            }
            Request::Lock { name, lease, way: Way::Election } => {
                let campaign = pb::CampaignRequest { name: name.into(), lease, value: Bytes::new() };
                self.order("/v3electionpb.Election/Campaign", campaign).await
            }
            Request::Lock { name, lease, .. } => {
                self.order("/v3lockpb.Lock/Lock", pb::LockRequest { name: name.into(), lease }).await
            }
            Request::Unlock { name, lease, created, way: Way::Election } => {
                let leader = Some(leader_key(name, lease, created));
                self.order("/v3electionpb.Election/Resign", pb::ResignRequest { leader }).await
            }
            Request::Unlock { name, lease, created, .. } => {
                let key = leader_key(name, lease, created).key;
                self.order("/v3lockpb.Lock/Unlock", pb::UnlockRequest { key }).await
            }
            Request::Proclaim { name, lease, created, value } => {
                let proclaim = pb::ProclaimRequest {
                    leader: Some(leader_key(name, lease, created)),
                    value: pad(&value),
                };
                self.order("/v3electionpb.Election/Proclaim", proclaim).await
            }
            Request::Leader { name } => {
                let told: pb::LeaderResponse = self
                    .ask("/v3electionpb.Election/Leader", pb::LeaderRequest { name: name.into() })
                    .await?;
                Ok(reply(told.header, true, vec![page(told.kv.as_slice(), 1, false)]))
            }
        }
    }

    async fn transact(&self, txn: &Txn) -> Result<Reply, Status> {
        let (header, told) = match (&txn.guards[..], &txn.success[..]) {
            ([], [op]) if !txn.is_nested => match asked(op) {
                Asked::RequestRange(range) => {
                    let told: pb::RangeResponse = self.ask("/etcdserverpb.KV/Range", range).await?;
                    (told.header, Told::ResponseRange(told))
                }
                Asked::RequestPut(put) => {
                    let told: pb::PutResponse = self.ask("/etcdserverpb.KV/Put", put).await?;
                    (told.header, Told::ResponsePut(told))
                }
                Asked::RequestDeleteRange(delete) => {
                    let told: pb::DeleteRangeResponse =
                        self.ask("/etcdserverpb.KV/DeleteRange", delete).await?;
                    (told.header, Told::ResponseDeleteRange(told))
                }
                Asked::RequestTxn(_) | Asked::RequestLoad(_) => unreachable!("no operation is a transaction"),
            },
            _ => {
                let branch =
                    |ops: &[Op]| ops.iter().map(|op| pb::RequestOp { request: Some(asked(op)) }).collect();
                let compare = txn.guards.iter().map(compare).collect();
                let request = pb::TxnRequest {
                    compare,
                    success: branch(&txn.success),
                    failure: branch(&txn.failure),
                    unchanged_since: 0,
                };
                let request = if txn.is_nested { nesting::nest(request) } else { request };
                let told: pb::TxnResponse = self.ask("/etcdserverpb.KV/Txn", request).await?;
                let mut answers = Vec::new();
                let succeeded = nesting::flatten(&told, &mut answers);
                return Ok(reply(told.header, succeeded, answers.into_iter().map(page_of).collect()));
            }
        };
        Ok(reply(header, true, vec![page_of(&told)]))
    }

    /// For a call of whose answer only the header matters. That is the first field of every answer.
    async fn order(
        &self,
        path: &'static str,
        message: impl prost::Message + Serialize + 'static,
    ) -> Result<Reply, Status> {
        let told: pb::CompactionResponse = self.ask(path, message).await?;
        Ok(reply(told.header, true, Vec::new()))
    }

    async fn ask<T>(
        &self,
        path: &'static str,
        message: impl prost::Message + Serialize + 'static,
    ) -> Result<T, Status>
    where
        T: prost::Message + DeserializeOwned + Default + 'static,
    {
        let id = self.name.map(|Name { lease, label, sequence }| format!("{lease}/{label}/{sequence}"));
        if let Some(node) = self.gateway {
            let mut headers = vec![("grpc-timeout", format!("{}m", self.deadline.as_millis().max(1)))];
            headers.extend(id.map(|id| (REQUEST_ID.as_str(), id)));
            return gateway::call(node, path, &headers, message).await;
        }
        let mut request = tonic::Request::new(message);
        request.set_timeout(self.deadline);
        if let Some(id) = id {
            request.metadata_mut().insert(REQUEST_ID.as_str(), id.parse().expect("a label is plain text"));
        }
        let mut grpc = tonic::client::Grpc::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        grpc.ready().await.map_err(|error| Status::unknown(error.to_string()))?;
        let codec = tonic_prost::ProstCodec::default();
        Ok(grpc.unary(request, PathAndQuery::from_static(path), codec).await?.into_inner())
    }
}

fn asked(op: &Op) -> Asked {
    let (key, range_end) = bounds(&op.span());
    match op {
        Op::Read(read) => Asked::RequestRange(pb::RangeRequest {
            key,
            range_end,
            limit: read.limit as i64,
            revision: read.revision,
            sort_order: if read.descending { SortOrder::Descend } else { SortOrder::None }.into(),
            count_only: read.count_only,
            serializable: read.serializable,
            ..Default::default()
        }),
        &Op::Put { ref value, lease, previous: prev_kv, .. } => {
            Asked::RequestPut(pb::PutRequest { key, value: pad(value), lease, prev_kv, ..Default::default() })
        }
        &Op::Delete { previous: prev_kv, .. } => {
            Asked::RequestDeleteRange(pb::DeleteRangeRequest { key, range_end, prev_kv, unchanged_since: 0 })
        }
    }
}

pub fn bounds(span: &Span) -> (Bytes, Bytes) {
    (span.start.clone().into(), if span.is_one_key() { Bytes::new() } else { span.end.clone().into() })
}

fn compare(guard: &Guard) -> pb::Compare {
    let (target, operand) = match guard.field {
        Field::Created => (CompareTarget::Create, TargetUnion::CreateRevision(guard.equals)),
        Field::Modified => (CompareTarget::Mod, TargetUnion::ModRevision(guard.equals)),
    };
    pb::Compare {
        key: guard.key.clone().into(),
        target: target.into(),
        target_union: Some(operand),
        ..Default::default()
    }
}

fn leader_key(name: String, lease: Lease, rev: Revision) -> pb::LeaderKey {
    pb::LeaderKey { key: format!("{name}/{lease:x}").into(), name: name.into(), rev, lease }
}

fn reply(header: Option<pb::ResponseHeader>, succeeded: bool, pages: Vec<Page>) -> Reply {
    Reply { revision: header.unwrap_or_default().revision, succeeded, pages }
}

fn page_of(told: &Told) -> Page {
    match told {
        Told::ResponseRange(range) => page(&range.kvs, range.count, range.more),
        Told::ResponsePut(put) => page(put.prev_kv.as_slice(), put.prev_kv.is_some().into(), false),
        Told::ResponseDeleteRange(delete) => page(&delete.prev_kvs, delete.deleted, false),
        Told::ResponseTxn(_) => Page::default(),
    }
}

fn page(entries: &[pb::KeyValue], count: i64, more: bool) -> Page {
    Page { rows: entries.iter().map(row).collect(), count: count as usize, more }
}

pub fn row(entry: &pb::KeyValue) -> Row {
    let pb::KeyValue { create_revision: created, mod_revision: modified, version, lease, .. } = *entry;
    let key = String::from_utf8_lossy(&entry.key).into_owned();
    Row { key, value: unpad(&entry.value), created, modified, version, lease }
}

/// The value `NAME+SIZE` goes out with a space and as much noise as makes it that long. The noise follows from the name.
pub fn pad(value: &str) -> Bytes {
    let size = value.split_once('+').and_then(|(_, size)| size.parse().ok()).unwrap_or(0);
    let mut bytes = value.as_bytes().to_vec();
    if size > value.len() {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        bytes.resize(size, b' ');
        SmallRng::seed_from_u64(hasher.finish()).fill_bytes(&mut bytes[value.len() + 1..]);
    }
    bytes.into()
}

/// A damaged value comes out as one that nobody has written.
fn unpad(bytes: &[u8]) -> String {
    let value = String::from_utf8_lossy(bytes.split(|byte| *byte == b' ').next().unwrap_or_default());
    if pad(&value) == bytes { value.into_owned() } else { format!("damaged {value:.40}") }
}

#[test]
fn a_value_with_a_flipped_bit_or_a_missing_end_is_not_taken_for_the_original() {
    let mut bytes = pad("v7+100").to_vec();
    assert_eq!((bytes.len(), unpad(&bytes).as_str()), (100, "v7+100"));
    assert_ne!(unpad(&bytes[..99]), "v7+100");
    bytes[50] ^= 1;
    assert_ne!(unpad(&bytes), "v7+100");
}
