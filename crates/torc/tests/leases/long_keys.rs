//! A lease takes only as many long keys as it can end in one transaction.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use tonic::Code;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::lease_client::LeaseClient;
use torc_protocol::api::{LEASE_EXCESS_BYTES, LEASE_FREE_BYTES};

use crate::leases::connect;
use crate::support::Ring;
use crate::support::client::{Client, Request, Transport, branch, everything, number};

const LONG: usize = 4000;
const MOST_LONG: usize = LEASE_EXCESS_BYTES / (LONG - LEASE_FREE_BYTES);

fn patient<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(Duration::from_secs(120));
    request
}

fn key(number: usize, length: usize) -> String {
    format!("{:x<length$}", format!("{length}/{number:05}"))
}

/// Gives false if the lease is full.
async fn attach(node: SocketAddr, lease: i64, numbers: Range<usize>, length: usize) -> bool {
    let put =
        |it| Request::RequestPut(pb::PutRequest { key: key(it, length).into(), lease, ..Default::default() });
    let txn = pb::TxnRequest { success: branch(numbers.map(put)), ..Default::default() };
    let Err(status) = KvClient::new(Client::new(node).channel).txn(patient(txn)).await else { return true };
    assert!(status.code() == Code::InvalidArgument && status.message().contains("long keys"), "{status}");
    false
}

async fn grant(node: SocketAddr) -> i64 {
    connect(node).await.lease_grant(600, None).await.unwrap().id()
}

async fn count_at(node: SocketAddr, revision: i64) -> usize {
    let count = Request::RequestRange(pb::RangeRequest { count_only: true, revision, ..everything() });
    number(&Client::new(node).call(Transport::Grpc, &count).await.unwrap()["count"]) as usize
}

async fn assert_ends_at_once(node: SocketAddr, lease: i64, keys: usize) {
    let mut before = connect(node).await.get("any", None).await.unwrap().header().unwrap().revision();
    let revoke = patient(pb::LeaseRevokeRequest { id: lease });
    let answer = LeaseClient::new(Client::new(node).channel).lease_revoke(revoke).await.unwrap();
    let mut after = answer.into_inner().header.unwrap().revision;
    // If another node has deleted the keys, the answer has a later revision. So this seeks the first at which any is gone.
    let mut middle = after - 1;
    while before < middle {
        if count_at(node, middle).await == keys {
            before = middle;
        } else {
            after = middle;
        }
        middle = before + (after - before) / 2;
    }
    assert_eq!((count_at(node, after - 1).await, count_at(node, after).await), (keys, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_puts_fill_a_lease_no_further_than_it_can_end_at_once() {
    let ring = Ring::start(5);
    let (node, lease) = (ring.endpoints[0], grant(ring.endpoints[0]).await);
    let writers = ring.endpoints.iter().enumerate().map(async |(place, &node)| {
        let mut added = 0;
        while added < 400 && attach(node, lease, 1000 * place + added..1000 * place + added + 25, LONG).await
        {
            added += 25;
        }
        added
    });
    let long: usize = join_all(writers).await.into_iter().sum();
    assert_eq!(long, MOST_LONG / 25 * 25);
    // The keys that are not counted make it as large as a lease can be.
    assert!(attach(node, lease, 9000..9000 + MOST_LONG - long, LONG).await);
    assert!(attach(node, lease, 0..10_000 - MOST_LONG, LEASE_FREE_BYTES).await);
    assert_ends_at_once(node, lease, 10_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_lease_takes_no_key_from_another_until_some_of_its_own_have_gone() {
    let ring = Ring::start(5);
    let (node, mut client) = (ring.endpoints[0], connect(ring.endpoints[0]).await);
    let (full, other) = (grant(node).await, grant(node).await);
    assert!(attach(node, other, 5000..5003, LONG).await);
    assert!(attach(node, full, 0..MOST_LONG, LONG).await);
    assert!(attach(node, full, 0..10, LONG).await, "its own keys can be written again");
    assert!(!attach(node, full, 5000..5001, LONG).await);

    client.delete(key(0, LONG), None).await.unwrap();
    let unchanged_since = client.get("any", None).await.unwrap().header().unwrap().revision();
    let drop = pb::DeleteRangeRequest { key: key(1, LONG).into(), unchanged_since, ..Default::default() };
    Client::new(node).call(Transport::Grpc, &Request::RequestDeleteRange(drop)).await.unwrap();
    assert!(!attach(node, full, 5000..5003, LONG).await);
    assert!(attach(node, full, 5000..5002, LONG).await);
    client.lease_revoke(other).await.unwrap();
    assert_ends_at_once(node, full, MOST_LONG).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_of_middling_length_count_once_the_lease_has_a_long_one() {
    let ring = Ring::start(5);
    let (node, lease) = (ring.endpoints[0], grant(ring.endpoints[0]).await);
    assert!(attach(node, lease, 0..9000, 585).await);
    assert!(!attach(node, lease, 0..500, LONG).await);
    assert!(attach(node, lease, 0..100, LONG).await);
    assert!(!attach(node, lease, 9000..9900, 585).await);
    assert_ends_at_once(node, lease, 9100).await;
}
