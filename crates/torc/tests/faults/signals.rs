//! SIGTERM hands a node's ranges over if it can, and the exit code says whether it has. SIGINT stops it at once.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::timeout;
use torc_cluster::NOT_HANDED_OVER;

use crate::faults::compile;
use crate::faults::receipts::Receipts;
use crate::support::fleet::{Fleet, eventually};
use crate::support::{TORC, torc};

/// One second is promised. The rest is for crowded cores.
pub const LONGEST_STOP: Duration = Duration::from_secs(5);

/// Many times over, since closing the store races with the end of the process if it is done wrong.
#[test]
fn an_interrupted_node_exits_with_success() {
    let dir = tempfile::tempdir().unwrap();
    let settings = || "--data . --listen 127.0.0.1:0 --client 127.0.0.1:0".split(' ');
    assert!(torc().arg("found").args(settings()).current_dir(&dir).status().unwrap().success());
    for _ in 0..20 {
        let mut node =
            torc().arg("node").args(settings()).current_dir(&dir).stderr(Stdio::piped()).spawn().unwrap();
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
    let trigger = folder.path().join("trigger");
    let library = compile("stuck_checkpoint", &format!("-DTRIGGER={trigger:?}"), folder.path());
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
    assert_eq!(fleet[0].stop(Signal::SIGTERM).await.code(), Some(NOT_HANDED_OVER));
    fleet.running().for_each(|node| node.signal(Signal::SIGTERM));
    for node in &mut fleet.nodes[1..] {
        assert_eq!(node.ended().await.code(), Some(NOT_HANDED_OVER));
    }
    assert!(fleet.nodes.iter().all(|node| node.log().contains("nobody could take over")));

    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_handover_that_sigint_cuts_short_is_no_success() {
    let mut fleet = Fleet::found(6).await;
    let leaver = fleet.await_members().await[0];
    fleet.running().filter(|node| node.number != leaver).for_each(|node| node.signal(Signal::SIGSTOP));
    fleet[leaver].signal(Signal::SIGTERM);
    fleet[leaver].await_log("handing over").await;
    assert_eq!(fleet[leaver].stop(Signal::SIGINT).await.code(), Some(NOT_HANDED_OVER));
}

#[tokio::test]
async fn nodes_and_gateways_ignore_a_hangup() {
    let fleet = Fleet::found(5).await;
    let mut gateway = torc_cluster::Node::gateway(0, 0, fleet.folder());
    gateway.launch(TORC.as_ref(), &[format!("--join={}", fleet[0].peer)]).unwrap();
    let has_joined = || gateway.read_log().unwrap().contains("belongs to a ring");
    eventually(async || has_joined().then_some(()).ok_or("the gateway has not joined".into())).await;

    gateway.signal(Signal::SIGHUP).unwrap();
    fleet.running().for_each(|node| node.signal(Signal::SIGHUP));
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
    assert!(!gateway.has_ended());
}
