//! Data folders that are taken, foreign, damaged, full or failing.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::faults::receipts::Receipts;
use crate::faults::signals::LONGEST_STOP;
use crate::support::client::{Client, Transport, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

/// The id that the ring knows a running node by.
fn id_of(fleet: &Fleet, number: usize) -> Value {
    let status = fleet.status();
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    nodes.find(|node| node["client"] == fleet[number].client.to_string()).unwrap()["id"].clone()
}

#[tokio::test]
async fn a_folder_in_use_is_refused_and_its_node_carries_on() {
    let mut fleet = Fleet::found(5).await;
    let (receipts, id) = (Receipts::collect(&fleet).await, id_of(&fleet, 0));

    let flags = "node --listen 127.0.0.1:0 --client 127.0.0.1:0 --data";
    let intruder = torc().args(flags.split(' ')).arg(&fleet[0].data).output().unwrap();
    assert_eq!(intruder.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&intruder.stderr).contains("another process is using it"));

    receipts.assert_honoured(&fleet).await;
    assert!(fleet[0].stop(Signal::SIGINT).await.success());
    fleet.start(0);
    fleet.await_whole().await;
    assert_eq!(id_of(&fleet, 0), id);
}

#[tokio::test]
async fn a_node_refuses_the_ring_of_its_seed_and_both_rings_stay_as_they_were() {
    let (mut home, abroad) = (Fleet::found(5).await, Fleet::found(5).await);
    let (at_home, from_abroad) = (Receipts::collect(&home).await, Receipts::collect(&abroad).await);
    let (id, epoch_abroad) = (id_of(&home, 0), abroad.status()["segments"][0]["epoch"].take());

    home[0].stop(Signal::SIGINT).await;
    home[0].start(&[format!("--join={}", abroad[0].peer)]);
    home[0].await_log("belongs to another ring").await;

    let status = abroad.status();
    assert!(!status.to_string().contains(&home[0].client.to_string()), "{status:#}");
    assert_eq!(status["segments"][0]["epoch"], epoch_abroad);
    from_abroad.assert_honoured(&abroad).await;

    home.await_whole().await;
    assert_eq!(id_of(&home, 0), id);
    at_home.assert_honoured(&home).await;
}

#[tokio::test]
async fn a_node_with_a_damaged_disk_comes_back_as_a_new_one() {
    comes_back_as_a_new_node(|fleet| fleet.start(0)).await;
}

#[tokio::test]
async fn a_founder_whose_store_is_set_aside_finds_its_ring_without_seeds() {
    comes_back_as_a_new_node(|fleet| fleet[0].start(&[])).await;
}

#[tokio::test]
async fn a_new_member_knows_the_way_back_before_its_first_vote() {
    let mut fleet = Fleet::without_nodes(&[]);
    (0..4).for_each(|_| fleet.add());
    let newest = fleet.prepare();
    fleet[newest].preload = Some(super::compile("slow_notes", "-Wall", fleet.folder()));
    fleet.start(newest);
    fleet.await_whole().await;
    // Every majority now needs it.
    fleet.kill([0, 1]).await;
    let receipts = Receipts::collect(&fleet).await;

    fleet[newest].await_log("holding a note back").await;
    fleet.kill([newest]).await;
    fs::remove_dir_all(fleet[newest].data.join("store")).unwrap();
    fleet[newest].preload = None;
    fleet[newest].start(&[]);
    (0..2).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

async fn comes_back_as_a_new_node(start: fn(&mut Fleet)) {
    let mut fleet = Fleet::found(5).await;
    let (receipts, id) = (Receipts::collect(&fleet).await, id_of(&fleet, 0));
    let notes = fleet[0].data.join("SURROUNDINGS");
    eventually(async || fs::metadata(&notes).map_err(|error| error.to_string())).await;
    fleet.kill([0]).await;
    let files = fs::read_dir(fleet[0].data.join("store")).unwrap().map(|file| file.unwrap().path());
    let logs = files.filter(|file| file.extension().is_some_and(|extension| extension == "log"));
    let log = logs.max_by_key(|log| log.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&log).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle..][..64].iter_mut().for_each(|byte| *byte ^= 0x55);
    fs::write(log, bytes).unwrap();

    start(&mut fleet);
    fleet.await_whole().await;
    assert_ne!(id_of(&fleet, 0), id);
    assert!(fleet[0].log().contains("the store is damaged") && fleet[0].data.join("damaged-1").exists());

    // Every majority now needs the new node.
    fleet.kill([1, 2]).await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn nodes_stop_on_a_full_disk_and_come_back_with_all_that_they_acknowledged() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    receipts.await_more().await;
    let ids = Vec::from_iter((0..5).map(|number| id_of(&fleet, number)));

    // A majority, so that some writes are on no other disks. The limit cuts a record of the log in two.
    for node in &fleet.nodes[..3] {
        let limit =
            Command::new("prlimit").args([&format!("--pid={}", node.pid()), "--fsize=500000"]).status();
        assert!(limit.unwrap().success());
    }
    for node in &mut fleet.nodes[..3] {
        assert_eq!(node.ended().await.code(), Some(1));
        assert!(node.log().contains("File too large") && node.log().contains("make room"));
    }

    (0..3).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    assert_eq!(Vec::from_iter((0..5).map(|number| id_of(&fleet, number))), ids);
    receipts.assert_honoured(&fleet).await;
    receipts.await_more().await;
}

