//! What docs/use/api.md says about a write that arrives after its client has given up on it.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torc_etcd_api::pb;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};

use crate::support::Ring;
use crate::support::client::{Client, Request, Transport, branch, entries_of, put, revision_of};

/// A request whose last byte is still in the network.
struct Delayed(TcpStream);

impl Delayed {
    async fn send(node: SocketAddr, txn: &pb::TxnRequest) -> Self {
        let body = serde_json::to_string(txn).unwrap();
        let request = format!("POST /v3/kv/txn HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len() + 1);
        let mut stream = TcpStream::connect(node).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        Self(stream)
    }

    async fn arrive(mut self) {
        self.0.write_all(b" ").await.unwrap();
        let mut answer = String::new();
        self.0.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
    }
}

fn if_written_at(revision: i64, write: Request) -> pb::TxnRequest {
    let guard = pb::Compare {
        key: "key".into(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        ..Default::default()
    };
    pb::TxnRequest { compare: vec![guard], success: branch([write]), failure: Vec::new(), unchanged_since: 0 }
}

#[tokio::test]
async fn only_a_guard_that_is_false_for_good_stops_a_late_write() {
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[1]);
    let call = async |request| client.call(Transport::Grpc, &request).await.unwrap();
    let get = Request::RequestRange(pb::RangeRequest { key: "key".into(), ..Default::default() });
    let read = async || entries_of(&call(get.clone()).await).pop().unwrap_or_default();

    // A read that does not show the write proves nothing.
    let write = if_written_at(revision_of(&call(put("key", "old")).await), put("key", "late"));
    let delayed = Delayed::send(ring.endpoints[0], &write).await;
    assert_eq!(read().await.value, "old");
    delayed.arrive().await;
    assert_eq!(read().await.value, "late");

    // Of two copies, one takes effect.
    let before = read().await;
    let write = if_written_at(before.mod_revision, put("key", "repeated"));
    let delayed = Delayed::send(ring.endpoints[0], &write).await;
    call(Request::RequestTxn(write)).await;
    delayed.arrive().await;
    assert_eq!(read().await.version, before.version + 1);

    // Writing the guarded key cancels the write.
    let revision = read().await.mod_revision;
    let delayed = Delayed::send(ring.endpoints[0], &if_written_at(revision, put("key", "cancelled"))).await;
    let touch = pb::PutRequest { key: "key".into(), ignore_value: true, ..Default::default() };
    call(Request::RequestTxn(if_written_at(revision, Request::RequestPut(touch)))).await;
    delayed.arrive().await;
    assert_eq!(read().await.value, "repeated");

    // A guard on absence becomes true again.
    let delete =
        Request::RequestDeleteRange(pb::DeleteRangeRequest { key: "key".into(), ..Default::default() });
    call(delete.clone()).await;
    let create = if_written_at(0, put("key", "created"));
    let delayed = Delayed::send(ring.endpoints[0], &create).await;
    call(Request::RequestTxn(create)).await;
    call(delete).await;
    delayed.arrive().await;
    assert_eq!(read().await.value, "created");
}
