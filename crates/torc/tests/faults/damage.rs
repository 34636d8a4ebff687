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
    let fleet = Fleet::found_with(5, options).await;
    let client = Client::new(fleet.endpoint());
    for first in (0..KEYS).step_by(50) {
        let request = txn((first..first + 50).map(row).map(|(key, value)| put(key, value)));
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

fn largest_file(fleet: &Fleet, number: usize, extension: &str) -> PathBuf {
    let files = fs::read_dir(fleet[number].data.join("store")).unwrap().map(|file| file.unwrap().path());
    let matching = files.filter(|file| file.extension().is_some_and(|it| it == extension));
    matching.max_by_key(|file| file.metadata().unwrap().len()).unwrap()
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

#[tokio::test]
async fn a_flipped_bit_in_the_same_key_on_most_disks_is_mended_in_place() {
    for extension in ["values", "sst"] {
        // A file may also hold bytes that no read needs. Damage that no node has met shows nothing, and is done anew.
        let mut logs = Vec::new();
        for _ in 0..3 {
            let fleet = damaged_while_down(extension, [0.5; 3], 1, false).await;
            assert_nothing_is_lost(&fleet).await;
            logs = MAJORITY.map(|number| fleet[number].log()).collect();
            if logs.iter().any(|log| log.contains("from its parity") || log.contains("starting again")) {
                break;
            }
        }
        assert!(
            logs.into_iter().all(|log| log.contains("from its parity") && !log.contains("starting again"))
        );
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_wal_of_most_nodes_loses_nothing() {
    let mut fleet = loaded(&[]).await;
    fleet.kill(0..5).await;
    for number in MAJORITY {
        let log = largest_file(&fleet, number, "log");
        let bytes = fs::read(&log).unwrap();
        // In a value, and not in the zeros between frames.
        let value = row(100 * number).1;
        let at = bytes.windows(16).position(|it| it == &value[100..116]).unwrap();
        flip(&log, (at + 1) as f64 / bytes.len() as f64, 1);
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
