//! What is left in a donor's folder, and in the ring's memory, after its node has gone.

use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;
use serde_json::json;
use torc_cluster::NOT_HANDED_OVER;

use crate::network::{await_node_at, run};
use crate::support::client::{Client, Transport, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::torc;

const SECRET: &str = "a value that must not stay behind";

fn holds_secret(path: &Path) -> bool {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().any(|entry| holds_secret(&entry.unwrap().path()));
    }
    // A running node may have deleted the file meanwhile.
    let bytes = fs::read(path).unwrap_or_default();
    bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
}

#[tokio::test]
async fn a_founder_that_has_left_keeps_no_data_is_not_missed_and_can_join_again() {
    let mut fleet = Fleet::found(5).await;
    Client::new(fleet.endpoint()).call(Transport::Grpc, &put("key", SECRET)).await.unwrap();
    let data = fleet[0].data.clone();
    eventually(async || holds_secret(&data).then_some(()).ok_or("the value is not on disk".into())).await;
    fs::write(data.join("notes.txt"), "the donor's own").unwrap();
    let id = await_node_at(&fleet, fleet[0].peer).await["id"].take();
    fleet.add();
    fleet.await_whole().await;

    assert!(fleet[0].stop(Signal::SIGTERM).await.success());
    assert!(!holds_secret(&data));
    assert_eq!(fs::read_dir(data.join("store")).unwrap().count(), 0);
    assert!(data.join("notes.txt").exists());
    assert_eq!(fleet.status()["silent"], json!([]));

    fleet[0].start(&[]);
    fleet.await_whole().await;
    assert_ne!(await_node_at(&fleet, fleet[0].peer).await["id"], id);

    fleet.kill([5]).await;
    let (_, said) = run(torc().arg("status").arg(format!("--endpoint={}", fleet[1].client)));
    assert!(said.contains(&format!("No answer from node5 ({})", fleet[5].client)), "{said}");
}

/// A container runtime stops its nodes this way. Spares get away, and the last holders must not.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_whole_ring_that_is_terminated_under_load_loses_nothing() {
    let mut fleet = Fleet::found_with(9, &["--segment-kib=16"]).await;
    let receipts = Receipts::default();
    for _ in 0..3 {
        let mut writers = receipts.keep_writing(&fleet);
        receipts.await_more().await;
        for node in fleet.running() {
            node.signal(Signal::SIGTERM);
            tokio::time::sleep(std::time::Duration::from_millis(150)).await;
        }
        for node in &mut fleet.nodes {
            let code = node.ended().await.code();
            let has_left = node.log().lines().last().unwrap().contains("left the ring");
            assert_eq!(code, Some(if has_left { 0 } else { NOT_HANDED_OVER }));
        }
        writers.shutdown().await;
        (0..9).for_each(|number| fleet.start(number));
        fleet.await_whole().await;
        receipts.assert_honoured(&fleet).await;
    }
}
