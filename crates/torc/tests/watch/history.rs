//! Watches and reads that go on from revisions which are older than the history window.

use std::net::SocketAddr;
use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::time::sleep;
use tonic::Code;
use torc_cluster::Process;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_create_request::FilterType;
use torc_protocol::report::Report;

use crate::open_bugs::{settle, write};
use crate::support::client::{Client, Request, everything, put};
use crate::support::fleet::{Fleet, eventually, fresh_loopback_ip};
use crate::support::{free_ports, torc};
use crate::watch::watcher::{Watcher, delete, describe, under};

async fn found(history: Duration) -> Fleet {
    Fleet::found_with(5, &["--history-secs", &history.as_secs().to_string()]).await
}

fn start_gateway(fleet: &Fleet, history: Duration) -> (Process, SocketAddr) {
    let (ip, port) = (fresh_loopback_ip(), free_ports(2));
    let mut gateway = torc();
    gateway.arg("gateway").args([
        format!("--client={ip}:{port}"),
        format!("--listen={ip}:{}", port + 1),
        format!("--join={}", fleet[0].peer),
        format!("--data={}/gateway", fleet.folder().display()),
        format!("--history-secs={}", history.as_secs()),
    ]);
    (Process::spawn(&mut gateway, &fleet.folder().join("gateway.log")).unwrap(), (ip, port).into())
}

async fn is_compacted(client: &Client, revision: i64) -> bool {
    let read = Request::RequestRange(pb::RangeRequest { revision, ..everything() });
    settle(client, &read, Code::OutOfRange).await.is_err_and(|failure| failure.message.contains("compacted"))
}

async fn await_compaction(client: &Client, revision: i64, fleet: &Fleet) {
    eventually(async || {
        write(client, put("tick/", "")).await;
        let request = pb::WatchCreateRequest { start_revision: revision, ..under("tick") };
        let response = Watcher::open(fleet[2].client, request).await.next().await;
        response.canceled.then_some(()).ok_or("the revision is still in history".to_owned())
    })
    .await
}

async fn await_contact(node: SocketAddr) {
    let report = async || reqwest::get(format!("http://{node}/node")).await?.json::<Report>().await;
    eventually(async || {
        let contacts = report().await.map_err(|error| error.to_string())?.contacts;
        (!contacts.is_empty()).then_some(()).ok_or(format!("{node} has heard nobody"))
    })
    .await
}

#[tokio::test]
async fn a_watch_of_an_absent_key_resumes_after_the_history_has_passed() {
    let fleet = found(Duration::from_secs(10)).await;
    let client = Client::new(fleet[0].client);
    let start_revision = write(&client, put("tick/", "")).await;
    let watch = pb::WatchCreateRequest { key: "absent".into(), start_revision, ..Default::default() };
    let _connected = Watcher::open(fleet[1].client, watch.clone()).await;
    // Replicas give up their history at slightly different times.
    sleep(Duration::from_secs(5)).await;
    await_compaction(&client, write(&client, put("tick/", "")).await, &fleet).await;

    write(&client, put("absent", "")).await;
    let response = Watcher::open(fleet[3].client, watch).await.next().await;
    assert!(!response.cancel_reason.contains("compacted"), "the watch of an absent key cannot resume");
}

/// Only a watch with the same filter may skip what that has left out.
#[tokio::test]
async fn a_watch_resumes_although_its_filter_has_left_out_changes() {
    let fleet = found(Duration::from_secs(20)).await;
    let client = Client::new(fleet[0].client);
    let start_revision = write(&client, put("tick/", "")).await;
    let plain = pb::WatchCreateRequest { start_revision, ..under("jobs") };
    let filtered = pb::WatchCreateRequest { filters: vec![FilterType::Noput.into()], ..plain.clone() };
    let _connected = Watcher::open(fleet[1].client, filtered.clone()).await;
    write(&client, put("jobs/1", "")).await;
    sleep(Duration::from_secs(5)).await;
    await_compaction(&client, write(&client, put("tick/", "")).await, &fleet).await;

    write(&client, delete("jobs/1")).await;
    let response = Watcher::open(fleet[3].client, filtered).await.next().await;
    assert_eq!(Vec::from_iter(response.events.iter().map(describe)), ["jobs/1 deleted"], "{response:?}");
    assert!(Watcher::open(fleet[3].client, plain).await.next().await.cancel_reason.contains("compacted"));
}

