//! Single requests to a healthy ring that are wrongly refused, admitted or reported.

use std::iter::repeat_n;

use tonic::Code;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};

use super::{settle, write};
use crate::support::client::{Client, Request, Transport, branch, number, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::watch::watcher::{Watcher, under};

async fn serving_ring() -> (Fleet, Client) {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    write(&client, put("first", "")).await;
    (fleet, client)
}

/// Fills a range with values of 10 KB, and gives a read of the last modified one.
async fn read_of_newest(client: &Client, megabytes: usize) -> Request {
    for batch in 0..2 * megabytes {
        write(client, txn((0..50).map(|row| put(format!("m/{batch}/{row}"), vec![7; 10_000])))).await;
    }
    Request::RequestRange(pb::RangeRequest {
        key: "m/".into(),
        range_end: "m0".into(),
        limit: 1,
        sort_target: SortTarget::Mod.into(),
        sort_order: SortOrder::Descend.into(),
        ..Default::default()
    })
}

async fn is_too_large(
    mut call: impl AsyncFnMut() -> tonic::Result<tonic::Response<pb::TxnResponse>>,
) -> bool {
    eventually(async || match call().await {
        Ok(_) => Ok(false),
        Err(status) if status.message().contains("too large") => Ok(true),
        Err(status) => Err(status.to_string()),
    })
    .await
}

/// An open bug: the receipt holds the whole range, since sorting and the limit come later.
#[tokio::test]
#[should_panic(expected = "a name makes a small answer too large")]
async fn a_named_write_reads_the_newest_key_of_a_large_range() {
    let (_fleet, client) = serving_ring().await;
    let steps = [put("key", ""), read_of_newest(&client, 5).await];
    write(&client, txn(steps.clone())).await;
    let grant = async || client.post("/v3/lease/grant", r#"{"TTL": 600}"#).await.map_err(|it| it.message);
    let name = format!("{}/name", number(&eventually(grant).await["ID"]));
    let named = async || {
        let mut call =
            tonic::Request::new(pb::TxnRequest { success: branch(steps.clone()), ..Default::default() });
        call.metadata_mut().insert("torc-request-id", name.parse().unwrap());
        KvClient::new(client.channel.clone()).txn(call).await
    };
    assert!(!is_too_large(named).await, "a name makes a small answer too large");
}

/// An open bug: each operation is charged for the whole range before its limit applies.
#[tokio::test]
#[should_panic(expected = "the range counts once for each operation")]
async fn a_range_that_many_operations_sort_counts_once() {
    let (_fleet, client) = serving_ring().await;
    let reads = txn(repeat_n(read_of_newest(&client, 1).await, 300));
    let reply = settle(&client, &reads, Code::InvalidArgument).await;
    assert!(
        !reply.is_err_and(|it| it.message.contains("too large")),
        "the range counts once for each operation"
    );
}

/// An open bug: revisions are read one at a time, and the whole transaction is evaluated again after each.
#[tokio::test]
#[should_panic(expected = "gets at many revisions run out of time")]
async fn a_transaction_of_gets_at_many_revisions_is_answered() {
    let (_fleet, client) = serving_ring().await;
    let first = write(&client, put("key", "")).await;
    let gets = |step: i64| {
        txn((0..20_000).map(|number| {
            let (key, revision) = (format!("key{number}").into(), first + step * number);
            Request::RequestRange(pb::RangeRequest { key, revision, ..Default::default() })
        }))
    };
    while write(&client, put("key", "")).await < first + 20_000 {}
    settle(&client, &gets(0), Code::InvalidArgument).await.unwrap();
    let code = client.call(Transport::Grpc, &gets(1)).await.err().map(|it| it.code);
    let is_late = matches!(code, Some(Code::DeadlineExceeded | Code::Unavailable | Code::ResourceExhausted));
    assert!(!is_late, "gets at many revisions run out of time: {code:?}");
    assert_eq!(code, None);
}

/// An open bug: they come in the order of their keys, unlike etcd's.
#[tokio::test]
#[should_panic(expected = "the events come in the order of their keys")]
async fn the_events_of_a_transaction_come_in_the_order_of_its_operations() {
    let (fleet, client) = serving_ring().await;
    let start_revision = write(&client, txn([put("a/2", ""), put("a/1", "")])).await;
    let watch = pb::WatchCreateRequest { start_revision, ..under("a") };
    let events = Watcher::open(fleet.endpoint(), watch).await.events(2).await;
    assert_ne!(events[..2], ["a/1=", "a/2="], "the events come in the order of their keys");
}
