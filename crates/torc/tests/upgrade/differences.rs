//! Replicas of disk format 11 could miss a bulk file for good. The steps that the changelog gives for that put them right.
//!
//! `journal/repairing-differences.md` says how the folders were recorded.

use std::collections::BTreeMap;
use std::process::Command;

use nix::sys::signal::Signal;
use serde::Deserialize;
use serde_json::Value;

use super::assert_kept_its_store;
use crate::support::client::{Client, Request, Transport, entries_of, everything, put};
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

#[tokio::test]
async fn verify_finds_and_repairs_the_bulk_files_that_replicas_of_format_11_have_missed() {
    let mut fleet = Fleet::without_nodes(&[]);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded/differing/format-11.tar.xz");
    let flags = ["--extract", "--no-same-owner", "--file", archive];
    assert!(Command::new("tar").args(flags).current_dir(fleet.folder()).status().unwrap().success());
    let notes: Notes =
        serde_json::from_slice(&std::fs::read(fleet.folder().join("notes.json")).unwrap()).unwrap();
    (0..5).for_each(|_| _ = fleet.prepare());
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
async fn a_repair_says_that_it_has_left_out_a_node_that_is_copying() {
    let mut fleet = Fleet::found_with(5, &["--copy-mib-per-second=1"]).await;
    let client = Client::new(fleet.endpoint());
    for number in 0..60 {
        let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(256 << 10));
        let write = put(format!("k{number}"), noise);
        eventually(async || client.call(Transport::Grpc, &write).await.map_err(|it| it.message)).await;
    }
    fleet.add();
    fleet[4].signal(Signal::SIGTERM);
    eventually(async || {
        let line = ["verify", "--repair", "--json", &format!("--endpoint={}", fleet[0].client)];
        let said = String::from_utf8(torc().args(line).output().unwrap().stdout).unwrap();
        let result: Value = serde_json::from_str(&said).map_err(|error| error.to_string())?;
        (result["nodes_left_out"] == serde_json::json!([fleet[5].client])).then_some(()).ok_or(said)
    })
    .await;
}
