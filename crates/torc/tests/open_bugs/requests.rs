//! Single requests to a healthy ring that are wrongly refused, admitted or reported.

use torc_etcd_api::pb;

use super::write;
use crate::support::client::{Client, put, txn};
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
