//! Transactions that are at two of their limits at once.

use futures_util::future::join_all;
use tonic::Code;
use torc_etcd_api::{Atomic, pb};
use torc_protocol::api::{MAX_KEY_BYTES, MAX_OPERATIONS, MAX_REQUEST_BYTES};

use super::{SMALL_NODE, SMALL_NODE_BYTES, assert_takes_less_than, get, send, serve, serving_ring};
use crate::support::client::{Client, Request, Transport, put, txn};

fn compares_of_ranges(count: usize) -> Request {
    let is_empty = |number| pb::Compare {
        key: format!("m/{number}").into(),
        range_end: "m0".into(),
        target_union: Some(pb::compare::TargetUnion::Version(0)),
        ..Default::default()
    };
    Request::RequestTxn(pb::TxnRequest { compare: (0..count).map(is_empty).collect(), ..Default::default() })
}

#[tokio::test]
async fn too_many_compares_of_ranges_are_refused() {
    let (_fleet, client) = serving_ring(&[]).await;
    serve(&client, &compares_of_ranges(1024)).await;
    for request in [compares_of_ranges(1025), txn([512, 513].map(compares_of_ranges))] {
        let code = client.call(Transport::Grpc, &request).await.err().map(|it| it.code);
        assert_eq!(code, Some(Code::InvalidArgument));
    }
}

pub fn atomic(key: String, atomic: Atomic) -> Request {
    Request::RequestPut(pb::PutRequest::of_atomic(key.into(), atomic))
}

/// Has as many operations on keys of this length as a request may.
fn widest(name: usize, key_bytes: usize, step: fn(String) -> Request) -> Request {
    let count = (MAX_OPERATIONS - 1).min(MAX_REQUEST_BYTES / (key_bytes + 32));
    let padding = "x".repeat(key_bytes - 8);
    txn([txn((0..count).map(|number| step(format!("{name:02}/{number:05}{padding}"))))])
}

async fn assert_a_burst_fits(key_bytes: usize, step: fn(String) -> Request) {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    let call = async |name| send(&Client::new(fleet[0].client), &widest(name, key_bytes, step)).await;
    let burst = async {
        if join_all((0..12).map(call)).await.iter().all(Result::is_err) {
            serve(&client, &widest(99, key_bytes, step)).await;
        }
    };
    assert_takes_less_than(SMALL_NODE_BYTES, &fleet, burst).await;
}

#[tokio::test]
async fn a_burst_of_the_most_adds_fits_a_small_node() {
    assert_a_burst_fits(8, |key| atomic(key, Atomic::Add(1))).await;
}

#[tokio::test]
async fn a_burst_of_the_most_gets_fits_a_small_node() {
    assert_a_burst_fits(96, get).await;
}

#[tokio::test]
async fn a_burst_of_puts_of_the_longest_keys_fits_a_small_node() {
    assert_a_burst_fits(MAX_KEY_BYTES, |key| put(key, "")).await;
}
