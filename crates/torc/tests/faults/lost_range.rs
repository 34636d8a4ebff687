//! What does not need a range goes on while that has no majority.

use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::Signal;
use serde_json::Value;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;

use crate::support::client::{Client, Request, Transport, everything, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::support::{etcdctl, said_by, torc};
use crate::watch::watcher::Watcher;

fn members(segment: &Value) -> Vec<SocketAddr> {
    serde_json::from_value(segment["members"].clone()).unwrap()
}

/// A majority of the first segment whose loss spares two thirds of all, and one of the segments that it spares.
fn choose_victims(segments: &[Value]) -> Option<(Vec<SocketAddr>, Value)> {
    let spared_by = |victims: &[SocketAddr]| {
        let is_spared = |it: &&Value| members(it).iter().filter(|it| victims.contains(it)).count() < 3;
        Vec::from_iter(segments.iter().filter(is_spared))
    };
    let round = members(&segments[0]).repeat(2);
    let victims = round.windows(3).max_by_key(|victims| spared_by(victims).len())?;
    let spared = spared_by(victims);
    (3 * spared.len() >= 2 * segments.len()).then(|| (victims.to_vec(), spared[0].clone()))
}

/// Chance places the seats, so some rings have no such majority.
async fn ring_with_victims() -> (Fleet, Vec<SocketAddr>, Value) {
    for _ in 0..20 {
        let fleet = Fleet::found_with(12, &["--segment-kib=16"]).await;
        let client = Client::new(fleet.endpoint());
        for batch in 0..40 {
            let puts = txn((0..50).map(|row| put(format!("m/{batch:02}/{row:02}"), vec![b'x'; 200])));
            eventually(async || client.call(Transport::Grpc, &puts).await.map_err(|it| it.message)).await;
        }
        for _ in 0..8 {
            if let Some((victims, spared)) = choose_victims(&fleet.await_rest().await) {
                return (fleet, victims, spared);
            }
        }
    }
    panic!("in every ring, most segments have the same members");
}

/// Kills a majority of the first segment. Gives a node and a key of one that has kept its own.
async fn lose_first_segment() -> (Fleet, SocketAddr, Vec<u8>) {
    lose_first_segment_after(|_| ()).await
}

/// `act` is given the client address of one of the victims.
async fn lose_first_segment_after(act: impl FnOnce(SocketAddr)) -> (Fleet, SocketAddr, Vec<u8>) {
    let (mut fleet, victims, spared) = ring_with_victims().await;
    let node = members(&spared).into_iter().find(|member| !victims.contains(member)).unwrap();
    let (client, read) = (Client::new(node), Request::RequestRange(everything()));
    eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await;
    act(victims[0]);
    let numbers =
        Vec::from_iter(fleet.running().filter(|it| victims.contains(&it.client)).map(|it| it.number));
    fleet.kill(numbers).await;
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
    let client = etcd_client::Client::connect([node.to_string()], None).await.unwrap();
    eventually(async || {
        let status = client.clone().status().await.map_err(|error| error.to_string())?;
        (status.leader() != 0).then_some(()).ok_or(format!("{status:?}"))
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

#[tokio::test]
async fn healthy_keys_are_deleted_in_bulk_while_the_leases_have_no_majority() {
    let (_fleet, node, key) = lose_first_segment().await;
    let mut command = tokio::process::Command::from(torc());
    let key = format!("{}!", String::from_utf8(key).unwrap());
    let (client, write) = (Client::new(node), put(key.clone(), ""));
    eventually(async || client.call(Transport::Grpc, &write).await.map_err(|it| it.message)).await;
    command.args(["delete-range", "--yes", &format!("--endpoint={node}"), "--prefix", &key]);
    let ended = tokio::time::timeout(std::time::Duration::from_secs(15), command.kill_on_drop(true).output());
    assert!(ended.await.is_ok_and(|output| output.unwrap().status.success()), "it waits for its lease");
}

/// Like [`lose_first_segment`], after the holds up to a revision have been released. Also gives that.
async fn release_and_lose_first_segment() -> (Fleet, SocketAddr, Vec<u8>, i64) {
    let mut released = 0;
    let (fleet, node, key) = lose_first_segment_after(|victim| {
        let answer = said_by(etcdctl(victim).args(["put", "key", "value", "-w", "json"])).unwrap();
        released = serde_json::from_str::<Value>(&answer).unwrap()["header"]["revision"].as_i64().unwrap();
        said_by(torc().args([
            "release-holds",
            &format!("--up-to={released}"),
            &format!("--endpoint={victim}"),
        ]))
        .unwrap();
    })
    .await;
    (fleet, node, key, released)
}

/// The status of the first answer that is not about an outage.
async fn hold(node: SocketAddr, revision: i64, key: &[u8]) -> u16 {
    eventually(async || {
        let hold = reqwest::Client::new().post(format!("http://{node}/hold/{revision}")).body(key.to_vec());
        let status = hold.send().await.map_err(|it| it.to_string())?.status().as_u16();
        Some(status).filter(|&it| it != 503).ok_or("it cannot read".into())
    })
    .await
}

#[tokio::test]
async fn a_released_hold_is_not_renewed_while_the_first_segment_has_no_majority_but_a_later_one_is() {
    let (_fleet, node, key, released) = release_and_lose_first_segment().await;
    assert_eq!([hold(node, released, &key).await, hold(node, released + 1, &key).await], [410, 200]);
}

/// An open bug: a node remembers a release only until it restarts.
#[tokio::test]
#[should_panic(expected = "the released hold is granted")]
async fn a_node_that_has_restarted_knows_of_a_release_while_the_first_segment_has_no_majority() {
    let (mut fleet, node, key, released) = release_and_lose_first_segment().await;
    let number = fleet.running().find(|it| it.client == node).unwrap().number;
    fleet[number].stop(Signal::SIGINT).await;
    fleet.start(number);
    // Until it has heard the ring's time, it may take the revision for one of the future.
    eventually(async || {
        (hold(node, released + 1, &key).await == 200).then_some(()).ok_or("it holds nothing".into())
    })
    .await;
    assert_eq!(hold(node, released, &key).await, 410, "the released hold is granted");
}
