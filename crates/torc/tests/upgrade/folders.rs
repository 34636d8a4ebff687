//! The data folders of a small ring are kept from the last release, with what that ring answered. The present code must
//! open them and answer the same.
//!
//! `scripts/tag-release` records them, by running the second test here with `TORC_RECORD` set.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use etcd_client::{DeleteOptions, LeaseTimeToLiveOptions, PutOptions, WatchOptions};
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use torc_etcd_api::{REQUEST_ID, pb};

use crate::support::client::{Client, Request, Transport, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::torc;
use crate::upgrade::assert_kept_its_store;

const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/released.tar.xz");
/// This release promised nothing, and left no folders.
const BEFORE_THE_RULE: &str = "0.1.0";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
const NOTES: &str = "notes.json";
const OPTIONS: [&str; 2] = ["--segment-kib=32", "--history-secs=86400"];
const NODES: usize = 5;

/// What lies beside the folders.
#[derive(Serialize, Deserialize)]
struct Notes {
    release: String,
    /// Those of `torc node`, any of which may stand in a donor's settings.
    flags: Vec<String>,
    landmarks: Landmarks,
    answers: Value,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Landmarks {
    lease: i64,
    first_revision: i64,
    last_revision: i64,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folders_of_the_last_release_open_in_place() {
    if RELEASE != BEFORE_THE_RULE {
        assert!(
            Path::new(KEPT).exists(),
            "a release is made with scripts/tag-release, which keeps its folders"
        );
        let notes = reopen(Path::new(KEPT)).await;
        assert_eq!(notes.release, RELEASE, "a release is made with scripts/tag-release");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn folders_can_be_recorded_and_opened_elsewhere() {
    let scratch = tempfile::tempdir().unwrap();
    let archive = scratch.path().join("folders.tar.xz");
    record(&archive).await;
    reopen(&archive).await;
    // Keeps this version's folders for the tests of later ones. It is off because it replaces those of the
    // last release. Turn it on only for a release. The gain was not measured. See journal/upgrades.md, which
    // lists the changes that those files caught.
    if env::var_os("TORC_RECORD").is_some() {
        fs::copy(archive, KEPT).unwrap();
    }
}

/// Leaves some rows in RocksDB's files, some only in the WAL, and some transactions half done.
async fn record(archive: &Path) {
    let mut fleet = Fleet::found_with(NODES, &OPTIONS).await;
    let mut client = connect(&fleet).await;
    let lease = client.lease_grant(86_400, None).await.unwrap().id();
    let first_revision = write_every_kind(&fleet, "old", lease).await;
    eventually(async || fleet.status()["segments"].get(1).map(drop).ok_or("nothing has split".into())).await;
    for node in &mut fleet.nodes {
        assert!(node.stop(Signal::SIGINT).await.success());
    }
    (0..NODES).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    let last_revision = write_every_kind(&fleet, "new", lease).await;

    let landmarks = Landmarks { lease, first_revision, last_revision };
    let notes =
        Notes { release: RELEASE.into(), flags: flags(), landmarks, answers: ask(&fleet, landmarks).await };
    fs::write(fleet.folder().join(NOTES), serde_json::to_string_pretty(&notes).unwrap()).unwrap();
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    receipts.await_more().await;
    fleet.kill(0..NODES).await;

    let mut tar = Command::new("tar");
    tar.arg("--create").arg("--xz").arg("--sparse").arg("--file").arg(archive).current_dir(fleet.folder());
    tar.arg(NOTES).args(fleet.nodes.iter().map(|node| node.data.file_name().unwrap()));
    assert!(tar.status().unwrap().success());
}

/// Writes only keys that begin with `kept/`, and gives the revision of the last write.
async fn write_every_kind(fleet: &Fleet, name: &str, lease: i64) -> i64 {
    let mut client = connect(fleet).await;
    for number in 0..40 {
        client.put(format!("kept/{number:02}"), name.repeat(number * 20), None).await.unwrap();
    }
    let deleted = DeleteOptions::new().with_range("kept/15");
    client.delete("kept/10", Some(deleted)).await.unwrap();
    client.put(format!("kept/large/{name}"), name.repeat(30_000), None).await.unwrap();
    client.put([b"kept/\0\xff", name.as_bytes()].concat(), [0, 255], None).await.unwrap();
    let leased = client.put(format!("kept/leased/{name}"), name, Some(PutOptions::new().with_lease(lease)));
    leased.await.unwrap().header().unwrap().revision()
}

async fn reopen(archive: &Path) -> Notes {
    let mut fleet = Fleet::without_nodes(&OPTIONS);
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--no-same-owner", "--file"]).arg(archive).current_dir(fleet.folder());
    assert!(tar.status().unwrap().success());
    let notes: Notes = serde_json::from_slice(&fs::read(fleet.folder().join(NOTES)).unwrap()).unwrap();
    for flag in &notes.flags {
        let complaint = torc().args(["node", flag]).output().unwrap().stderr;
        assert!(!String::from_utf8_lossy(&complaint).contains("unexpected argument"), "{flag} is gone");
    }

    (0..NODES).for_each(|_| _ = fleet.prepare());
    (0..NODES).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    fleet.nodes.iter().for_each(assert_kept_its_store);
    let answers = ask(&fleet, notes.landmarks).await;
    for (question, answer) in notes.answers.as_object().unwrap() {
        assert!(answers[question] == *answer, "release {} gave another answer for {question}", notes.release);
    }

    // This reads every key, and so has to wait until the unfinished transactions are settled.
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
    let mut client = connect(&fleet).await;
    client.lease_revoke(notes.landmarks.lease).await.unwrap();
    assert_eq!(client.get("kept/leased/old", None).await.unwrap().count(), 0);
    notes
}

/// Between them, these questions read the newest versions, the older ones, the change index and the leases' rows.
async fn ask(fleet: &Fleet, landmarks: Landmarks) -> Value {
    json!({
        "the named request": named_request(fleet, landmarks.lease).await,
        "the present": keys_at(fleet, 0).await,
        "the past": keys_at(fleet, landmarks.first_revision).await,
        "the changes": changes(fleet, landmarks).await,
        "the lease": leased_keys(fleet, landmarks.lease).await,
    })
}

/// It runs when it is first sent, and is answered from its receipt ever after.
async fn named_request(fleet: &Fleet, lease: i64) -> i64 {
    let Request::RequestPut(put) = put("kept/named", "once") else { unreachable!() };
    let mut request = tonic::Request::new(put);
    request.metadata_mut().insert(REQUEST_ID.as_str(), format!("{lease}/named").parse().unwrap());
    let mut client = pb::kv_client::KvClient::new(Client::new(fleet.endpoint()).channel);
    client.put(request).await.unwrap().into_inner().header.unwrap().revision
}

async fn keys_at(fleet: &Fleet, revision: i64) -> Value {
    let range =
        pb::RangeRequest { key: "kept/".into(), range_end: "kept0".into(), revision, ..Default::default() };
    let (client, read) = (Client::new(fleet.endpoint()), Request::RequestRange(range));
    eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await["kvs"]
        .take()
}

async fn changes(fleet: &Fleet, landmarks: Landmarks) -> Vec<Value> {
    let options = WatchOptions::new().with_prefix().with_start_revision(landmarks.first_revision);
    let mut watch = connect(fleet).await.watch("kept/", Some(options)).await.unwrap();
    let mut changes = Vec::new();
    loop {
        let response = watch.message().await.unwrap().unwrap();
        assert!(!response.canceled(), "{response:?}");
        for entry in response.events().iter().filter_map(|event| event.kv()) {
            changes.push(json!([
                entry.key().escape_ascii().to_string(),
                entry.mod_revision(),
                entry.version()
            ]));
            if entry.mod_revision() >= landmarks.last_revision {
                return changes;
            }
        }
    }
}

async fn leased_keys(fleet: &Fleet, lease: i64) -> Value {
    let options = LeaseTimeToLiveOptions::new().with_keys();
    let answer = connect(fleet).await.lease_time_to_live(lease, Some(options)).await.unwrap();
    json!([answer.granted_ttl(), answer.keys()])
}

fn flags() -> Vec<String> {
    let help = String::from_utf8(torc().args(["node", "-h"]).output().unwrap().stdout).unwrap();
    let first_words = help.lines().filter_map(|line| line.split_whitespace().next());
    first_words.filter(|word| word.starts_with("--")).map(Into::into).collect()
}

async fn connect(fleet: &Fleet) -> etcd_client::Client {
    etcd_client::Client::connect([fleet.endpoint().to_string()], None).await.unwrap()
}
