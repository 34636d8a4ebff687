//! An endpoint that is the only way to its ring, whose own addresses lead to another ring from here.

use std::net::SocketAddr;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::Value;
use tokio::net::TcpListener;

use crate::copy::follow::write;
use crate::copy::{contents, run};
use crate::network::forwarder::Forwarder;
use crate::support::fleet::Fleet;
use crate::support::free_ports;

fn ring_that_advertises(addresses: &[SocketAddr]) -> Fleet {
    let mut fleet = Fleet::without_nodes(&[]);
    for &address in addresses {
        let number = fleet.prepare();
        fleet[number].advertised_client = Some(address);
        fleet.start(number);
    }
    fleet
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_keeps_to_the_ring_of_its_endpoint() {
    let near = Fleet::found(5).await;
    let far = ring_that_advertises(&Vec::from_iter(near.running().map(|node| node.client)));
    far.await_whole().await;
    // The command tries addresses in the order of their text.
    let tunnel = SocketAddr::from(([127, 99, 99, 99], free_ports(1)));
    let _forwarder = Forwarder::start(tunnel, far.endpoint());
    for ring in [&near, &far] {
        write(ring.endpoint(), "key", "").await;
    }
    run(tunnel, &["delete-range", "--prefix=k", "--yes"]).await.unwrap();
    assert_eq!([contents(near.endpoint(), 0).await.len(), contents(far.endpoint(), 0).await.len()], [1, 0]);
}

/// Two rings cannot have the same peer addresses in one network, so the other's reports are made up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_of_another_ring_with_the_same_addresses_does_not_make_ours_seem_dead() {
    let listeners =
        futures_util::future::try_join_all(["127.0.0.1:0"; 5].map(TcpListener::bind)).await.unwrap();
    let far = ring_that_advertises(&Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap())));
    for (listener, node) in listeners.into_iter().zip(far.running().map(|node| node.client)) {
        let report = async move || {
            let answer = reqwest::get(format!("http://{node}/node")).await.map_err(drop)?;
            let mut report: Value = answer.json().await.map_err(drop)?;
            report["peer"]["id"] = 1.into();
            report["charter"]["ring"] = 1.into();
            Ok::<_, ()>(Json(report))
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/node", get(report))).into_future());
    }
    far.await_whole().await;
}
