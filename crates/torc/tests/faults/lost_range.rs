//! What does not need a range goes on while that has no majority.

use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;

use crate::support::client::{Client, Transport, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::watch::watcher::Watcher;

fn members(segment: &Value) -> Vec<SocketAddr> {
    serde_json::from_value(segment["members"].clone()).unwrap()
}

/// Kills a majority of the first segment. Gives a node and a key of one that has kept its own.
async fn lose_first_segment() -> (Fleet, SocketAddr, Vec<u8>) {
    let mut fleet = Fleet::found_with(10, &["--segment-kib=16"]).await;
    let client = Client::new(fleet.endpoint());
    for batch in 0..40 {
        let puts = txn((0..50).map(|row| put(format!("m/{batch:02}/{row:02}"), vec![b'x'; 200])));
        eventually(async || client.call(Transport::Grpc, &puts).await.map_err(|it| it.message)).await;
    }
    let (victims, spared) = eventually(async || {
        let segments = fleet.await_rest().await;
        let first = members(&segments[0]);
        let choose = |spared: &Value| {
            let mut victims = first.clone();
            victims.sort_by_key(|victim| members(spared).contains(victim));
            (!members(spared).contains(&victims[0])).then(|| (victims[..3].to_vec(), spared.clone()))
        };
        segments.iter().find_map(choose).ok_or("all segments have the same members".into())
    })
    .await;
    let numbers =
        Vec::from_iter(fleet.running().filter(|it| victims.contains(&it.client)).map(|it| it.number));
    fleet.kill(numbers).await;
    let node = members(&spared).into_iter().find(|member| !victims.contains(member)).unwrap();
    (fleet, node, BASE64_STANDARD.decode(spared["start"].as_str().unwrap()).unwrap())
}

#[tokio::test]
async fn a_node_is_healthy_while_the_first_segment_has_no_majority() {
    let (_fleet, node, _) = lose_first_segment().await;
    eventually(async || {
        let health = reqwest::get(format!("http://{node}/health")).await;
        health.and_then(|health| health.error_for_status()).map_err(|error| error.to_string())
    })
    .await;
}

#[tokio::test]
async fn a_watch_is_told_its_progress_while_the_first_segment_has_no_majority() {
    let (_fleet, node, key) = lose_first_segment().await;
    let mut watcher =
        Watcher::open(node, pb::WatchCreateRequest { key: key.into(), ..Default::default() }).await;
    eventually(async || {
        watcher.send(RequestUnion::ProgressRequest(pb::WatchProgressRequest {}));
        let answer = tokio::time::timeout(std::time::Duration::from_secs(5), watcher.next());
        answer.await.map_err(|late| late.to_string())
    })
    .await;
}
