//! Damage on the disks of most of a group, and `torc verify`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Output;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use torc_etcd_api::pb;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder};

use crate::support::client::{Client, Request, Transport, entries_of, everything, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

const KEYS: usize = 600;
const MAJORITY: std::ops::Range<usize> = 0..3;

/// Even keys have values that lie in files of their own, and odd ones have theirs in the tables.
fn row(number: usize) -> (Bytes, Bytes) {
    let noise = SmallRng::seed_from_u64(number as u64).random_iter::<u8>();
    let length = if number.is_multiple_of(2) { 3000 } else { 900 };
    (format!("key{number:04}").into(), noise.take(length).collect())
}

async fn loaded(options: &[&str]) -> Fleet {
    load(Fleet::found_with(5, options).await).await
}

async fn load(fleet: Fleet) -> Fleet {
    let client = Client::new(fleet.endpoint());
    for first in (0..KEYS).step_by(50) {
        let puts = txn((first..first + 50).map(row).map(|(key, value)| put(key, value)));
        let Request::RequestTxn(puts) = puts else { unreachable!() };
        // A repeat would leave each value on the disk twice, and nobody reads the older one.
        let is_absent = pb::Compare {
            key: row(first).0,
            target_union: Some(pb::compare::TargetUnion::Version(0)),
            ..Default::default()
        };
        let request = Request::RequestTxn(pb::TxnRequest { compare: vec![is_absent], ..puts });
        eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await;
    }
    // That also waits until every replica has every row.
    assert_agreement(&fleet).await;
    fleet
}

/// Stops the node, and moves its rows from the WAL into files.
async fn stop_and_checkpoint(fleet: &mut Fleet, number: usize) -> DiskStore {
    fleet[number].stop(Signal::SIGINT).await;
    DiskStore::open(Folder::claim(&fleet[number].data).unwrap()).unwrap()
}

fn files(fleet: &Fleet, number: usize, extension: &str) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(fleet[number].data.join("store")).unwrap().map(|file| file.unwrap().path());
    files.filter(move |file| file.extension().is_some_and(|it| it == extension))
}

fn largest_file(fleet: &Fleet, number: usize, extension: &str) -> PathBuf {
    files(fleet, number, extension).max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

/// Flips one bit in each of so many bytes, from some share of the file's length on.
fn flip(path: &PathBuf, share: f64, length: usize) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (at, mut bytes) = ((file.metadata().unwrap().len() as f64 * share) as u64, vec![0; length]);
    file.read_exact_at(&mut bytes, at).unwrap();
    file.write_all_at(&Vec::from_iter(bytes.iter().map(|byte| byte ^ 1)), at).unwrap();
}

fn verify(fleet: &Fleet, flags: &[&str]) -> Output {
    let endpoints = Vec::from_iter(fleet.running().map(|node| node.client.to_string()));
    torc().args(["verify", "--endpoint", &endpoints.join(",")]).args(flags).output().unwrap()
}

/// Of all five replicas. Each reads all its values for that.
async fn assert_agreement(fleet: &Fleet) {
    eventually(async || {
        let output = verify(fleet, &["--json"]);
        assert_ne!(output.status.code(), Some(3), "{output:?}");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let is_complete = output.status.success() && result["nodes_left_out"] == Value::Array(Vec::new());
        is_complete.then(|| assert_eq!(result["keys"], KEYS)).ok_or(format!("{output:?}"))
    })
    .await
}

async fn assert_nothing_is_lost(fleet: &Fleet) {
    for node in fleet.running() {
        let (client, read) = (Client::new(node.client), Request::RequestRange(everything()));
        let answer =
            eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await;
        assert!(entries_of(&answer).into_iter().map(|it| (it.key, it.value)).eq((0..KEYS).map(row)));
    }
    assert_agreement(fleet).await;
    fleet.await_whole().await;
    assert!(fleet.nodes.iter().all(|node| !node.data.join("damaged-1").exists()));
}

/// Returns the ring once its three damaged nodes have been started again.
async fn damaged_while_down(extension: &str, shares: [f64; 3], length: usize, has_lost_power: bool) -> Fleet {
    let mut fleet = loaded(&[]).await;
    let down = if has_lost_power { 0..5 } else { MAJORITY };
    for number in down.clone() {
        drop(stop_and_checkpoint(&mut fleet, number).await);
    }
    MAJORITY.for_each(|number| flip(&largest_file(&fleet, number, extension), shares[number], length));
    for number in down {
        if has_lost_power { fleet.start_after_power_cut(number) } else { fleet.start(number) }
    }
    fleet
}

