//! Single requests to a healthy ring that are wrongly refused, admitted or reported.

use std::ops::Range;

use tonic::Code;
use torc_etcd_api::pb;

use super::{settle, write};
use crate::leases::connect;
use crate::support::client::{Client, Request, put, txn};
use crate::support::fleet::Fleet;
use crate::watch::watcher::{Watcher, under};

async fn serving_ring() -> (Fleet, Client) {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    write(&client, put("first", "")).await;
    (fleet, client)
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

/// An open bug: with the rows of both leases' lists, it exceeds what one commit may carry.
#[tokio::test]
#[should_panic(expected = "a request of under 8 MiB is too large")]
async fn the_largest_request_can_give_its_keys_another_lease() {
    let (fleet, client) = serving_ring().await;
    let mut leases = connect(fleet.endpoint()).await;
    let puts = |lease, numbers: Range<u32>| {
        let key = |number| format!("{number:0150}").into();
        txn(numbers
            .map(|it| Request::RequestPut(pb::PutRequest { key: key(it), lease, ..Default::default() })))
    };
    let first = leases.lease_grant(600, None).await.unwrap().id();
    for start in (0..45_000).step_by(5000) {
        write(&client, puts(first, start..start + 5000)).await;
    }
    // The request is not too large by itself.
    write(&client, puts(first, 0..45_000)).await;
    let second = leases.lease_grant(600, None).await.unwrap().id();
    let reply = settle(&client, &puts(second, 0..45_000), Code::InvalidArgument).await;
    assert!(reply.is_ok(), "a request of under 8 MiB is too large");
}
