//! Requests that read much.

use std::iter::repeat_n;

use tonic::Code;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};
use torc_protocol::api::{MAX_ANSWER_BYTES, MAX_VALUE_BYTES};

use crate::support::TIMEOUT;
use crate::support::client::{Client, Request, Transport, branch, entries_of, number, put, revision_of, txn};
use crate::support::fleet::{Fleet, eventually};

async fn write(client: &Client, request: Request) -> i64 {
    let call = async || match client.call(Transport::Grpc, &request).await {
        Err(failure) if failure.code != Code::InvalidArgument => Err(failure.message),
        reply => Ok(reply),
    };
    revision_of(&eventually(call).await.unwrap())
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

#[tokio::test]
async fn a_named_write_reads_the_newest_key_of_a_large_range() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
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

#[tokio::test]
async fn a_range_that_many_operations_sort_counts_once() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    let reads = txn(repeat_n(read_of_newest(&client, 1).await, 300));
    write(&client, reads).await;
}

#[tokio::test]
async fn a_transaction_of_gets_at_many_revisions_is_answered() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    let first = write(&client, put("key", "")).await;
    let get = |number| {
        let (key, revision) = (format!("key{number}").into(), first + number);
        Request::RequestRange(pb::RangeRequest { key, revision, ..Default::default() })
    };
    while write(&client, put("key", "")).await < first + 20_000 {}
    client.call(Transport::Grpc, &txn((0..20_000).map(get))).await.unwrap();
}

#[tokio::test]
async fn a_page_that_is_too_large_comes_back_shorter_and_a_range_without_a_limit_is_refused() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    let keys =
        Vec::from_iter((0..MAX_ANSWER_BYTES / MAX_VALUE_BYTES + 2).map(|number| format!("k/{number:02}")));
    for key in &keys {
        write(&client, put(key.clone(), vec![0; MAX_VALUE_BYTES])).await;
    }
    let read = async |range: &pb::RangeRequest| {
        eventually(async || {
            let mut call = tonic::Request::new(range.clone());
            call.set_timeout(TIMEOUT);
            match KvClient::new(client.channel.clone())
                .max_decoding_message_size(usize::MAX)
                .range(call)
                .await
            {
                Ok(page) => Ok(Some(page.into_inner())),
                Err(status) if status.message().contains("too large") => Ok(None),
                Err(status) => Err(status.to_string()),
            }
        })
        .await
    };
    let all = pb::RangeRequest { key: "k/".into(), range_end: "k0".into(), ..Default::default() };
    let page = pb::RangeRequest { limit: 600, ..all.clone() };
    assert!(read(&all).await.is_none());
    assert!(read(&pb::RangeRequest { min_mod_revision: 1, ..page.clone() }).await.is_none());

    let first = read(&page).await.expect("a page is refused");
    // Kubernetes goes by the count.
    assert!(first.more && first.count > first.kvs.len() as i64);
    let key = [&first.kvs.last().unwrap().key[..], b"\0"].concat().into();
    let rest =
        read(&pb::RangeRequest { key, revision: first.header.unwrap().revision, ..page }).await.unwrap();
    assert!(!rest.more && first.kvs.iter().chain(&rest.kvs).map(|entry| &entry.key).eq(&keys));

    let backwards = pb::RangeRequest { limit: 66, sort_order: SortOrder::Descend.into(), ..all };
    let backwards = Request::RequestRange(backwards);
    let last =
        eventually(async || client.call(Transport::Json, &backwards).await.map_err(|it| it.message)).await;
    assert!(last["more"] == true && entries_of(&last)[0].key == keys.last().unwrap());
}
