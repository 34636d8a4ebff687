//! Sends the checker's calls on leases through etcd's gRPC API.

use futures_util::stream;
use tonic::Status;
use tonic::transport::Channel;
use torc_checker::Span;
use torc_checker::leases::{Entry, NamedRequest, Reply, Request};
use torc_etcd_api::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::lease_client::LeaseClient;
use torc_etcd_api::pb::request_op::Request as Asked;
use torc_etcd_api::pb::response_op::Response as Told;
use torc_etcd_api::{REQUEST_ID, pb};

use super::atomic_wire;
use super::wire::with_deadline;
use crate::load::client::DEADLINE;
use crate::load::wire::is_refusal;

pub async fn call(channel: Channel, request: &Request) -> Reply {
    // A stream's own deadline covers only the wait for its headers.
    match tokio::time::timeout(DEADLINE, send(channel, request.clone())).await {
        Ok(Ok(reply)) => reply,
        Ok(Err(status)) => failure(&status),
        Err(_) => Reply::Unknown,
    }
}

async fn send(channel: Channel, request: Request) -> Result<Reply, Status> {
    let mut kv = KvClient::new(channel.clone());
    let mut leases = LeaseClient::new(channel);
    let header = match request {
        Request::Grant { lease, seconds } => {
            let grant = pb::LeaseGrantRequest { id: lease, ttl: seconds.cast_signed() };
            leases.lease_grant(with_deadline(grant)).await?.into_inner().header
        }
        Request::Renew { lease } => {
            let renewals = stream::iter([pb::LeaseKeepAliveRequest { id: lease }]);
            match leases.lease_keep_alive(renewals).await?.into_inner().message().await? {
                Some(renewed) if renewed.ttl > 0 => renewed.header,
                Some(_) => return Ok(Reply::NoLease),
                None => return Ok(Reply::Unknown),
            }
        }
        Request::Revoke { lease } => {
            leases
                .lease_revoke(with_deadline(pb::LeaseRevokeRequest { id: lease }))
                .await?
                .into_inner()
                .header
        }
        Request::Inspect { lease } => {
            let inspect = pb::LeaseTimeToLiveRequest { id: lease, keys: true };
            let standing = leases.lease_time_to_live(with_deadline(inspect)).await?.into_inner();
            return Ok(match standing.ttl {
                -1 => Reply::NoLease,
                _ => Reply::Keys(standing.keys.iter().map(|key| text(key)).collect()),
            });
        }
        Request::Put { key, value, lease } => {
            let put = pb::PutRequest { key: key.into(), value: value.into(), lease, ..Default::default() };
            kv.put(with_deadline(put)).await?.into_inner().header
        }
        Request::Scan(span) => {
            return scan(kv, span).await.map(|(revision, entries)| Reply::Entries { revision, entries });
        }
        Request::Poll(poll) => {
            return scan(kv, poll.span()).await.map(|(revision, entries)| Reply::Shown { revision, entries });
        }
        Request::Change(change) => {
            let name = (change.lease != 0).then(|| format!("{}/{}", change.lease, change.id));
            let response = kv.txn(with_name(atomic_wire::request(change), name)).await?.into_inner();
            let revision = revision(response.header);
            return Ok(Reply::Shown {
                revision,
                entries: atomic_wire::results(response).iter().map(entry).collect(),
            });
        }
        Request::Named(request) => return run_once(kv, request).await,
        Request::Compact { .. } | Request::ReadAt { .. } => unreachable!("the drill does not compact"),
    };
    Ok(Reply::Done { revision: revision(header) })
}

async fn scan(mut kv: KvClient<Channel>, span: Span) -> Result<(i64, Vec<Entry>), Status> {
    let scan = pb::RangeRequest { key: span.start.into(), range_end: span.end.into(), ..Default::default() };
    let page = kv.range(with_deadline(scan)).await?.into_inner();
    Ok((revision(page.header), page.kvs.iter().map(entry).collect()))
}

fn with_name(txn: pb::TxnRequest, name: Option<String>) -> tonic::Request<pb::TxnRequest> {
    let mut request = with_deadline(txn);
    if let Some(name) = name {
        request.metadata_mut().insert(REQUEST_ID.as_str(), name.parse().expect("a label is plain text"));
    }
    request
}

async fn run_once(mut kv: KvClient<Channel>, request: NamedRequest) -> Result<Reply, Status> {
    let NamedRequest { lease, label, sequence, gate, version, witness } = request;
    let is_open = pb::Compare {
        key: gate.clone().into(),
        result: CompareResult::Greater.into(),
        target: CompareTarget::Version.into(),
        target_union: Some(TargetUnion::Version(version)),
        ..Default::default()
    };
    let read = Asked::RequestRange(pb::RangeRequest { key: gate.into(), ..Default::default() });
    let put = Asked::RequestPut(pb::PutRequest { key: witness.into(), ..Default::default() });
    let [read, put] = [read, put].map(|request| pb::RequestOp { request: Some(request) });
    let txn = pb::TxnRequest {
        compare: vec![is_open],
        success: vec![read.clone(), put],
        failure: vec![read],
        unchanged_since: 0,
    };
    let response = kv.txn(with_name(txn, Some(format!("{lease}/{label}/{sequence}")))).await?.into_inner();
    let gate = match response.responses.first().and_then(|first| first.response.as_ref()) {
        Some(Told::ResponseRange(page)) => page.kvs.first().map(entry),
        _ => None,
    };
    Ok(Reply::Ran { revision: revision(response.header), succeeded: response.succeeded, gate })
}

fn failure(status: &Status) -> Reply {
    let says = |text| status.message().contains(text);
    if says("requested lease not found") || says("torc-request-id does not exist") {
        Reply::NoLease
    } else if says("a higher sequence number") {
        Reply::Superseded
    } else if says("stored value is not a decimal integer") {
        Reply::NotANumber
    } else if is_refusal(status) {
        Reply::Refused
    } else {
        Reply::Unknown
    }
}

fn revision(header: Option<pb::ResponseHeader>) -> i64 {
    header.unwrap_or_default().revision
}

fn entry(entry: &pb::KeyValue) -> Entry {
    let pb::KeyValue { lease, version, create_revision, mod_revision, .. } = *entry;
    Entry { key: text(&entry.key), value: text(&entry.value), lease, version, create_revision, mod_revision }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
