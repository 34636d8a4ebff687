//! SIGTERM hands a node's ranges over if it can. SIGINT stops it at once. Either way it exits with success.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::timeout;

use crate::faults::receipts::Receipts;
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

/// One second is promised. The rest is for crowded cores.
pub const LONGEST_STOP: Duration = Duration::from_secs(5);

/// Many times over, since closing the store races with the end of the process if it is done wrong.
#[test]
fn an_interrupted_node_exits_with_success() {
    let dir = tempfile::tempdir().unwrap();
    for _ in 0..20 {
        let mut node = torc()
            .args("node --data . --listen 127.0.0.1:0 --client 127.0.0.1:0 --found".split(' '))
            .current_dir(&dir)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut log = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(log.any(|line| line.contains("listening")));
        kill(Pid::from_raw(node.id() as i32), Signal::SIGINT).unwrap();
        let last_words: Vec<_> = log.collect();
        assert!(node.wait().unwrap().success(), "{last_words:?}");
    }
}

#[tokio::test]
async fn an_interrupted_node_does_not_wait_for_a_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let (library, trigger) = (folder.path().join("stuck.so"), folder.path().join("trigger"));
    let mut compiler = Command::new("cc");
    compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/stuck_checkpoint.c"));
    compiler.args(["-shared", "-fPIC", &format!("-DTRIGGER={trigger:?}"), "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;

    // A start checkpoints what the last run has logged.
    fleet.kill([0]).await;
    std::fs::write(&trigger, "").unwrap();
    fleet[0].preload = Some(library);
    fleet.start(0);
    eventually(async || if trigger.exists() { Err("no checkpoint has begun".to_owned()) } else { Ok(()) })
        .await;
    fleet.await_whole().await;
    assert!(timeout(LONGEST_STOP, fleet[0].stop(Signal::SIGINT)).await.expect("it lingers").success());

    fleet.start(0);
    fleet.await_whole().await;
    assert!(!fleet[0].data.join("damaged-1").exists());
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn terminated_nodes_hand_over_until_none_of_the_first_is_left() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    for leaver in 0..5 {
        fleet.add();
        fleet.await_whole().await;
        let _writers = receipts.keep_writing(&fleet);
        assert!(fleet[leaver].stop(Signal::SIGTERM).await.success());
        assert!(fleet[leaver].log().contains("left the ring"));
        assert_eq!(fleet.members().len(), 5, "node{leaver} left before its successor had caught up");
    }
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn terminated_nodes_with_nobody_to_take_over_keep_their_data() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    assert!(fleet[0].stop(Signal::SIGTERM).await.success());
    fleet.running().for_each(|node| node.signal(Signal::SIGTERM));
    for node in &mut fleet.nodes[1..] {
        assert!(node.ended().await.success());
    }
    assert!(fleet.nodes.iter().all(|node| node.log().contains("nobody could take over")));

    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}
