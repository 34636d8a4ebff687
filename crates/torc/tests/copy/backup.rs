use std::fs;
use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::copy::{bank, contents, revision_in, run};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

async fn await_bytes_in(folder: &Path, bytes: u64) {
    let size = |file: fs::DirEntry| file.metadata().map_or(0, |it| it.len());
    let written = || fs::read_dir(folder).unwrap().flatten().map(size).sum::<u64>();
    eventually(async || (written() >= bytes).then_some(()).ok_or("the backup does not grow".into())).await;
}

/// Ten megabytes at one a second take more than three history windows.
#[tokio::test]
async fn a_slow_backup_is_one_instant_while_money_moves_and_nodes_die() {
    let mut source = Fleet::found_with(7, &["--history-secs=3", "--segment-kib=1024"]).await;
    bank::open(source.endpoint()).await;
    let _tellers = JoinSet::from_iter(source.running().map(|node| bank::keep_transferring(node.client)));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("bank").display().to_string();

    let arguments = ["backup", &file, "--compression=0", "--mib-per-second=1", "--parallel=2"];
    let (said, ()) = tokio::join!(run(source[0].client, &arguments), async {
        await_bytes_in(folder.path(), 1 << 20).await;
        source.kill([0]).await;
        source.add();
        await_bytes_in(folder.path(), 6 << 20).await;
        source.await_whole().await;
        source.kill([1]).await;
        source.start(1);
    });
    let revision = revision_in(&said.unwrap());
    let then = contents(source.endpoint(), revision).await;
    assert!(then != contents(source.endpoint(), 0).await, "no money has moved");
    drop(source);

    // The restore loses a node too, with transactions in flight.
    let mut target = Fleet::found(5).await;
    let (arguments, watched) = (["restore", &file, "--parallel=4"], target[1].client);
    let (said, ()) = tokio::join!(run(target[0].client, &arguments), async {
        while contents(watched, 0).await.is_empty() {}
        target.kill([0]).await;
    });
    assert!(!said.unwrap().contains("other values"));
    let restored = contents(target.endpoint(), 0).await;
    bank::assert_balanced(&restored);
    assert!(restored == then, "the copy is not the ring as of its revision");
}

#[tokio::test]
async fn a_ring_that_gives_no_instant_in_time_is_backed_up_at_a_consistent_cut() {
    let source = Fleet::found_with(5, &["--segment-kib=1024"]).await;
    bank::open(source.endpoint()).await;
    let _tellers = JoinSet::from_iter(source.running().map(|node| bank::keep_transferring(node.client)));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("bank").display().to_string();

    source.nodes[2..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
    let mut command = Command::from(torc());
    command.args(["backup", &file, &format!("--endpoint={}", source.endpoint())]);
    let mut backup = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut remarks = BufReader::new(backup.stderr.take().unwrap()).lines();
    assert!(remarks.next_line().await.unwrap().unwrap().contains("consistent cut"));
    source.nodes[2..].iter().for_each(|node| node.signal(Signal::SIGCONT));
    assert!(backup.wait().await.unwrap().success());
    drop(source);

    let target = Fleet::found(5).await;
    run(target.endpoint(), &["restore", &file]).await.unwrap();
    bank::assert_balanced(&contents(target.endpoint(), 0).await);
}
