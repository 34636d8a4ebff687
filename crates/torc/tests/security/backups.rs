//! What the rights of a certificate mean for backups and imports.

use std::fs;
use std::time::UNIX_EPOCH;

use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::time::timeout;
use tonic::transport::Endpoint;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_client::WatchClient;
use torc_etcd_api::pb::watch_request::RequestUnion;
use torc_tls::Flags;

use super::caller::{Caller, Reception};
use crate::copy::lines;
use crate::support::fleet::{Fleet, eventually};
use crate::support::{TIMEOUT, etcdctl, torc};

pub async fn ring_with_clients(options: &[&str]) -> Fleet {
    let mut fleet = Fleet::without_nodes(options);
    fleet.authority("create");
    for client in ["admin --role admin", "reader --role read-only", "bot --role read-write --prefix k/"] {
        fleet.authority(&format!("certify {client}"));
    }
    (0..5).for_each(|_| fleet.add());
    fleet.await_whole().await;
    fleet
}

fn as_client(fleet: &Fleet, name: &str, program: std::process::Command, line: &str) -> Command {
    let mut command = Command::from(program);
    command.args(format!("{line} --cacert=ca.crt --cert={name}.crt --key={name}.key").split(' '));
    command.current_dir(fleet.folder()).kill_on_drop(true);
    command
}

pub fn torc_as(fleet: &Fleet, name: &str, line: &str) -> Command {
    as_client(fleet, name, torc(), &format!("{line} --endpoint={}", fleet.endpoint()))
}

/// Gives all that it has printed.
pub async fn succeed(mut command: Command) -> String {
    let output = timeout(TIMEOUT, command.output()).await.expect("it does not end").unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test]
async fn a_reader_can_neither_claim_a_backup_nor_hold_a_revision_for_days() {
    const HOUR: u128 = 3_600_000_000;
    let mut fleet = ring_with_clients(&["--history-secs=100000"]).await;
    // A ring has no revisions from before its founding.
    let present = UNIX_EPOCH.elapsed().unwrap().as_micros() + 26 * HOUR;
    fleet.restart_at_time(0, present as i64).await;
    fleet.await_whole().await;
    let post = async |name, path: &str, hours_ago: u128| {
        let revision = present - hours_ago * HOUR;
        let line = format!("POST /{path}/{revision}");
        eventually(async || {
            match Caller::client(&fleet, name).http(fleet.endpoint(), &line, "", "").await.unwrap() {
                Reception::Failed(status) if status.ends_with("503") => Err(status),
                reception => Ok(reception),
            }
        })
        .await
    };
    assert_eq!(post("admin", "hold", 25).await, Reception::Served);
    assert_eq!(post("reader", "hold", 23).await, Reception::Served);
    assert_eq!(
        [post("reader", "hold", 25).await, post("reader", "backed-up", 1).await],
        [Reception::Failed("HTTP/1.0 410".into()), Reception::Forbidden]
    );
    assert_eq!(post("admin", "backed-up", 1).await, Reception::Served);
    let said = succeed(torc_as(&fleet, "reader", "backup file")).await;
    assert!(said.contains("count only backups whose certificate"), "{said}");
}

