//! Data folders that earlier versions have left must open in place, and give the answers that they gave then.
//!
//! `scripts/record-folders` makes the archives in `tests/recorded`, and checks that each has leases, a cover, open intents,
//! a thin member and a past recovery. None is ever replaced or removed.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use etcd_client::WatchOptions;
use serde::Deserialize;
use torc_etcd_api::{REQUEST_ID, pb};

use super::{assert_kept_its_store, recorded};
use crate::support::client::{Client, Request, Transport, entries_of, everything, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::torc;

/// What lies beside the folders.
#[derive(Deserialize)]
struct Notes {
    nodes: Vec<usize>,
    options: Vec<String>,
    /// Those of `torc node`, any of which may stand in a donor's settings.
    flags: Vec<String>,
    cluster_id: u64,
    /// Of a named request under the first lease.
    named_revision: i64,
    leases: Vec<pb::LeaseTimeToLiveResponse>,
    /// Every key, before the `pairs` were written.
    present: Vec<pb::KeyValue>,
    past_revision: i64,
    past: Vec<pb::KeyValue>,
    /// Of the keys under `kept/`, from `past_revision` on.
    changes: Vec<pb::KeyValue>,
    pairs: Vec<Pair>,
}

/// A transaction over two segments, sent shortly before the ring was killed.
#[derive(Deserialize)]
struct Pair {
    keys: [String; 2],
    /// If it was acknowledged.
    revision: Option<i64>,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folders_of_every_release_open_in_place() {
    for archive in recorded(
        "xz",
        &["format-10.tar.xz", "format-11.tar.xz", "format-12.tar.xz", "format-13.tar.xz", "format-14.tar.xz"],
    ) {
        let (fleet, notes) = reopen(&archive).await;
        assert_same_keys(&fleet, &notes).await;
        assert!(keys_at(&fleet, notes.past_revision).await == notes.past, "{archive:?} had another past");
        assert_same_changes(&fleet, &notes).await;
        assert_same_receipt(&fleet, &notes).await;
        assert_same_leases(&fleet, &notes).await;
        Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
    }
}

async fn reopen(archive: &Path) -> (Fleet, Notes) {
    let tar = || {
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--no-same-owner", "--file"]).arg(archive);
        tar
    };
    let notes = tar().args(["--to-stdout", "notes.json"]).output().unwrap().stdout;
    let notes: Notes = serde_json::from_slice(&notes).unwrap();
    for flag in &notes.flags {
        let complaint = torc().args(["node", flag]).output().unwrap().stderr;
        assert!(!String::from_utf8_lossy(&complaint).contains("unexpected argument"), "{flag} is gone");
    }

    let mut fleet = Fleet::without_nodes(&Vec::from_iter(notes.options.iter().map(String::as_str)));
    assert!(tar().current_dir(fleet.folder()).status().unwrap().success());
    (0..=*notes.nodes.iter().max().unwrap()).for_each(|_| _ = fleet.prepare());
    notes.nodes.iter().for_each(|&number| fleet.start(number));
    fleet.await_whole().await;
    fleet.running().for_each(assert_kept_its_store);
    (fleet, notes)
}

/// With their values, revisions, versions and leases. The read has to wait until the open intents are settled.
async fn assert_same_keys(fleet: &Fleet, notes: &Notes) {
    let entries = keys_at(fleet, 0).await;
    let mut found = BTreeMap::from_iter(entries.into_iter().map(|entry| (entry.key.clone(), entry)));
    for entry in &notes.present {
        assert_eq!(found.remove(&entry.key).as_ref(), Some(entry));
    }
    for Pair { keys, revision } in &notes.pairs {
        let [first, second] =
            keys.each_ref().map(|key| found.remove(key.as_bytes()).map(|it| it.mod_revision));
        assert_eq!(first, second, "{keys:?} were written together");
        assert!(revision.is_none() || first == *revision, "{keys:?} were acknowledged at {revision:?}");
    }
    assert_eq!(Vec::from_iter(found.into_keys()), Vec::<Bytes>::new(), "nobody has written these keys");
}

async fn keys_at(fleet: &Fleet, revision: i64) -> Vec<pb::KeyValue> {
    let read = Request::RequestRange(pb::RangeRequest { revision, ..everything() });
    let client = Client::new(fleet.endpoint());
    entries_of(&eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await)
}

async fn assert_same_changes(fleet: &Fleet, notes: &Notes) {
    let options = WatchOptions::new().with_prefix().with_start_revision(notes.past_revision);
    let mut client = etcd_client::Client::connect([fleet.endpoint().to_string()], None).await.unwrap();
    let mut watch = client.watch("kept/", Some(options)).await.unwrap();
    let mut expected = notes.changes.iter().peekable();
    while expected.peek().is_some() {
        let response = watch.message().await.unwrap().unwrap();
        assert!(!response.canceled(), "{response:?}");
        for (entry, then) in response.events().iter().filter_map(|event| event.kv()).zip(&mut expected) {
            assert_eq!(
                (entry.key(), entry.value(), entry.mod_revision(), entry.version()),
                (&then.key[..], &then.value[..], then.mod_revision, then.version)
            );
        }
    }
}

/// The request has run before, so it is answered from its receipt.
async fn assert_same_receipt(fleet: &Fleet, notes: &Notes) {
    let Request::RequestPut(put) = put("named", "once") else { unreachable!() };
    let mut request = tonic::Request::new(put);
    let name = format!("{}/named", notes.leases[0].id);
    request.metadata_mut().insert(REQUEST_ID.as_str(), name.parse().unwrap());
    let mut client = pb::kv_client::KvClient::new(Client::new(fleet.endpoint()).channel);
    let header = client.put(request).await.unwrap().into_inner().header.unwrap();
    assert_eq!((header.revision, header.cluster_id), (notes.named_revision, notes.cluster_id));
}

/// Revokes them, which must delete their keys.
async fn assert_same_leases(fleet: &Fleet, notes: &Notes) {
    let mut client = pb::lease_client::LeaseClient::new(Client::new(fleet.endpoint()).channel);
    for then in &notes.leases {
        let question = pb::LeaseTimeToLiveRequest { id: then.id, keys: true };
        let now = eventually(async || client.lease_time_to_live(question).await.map_err(|it| it.to_string()));
        let now = now.await.into_inner();
        assert_eq!((now.granted_ttl, &now.keys), (then.granted_ttl, &then.keys));
        assert!(now.ttl > 0 && !now.keys.is_empty());
        client.lease_revoke(pb::LeaseRevokeRequest { id: then.id }).await.unwrap();
    }
    assert!(keys_at(fleet, 0).await.iter().all(|entry| entry.lease == 0));
}
