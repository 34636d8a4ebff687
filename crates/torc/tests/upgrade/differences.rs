//! Replicas of disk format 11 could miss a bulk file for good. The steps that the changelog gives for that put them right.
//!
//! `journal/bugs/repairing-differences.md` says how the folders were recorded.

use std::collections::BTreeMap;
use std::process::Command;

use serde::Deserialize;
use serde_json::Value;

use super::assert_kept_its_store;
use crate::support::client::{Client, Request, Transport, entries_of, everything};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

#[derive(Deserialize)]
struct Notes {
    /// The value and the revision with which each key was acknowledged.
    keys: BTreeMap<String, (String, i64)>,
    /// Every node lacks some of these.
    differing_keys: u64,
}

/// Gives the exit code and the result of a run that has left no replica out.
async fn verify(fleet: &Fleet, flags: &[&str]) -> (Option<i32>, Value) {
    eventually(async || {
        let endpoint = format!("--endpoint={}", fleet.endpoint());
        let output = torc().args(["verify", "--json", &endpoint]).args(flags).output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let is_complete =
            ["nodes_left_out", "unverified"].iter().all(|it| result[it] == Value::Array(Vec::new()));
        is_complete.then_some((output.status.code(), result)).ok_or(format!("{output:?}"))
    })
    .await
}

fn recorded_fleet() -> (Fleet, Notes) {
    let mut fleet = Fleet::without_nodes(&[]);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded/differing/format-11.tar.xz");
    let flags = ["--extract", "--no-same-owner", "--file", archive];
    assert!(Command::new("tar").args(flags).current_dir(fleet.folder()).status().unwrap().success());
    let notes: Notes =
        serde_json::from_slice(&std::fs::read(fleet.folder().join("notes.json")).unwrap()).unwrap();
    (0..5).for_each(|_| _ = fleet.prepare());
    (fleet, notes)
}

#[tokio::test]
async fn verify_finds_and_repairs_the_bulk_files_that_replicas_of_format_11_have_missed() {
    let (mut fleet, notes) = recorded_fleet();
    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    fleet.running().for_each(assert_kept_its_store);

    let (code, found) = verify(&fleet, &[]).await;
    assert_eq!((code, found["differing_keys"].as_u64()), (Some(3), Some(notes.differing_keys)));
    let (code, repaired) = verify(&fleet, &["--repair"]).await;
    assert_eq!(code, Some(0), "{repaired:#}");

    fleet.kill(0..5).await;
    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    assert_eq!(verify(&fleet, &[]).await.0, Some(0));
    for node in fleet.running() {
        let (client, read) = (Client::new(node.client), Request::RequestRange(everything()));
        let answer =
            eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await;
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let found =
            entries_of(&answer).into_iter().map(|it| (text(&it.key), (text(&it.value), it.mod_revision)));
        assert!(BTreeMap::from_iter(found) == notes.keys);
    }
}

#[tokio::test]
async fn a_node_that_starts_after_the_repair_gets_its_keys_before_it_votes() {
    let (mut fleet, _) = recorded_fleet();
    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    fleet.kill([4]).await;
    let line = ["verify", "--repair", &format!("--endpoint={}", fleet.endpoint())];
    let repair = torc().args(line).output().unwrap();
    assert_eq!(repair.status.code(), Some(1), "it has left a replica out: {repair:?}");

    fleet.start(4);
    fleet.await_whole().await;
    let (code, found) = verify(&fleet, &[]).await;
    assert_eq!((code, found["differing_keys"].as_u64()), (Some(0), Some(0)));
}