#[tokio::test]
async fn a_reader_that_leaves_its_streams_unread_does_not_stop_a_follower() {
    let fleet = ring_with_clients(&[]).await;
    let answer = succeed(as_client(&fleet, "admin", etcdctl(fleet.endpoint()), "get k -w json")).await;
    let header = &serde_json::from_str::<Value>(answer.lines().next().unwrap()).unwrap()["header"];
    fs::write(fleet.folder().join("lines"), lines(0..3000, 4000)).unwrap();
    succeed(torc_as(&fleet, "admin", "import lines")).await;
    let query = json!({
        "ring": header["cluster_id"], "term": header["raft_term"], "ranges": [{"start": b"k/", "end": {"Before": b"k0"}}],
        "after": header["revision"], "until": UNIX_EPOCH.elapsed().unwrap().as_micros() as u64,
        "keeps_leased": false, "level": 1, "timeout": {"secs": 16, "nanos": 0},
    })
    .to_string();
    let mut unread = Vec::new();
    for node in fleet.running().flat_map(|node| [node.client; 16]) {
        let head = format!(
            "POST /pages HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: {}",
            query.len()
        );
        let mut stream = Caller::client(&fleet, "reader").connect(node, "http/1.1").await.unwrap();
        stream.write_all(format!("{head}\r\n\r\n{query}").as_bytes()).await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        unread.push(stream);
    }

    let _follower =
        torc_as(&fleet, "admin", "backup saved --follow --save-every=300ms --prefix=a").spawn().unwrap();
    eventually(async || {
        let mut files = fs::read_dir(fleet.folder().join("saved")).into_iter().flatten().flatten();
        let has_changes = files.any(|file| file.file_name().as_encoded_bytes().starts_with(b"changes"));
        has_changes.then_some(()).ok_or("it has saved no changes".into())
    })
    .await;
    let said = succeed(torc_as(&fleet, "admin", "backup file --prefix=a")).await;
    assert!(!said.contains("too many backups"), "{said}");
}

/// The bot may not look at the ring, so it cannot know their borders.
#[tokio::test]
async fn a_few_keys_are_imported_into_many_segments_that_have_just_been_emptied() {
    let fleet = ring_with_clients(&["--segment-kib=64"]).await;
    fs::write(fleet.folder().join("many"), lines(0..6000, 1000)).unwrap();
    fs::write(fleet.folder().join("few"), lines((0..6000).step_by(10), 10)).unwrap();
    succeed(torc_as(&fleet, "admin", "import many --parallel=1")).await;
    eventually(async || fleet.status()["segments"].get(70).map(drop).ok_or("it has few segments".into()))
        .await;
    for name in ["admin", "bot"] {
        succeed(torc_as(&fleet, "admin", "delete-range --prefix=k/ --yes")).await;
        let said = succeed(torc_as(&fleet, name, "import few")).await;
        assert!(said.contains("Added 600 keys"), "{said}");
    }
}

#[tokio::test]
async fn a_watch_gets_all_the_keys_that_a_limited_client_deletes_in_bulk() {
    watch_a_limited_client_delete(18_000, 4000, 0).await;
}

#[tokio::test]
async fn it_gets_their_previous_values_too() {
    watch_a_limited_client_delete(3000, 4, 100_000).await;
}

/// Such a client may not see the segments, so no replica divides them for it.
async fn watch_a_limited_client_delete(keys: usize, key_bytes: usize, value_bytes: usize) {
    let value = "v".repeat(value_bytes);
    let fleet = ring_with_clients(&[]).await;
    let file = String::from_iter(
        (0..keys).map(|n| format!("{}\n", json!({"key": format!("k/{n:<key_bytes$}"), "value": value}))),
    );
    fs::write(fleet.folder().join("keys"), file).unwrap();
    succeed(torc_as(&fleet, "admin", "import keys")).await;

    let [cacert, cert, key] = ["ca.crt", "bot.crt", "bot.key"].map(|name| Some(fleet.folder().join(name)));
    let endpoint = Endpoint::from_shared(format!("http://{}", fleet.endpoint())).unwrap();
    let channel = Flags { cacert, cert, key }.connector().unwrap().channel(&endpoint);
    let create = pb::WatchCreateRequest {
        key: "k/".into(),
        range_end: "k0".into(),
        fragment: true,
        prev_kv: value_bytes > 0,
        ..Default::default()
    };
    let requests =
        stream::iter([pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) }]);
    let mut watch =
        WatchClient::new(channel).watch(requests.chain(stream::pending())).await.unwrap().into_inner();
    assert!(watch.message().await.unwrap().unwrap().created);

    succeed(torc_as(&fleet, "bot", "delete-range --prefix=k/ --yes")).await;
    let mut deletions = 0;
    while deletions < keys {
        let response = timeout(TIMEOUT, watch.message()).await.unwrap().unwrap().unwrap();
        assert!(!response.canceled, "a prompt watch is cancelled");
        deletions += response.events.len();
    }
}