/// Gives a library to preload, and the file that triggers it.
fn failing_sync(folder: &TempDir, seconds: u32) -> (PathBuf, PathBuf) {
    let (library, trigger) = (folder.path().join("failing_sync.so"), folder.path().join("trigger"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/failing_sync.c");
    let flags = [
        "-shared",
        "-fPIC",
        &format!("-DTRIGGER={trigger:?}"),
        &format!("-DSECONDS={seconds}"),
        source,
        "-o",
    ];
    assert!(Command::new("cc").args(flags).arg(&library).status().unwrap().success());
    (library, trigger)
}

/// Also gives the file that makes the last node's disk hang.
async fn ring_with_a_poor_disk(folder: &TempDir) -> (Fleet, PathBuf) {
    let (library, trigger) = failing_sync(folder, 3600);
    let mut fleet = Fleet::found(5).await;
    fleet.kill([4]).await;
    fleet[4].preload = Some(library);
    fleet.start(4);
    fleet.await_whole().await;
    (fleet, trigger)
}

/// So many clients write 200 MiB between them, while the last node's disk hangs.
async fn assert_that_a_hung_disk_freezes_no_node(writers: usize) {
    let folder = TempDir::new().unwrap();
    let (fleet, trigger) = ring_with_a_poor_disk(&folder).await;
    fs::write(&trigger, "").unwrap();
    let write_share = async |first: usize| {
        let writer = Client::new(fleet[first % 4].client);
        for number in (first..200).step_by(writers) {
            let value = Vec::from_iter(rand::random_iter::<u8>().take(1 << 20));
            let write = put(format!("large/{number}"), value);
            eventually(async || writer.call(Transport::Grpc, &write).await.map_err(|it| it.message)).await;
        }
    };
    join_all((0..writers).map(write_share)).await;
    let (client, write) = (Client::new(fleet[4].client), put("small", ""));
    let served = eventually(async || client.call(Transport::Json, &write).await.map_err(|it| it.message));
    timeout(Duration::from_secs(60), served).await.expect("the node has frozen");
}

#[tokio::test]
async fn a_node_whose_disk_hangs_serves_its_clients_however_much_is_written() {
    assert_that_a_hung_disk_freezes_no_node(1).await;
}

#[tokio::test]
async fn a_node_whose_disk_hangs_serves_its_clients_however_fast_it_is_written() {
    assert_that_a_hung_disk_freezes_no_node(8).await;
}

#[tokio::test]
async fn sigint_ends_a_node_whose_disk_hangs() {
    let folder = TempDir::new().unwrap();
    let (mut fleet, trigger) = ring_with_a_poor_disk(&folder).await;
    let id = id_of(&fleet, 4);

    fs::write(&trigger, "").unwrap();
    let receipts = Receipts::collect(&fleet).await;
    assert!(timeout(LONGEST_STOP, fleet[4].stop(Signal::SIGINT)).await.expect("it lingers").success());
    fs::remove_file(trigger).unwrap();
    fleet.start(4);
    fleet.await_whole().await;
    assert_eq!(id_of(&fleet, 4), id);
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn nodes_stop_on_a_failed_sync_and_acknowledge_nothing_that_it_held() {
    const MAJORITY: std::ops::Range<usize> = 0..3;
    let folder = TempDir::new().unwrap();
    let (library, trigger) = failing_sync(&folder, 1);

    let mut fleet = Fleet::found(5).await;
    for number in MAJORITY {
        fleet.kill([number]).await;
        fleet[number].preload = Some(library.clone());
        fleet.start(number);
        fleet.await_whole().await;
    }
    let receipts = Receipts::collect(&fleet).await;

    fs::write(&trigger, "").unwrap();
    let unsynced = put(Bytes::from("unsynced"), Bytes::from("value"));
    assert!(Client::new(fleet[4].client).call(Transport::Grpc, &unsynced).await.is_err());
    for node in &mut fleet.nodes[MAJORITY] {
        assert_eq!(node.ended().await.code(), Some(1));
        for words in ["stopping: cannot", "Input/output error", "mend the disk"] {
            assert!(node.log().contains(words), "node{} does not say {words:?}", node.number);
        }
    }

    fs::remove_file(trigger).unwrap();
    MAJORITY.for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}