/// Those who leave etcd's double barrier watch each other's keys like this.
#[tokio::test]
async fn a_watch_of_a_key_begins_at_its_last_put_however_old_that_is() {
    let fleet = found(Duration::from_secs(10)).await;
    let client = Client::new(fleet[0].client);
    let start_revision = write(&client, put("waiter", "1")).await;
    sleep(Duration::from_secs(5)).await;
    await_compaction(&client, write(&client, put("tick/", "")).await, &fleet).await;

    let watch = pb::WatchCreateRequest { key: "waiter".into(), start_revision, ..Default::default() };
    let response = Watcher::open(fleet[3].client, watch).await.next().await;
    assert_eq!(Vec::from_iter(response.events.iter().map(describe)), ["waiter=1"], "{response:?}");
}

#[tokio::test]
async fn a_quiet_watch_resumes_although_another_has_seen_a_later_change() {
    let history = Duration::from_secs(20);
    let fleet = found(history).await;
    let client = Client::new(fleet[0].client);
    let _other = Watcher::open(fleet[1].client, under("config")).await;
    let start_revision = write(&client, put("config/a", "")).await + 1;
    await_compaction(&client, start_revision, &fleet).await;

    // Here the watch breaks off. It misses one change, and resumes while that is still in the history.
    write(&client, put("config/b", "")).await;
    sleep(history * 3 / 4).await;
    let watch = pb::WatchCreateRequest { start_revision, ..under("config") };
    let response = Watcher::open(fleet[3].client, watch).await.next().await;
    assert!(!response.cancel_reason.contains("compacted"), "the quiet watch cannot resume");
}

#[tokio::test]
async fn the_history_outlasts_an_outage_through_which_a_gateway_runs() {
    let history = Duration::from_secs(20);
    let mut fleet = found(history).await;
    let (_gateway, address) = start_gateway(&fleet, history);
    let client = Client::new(address);
    let revision = write(&client, put("key", "old")).await;
    write(&client, put("key", "new")).await;

    fleet.kill(0..5).await;
    sleep(history * 3 / 2).await;
    fleet.start(0);
    eventually(async || fleet.status()["gateways"].get(0).map(drop).ok_or("no gateway is heard".to_owned()))
        .await;
    // Two that hear each other first would notice the jump, and keep the history.
    for number in 1..5 {
        fleet.start(number);
        await_contact(fleet[number].client).await;
    }
    let client = Client::new(fleet[0].client);
    write(&client, put("other", "")).await;
    assert!(!is_compacted(&client, revision).await, "the outage has ended the history");
}

/// A limit: a key might have come and gone meanwhile, and the ring would be just the same.
#[tokio::test]
#[should_panic(expected = "the quiet watch has grown too old")]
async fn a_quiet_watch_goes_on_although_its_node_is_away_for_longer_than_the_history() {
    let history = Duration::from_secs(10);
    let fleet = found(history).await;
    let (gateway, address) = start_gateway(&fleet, history);
    write(&Client::new(address), put("tick/", "")).await;
    let mut watcher = Watcher::open(address, under("config")).await;
    gateway.signal(Signal::SIGSTOP).unwrap();
    sleep(history).await;
    let client = Client::new(fleet[0].client);
    await_compaction(&client, write(&client, put("tick/", "")).await, &fleet).await;
    gateway.signal(Signal::SIGCONT).unwrap();

    write(&client, put("config/a", "")).await;
    assert!(!watcher.next().await.cancel_reason.contains("compacted"), "the quiet watch has grown too old");
}