/// Flips a bit in the value of this row. A file also holds bytes that no read needs.
fn flip_in_value(path: &PathBuf, number: usize) {
    let (bytes, value) = (fs::read(path).unwrap(), row(number).1);
    if let Some(at) = bytes.windows(16).position(|it| it == &value[100..116]) {
        flip(path, (at + 1) as f64 / bytes.len() as f64, 1);
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_same_key_on_most_disks_is_mended_in_place() {
    for (extension, row) in [("values", KEYS / 2), ("sst", KEYS / 2 + 1)] {
        let mut fleet = loaded(&[]).await;
        for number in MAJORITY {
            drop(stop_and_checkpoint(&mut fleet, number).await);
            files(&fleet, number, extension).for_each(|file| flip_in_value(&file, row));
        }
        MAJORITY.for_each(|number| fleet.start(number));
        assert_nothing_is_lost(&fleet).await;
        for log in MAJORITY.map(|number| fleet[number].log()) {
            assert!(log.contains("from its parity") && !log.contains("starting again"), "{extension}");
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_wal_of_most_nodes_loses_nothing() {
    let mut fleet = loaded(&[]).await;
    fleet.kill(0..5).await;
    for number in MAJORITY {
        flip_in_value(&largest_file(&fleet, number, "log"), 100 * number);
    }
    (0..5).for_each(|number| fleet.start(number));
    assert_nothing_is_lost(&fleet).await;
    assert!(MAJORITY.into_iter().all(|number| fleet[number].log().contains("corrected a flipped bit")));
}

async fn most_replicas_lose_different_keys(extension: &str, has_lost_power: bool) {
    let fleet = damaged_while_down(extension, [0.2, 0.45, 0.7], 20_000, has_lost_power).await;
    assert_nothing_is_lost(&fleet).await;
    assert!(MAJORITY.into_iter().all(|number| fleet[number].log().contains("from other replicas")));
}

#[tokio::test]
async fn most_replicas_lose_different_large_values_and_mend_each_other() {
    most_replicas_lose_different_keys("values", false).await;
}

#[tokio::test]
async fn most_replicas_lose_different_blocks_of_a_table_and_mend_each_other_after_a_power_cut() {
    most_replicas_lose_different_keys("sst", true).await;
}

#[tokio::test]
async fn replicas_that_have_lost_the_same_keys_are_named_and_never_answer_without_them() {
    let fleet = damaged_while_down("values", [0.5; 3], 40_000, false).await;
    let (client, read) = (Client::new(fleet[4].client), Request::RequestRange(everything()));
    eventually(async || {
        if let Ok(answer) = client.call(Transport::Grpc, &read).await {
            assert_eq!(entries_of(&answer).len(), KEYS);
        }
        verify(&fleet, &["--wait-secs=1"]);
        let status = fleet.status();
        let is_told = status["needs_person"] == true && status.to_string().contains("destroyed most copies");
        is_told.then_some(()).ok_or(format!("{status:#}"))
    })
    .await;
    assert_eq!(verify(&fleet, &["--wait-secs=1"]).status.code(), Some(1));
    let recover = torc().args(["recover", &format!("--endpoint={}", fleet[4].client)]).output().unwrap();
    assert!(String::from_utf8_lossy(&recover.stdout).contains("Damage on the disks"), "{recover:?}");

    // The two sound copies happen to have every write.
    let flags = ["recover", "--yes", &format!("--endpoint={}", fleet[4].client)];
    let recover = torc().args(flags).output().unwrap();
    assert!(recover.status.success(), "{recover:?}");
    assert_nothing_is_lost(&fleet).await;
}

#[tokio::test]
async fn the_scrub_finds_damage_that_nobody_reads() {
    let mut fleet = loaded(&[]).await;
    for (number, length) in [(0, 1), (1, 20_000)] {
        drop(stop_and_checkpoint(&mut fleet, number).await);
        fleet.start(number);
        fleet.await_whole().await;
        flip(&largest_file(&fleet, number, "values"), 0.3, length);
    }
    fleet[0].await_log("from its parity").await;
    fleet[1].await_log("from other replicas").await;
    assert_nothing_is_lost(&fleet).await;
}

#[tokio::test]
async fn verify_names_the_keys_in_which_one_replica_differs() {
    let mut fleet = loaded(&[]).await;
    let mut store = stop_and_checkpoint(&mut fleet, 2).await;
    let (missing, changed) = (row(7).0.to_vec(), row(500).0.to_vec());
    let value = [&store.get(Table::Current, &changed).unwrap()[..], b"!"].concat().into();
    let table = Table::Current;
    store.write(vec![
        Change::Delete { table, key: missing.clone() },
        Change::Put { table, key: changed.clone(), value },
    ]);
    drop(store);
    fleet.start(2);
    fleet.await_whole().await;

    let output = verify(&fleet, &["--json"]);
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &result["differing_keys"]), (Some(3), &2.into()), "{result:#}");
    assert_eq!(result["differences"][0]["key"], BASE64_STANDARD.encode(missing));
    assert_eq!(result["differences"][1]["key"], BASE64_STANDARD.encode(changed));
    let text = String::from_utf8(verify(&fleet, &[]).stdout).unwrap();
    assert!(
        text.contains("key0007 differs") && text.contains(&format!("{} does not have it", fleet[2].client)),
        "{text}"
    );

    // Nothing says which of two values of one revision is right.
    let output = verify(&fleet, &["--json", "--repair"]);
    let repaired: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &repaired["differing_keys"]), (Some(3), &1.into()), "{repaired:#}");
    assert_eq!(repaired["repairs"][0]["key"], result["differences"][0]["key"]);
    assert_eq!(repaired["differences"][0]["key"], result["differences"][1]["key"]);
}

#[tokio::test]
async fn verify_finds_no_difference_in_a_ring_that_is_being_written_and_split() {
    let fleet = loaded(&["--segment-kib=64"]).await;
    let receipts = crate::support::receipts::Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    let mut command = tokio::process::Command::from(torc());
    command.args(["verify", &format!("--endpoint={}", fleet.endpoint())]);
    for _ in 0..3 {
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// No client makes the first node look its cached views up again, and none of their members is left to tell it.
#[tokio::test]
async fn verify_finds_the_segments_whose_members_have_all_been_replaced() {
    const NODES: usize = 12;
    let mut fleet = Fleet::without_nodes(&["--segment-kib=64"]);
    (0..NODES).for_each(|number| fleet.add_at_site(number % 3));
    fleet.await_whole().await;
    let mut fleet = load(fleet).await;
    fleet.await_rest().await;
    let entrance = format!("--endpoint={}", fleet[0].client);
    let verify = || torc().args(["verify", &entrance]).output().unwrap();
    assert!(verify().status.success());
    for number in 1..NODES {
        fleet.add_at_site(number % 3);
        let gone = Value::from(fleet[number].client.to_string());
        fleet.kill([number]).await;
        eventually(async || {
            let status = fleet.status();
            let mut groups =
                status["segments"].as_array().into_iter().flatten().map(|it| it["members"].as_array());
            let is_replaced = groups.all(|it| it.is_some_and(|it| it.len() == 5 && !it.contains(&gone)));
            is_replaced.then_some(()).ok_or(format!("{gone} has not been replaced"))
        })
        .await;
    }
    let output = verify();
    assert!(output.status.success(), "{output:?}");
}

/// A difference on a member that is left out would go unseen.
#[tokio::test]
async fn verify_leaves_out_no_member_for_a_wrong_suspicion() {
    let fleet = loaded(&["--segment-kib=64", "--suspect-rate=0.05"]).await;
    fleet.await_whole().await;
    for _ in 0..15 {
        let result: Value = serde_json::from_slice(&verify(&fleet, &["--json"]).stdout).unwrap();
        assert!(
            result["agree"] == true && result["nodes_left_out"] == Value::Array(Vec::new()),
            "{result:#}"
        );
    }
}

#[tokio::test]
async fn verify_needs_an_admin() {
    let fleet = Fleet::found_with_tls(5).await;
    for (role, code) in [("read-write", 1), ("admin", 0)] {
        fleet.authority(&format!("certify {role} --role {role}"));
        let flags = format!(
            "verify --endpoint={} --cacert=ca.crt --cert={role}.crt --key={role}.key",
            fleet.endpoint()
        );
        let output = torc().current_dir(fleet.folder()).args(flags.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("admin's certificate"), code == 1);
    }
}
