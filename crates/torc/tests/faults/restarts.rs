//! A node with data comes through every kind of restart, although its surroundings have gone bad while it ran.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use torc_cluster::NOT_HANDED_OVER;
use torc_storage::{DiskStore, Folder};

use crate::support::fleet::{Fleet, Node, eventually};
use crate::support::torc;

/// The commands use the invitation of node 0.
const VICTIM: usize = 1;
const OPERATOR: &str = "--cacert=ca.crt --cert=operator.crt --key=operator.key";

fn settings_of(node: &Node) -> PathBuf {
    node.data.with_extension("toml")
}

fn start_victim(fleet: &mut Fleet) {
    let flag = format!("--config={}", settings_of(&fleet[VICTIM]).display());
    fleet[VICTIM].start(&[flag]);
}

/// Returns once every replica has it.
async fn write_large_value(fleet: &Fleet) {
    fleet.authority("certify operator --role admin");
    let value = String::from_iter((0..100_000).map(|_| rand::random_range('0'..='z')));
    let (mut put, mut verify) = (Command::new("etcdctl"), torc());
    put.args([&format!("--endpoints=https://{}", fleet.endpoint()), "put", "key", &value]);
    verify.args(["verify", &format!("--endpoint={}", fleet.endpoint())]);
    for mut command in [put, verify] {
        command.args(OPERATOR.split(' ')).current_dir(fleet.folder());
        eventually(async || {
            let output = command.output().unwrap();
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        })
        .await;
    }
}

/// The victim is stopped, with its rows in files. Its next run depends on two names, an invitation and a file of settings.
async fn with_stopped_victim() -> Fleet {
    let mut fleet = Fleet::found_with_tls(5).await;
    write_large_value(&fleet).await;
    let (hosts, seed) = (fleet.folder().join("hosts"), fleet[0].peer);
    let node = &mut fleet[VICTIM];
    node.stop(Signal::SIGINT).await;
    drop(DiskStore::open(Folder::claim(&node.data).unwrap()).unwrap());
    fs::write(&hosts, format!("{} own.test\n{} seed.test\n", node.peer.ip(), seed.ip())).unwrap();
    let settings = format!(
        "advertise = 'own.test:{}'\nadvertise-client = 'own.test:{}'\njoin = 'seed.test:{}'\ninvitation = {:?}\n",
        node.peer.port(),
        node.client.port(),
        seed.port(),
        node.invitation
    );
    fs::write(settings_of(node), settings).unwrap();
    node.hosts = Some(hosts);
    fleet
}

async fn await_run(node: &Node, number: usize) {
    let runs = || node.log().matches("listening").count();
    eventually(async || (runs() >= number).then_some(()).ok_or(format!("run {number} has not begun"))).await
}

fn spoil_names_and_invitation(node: &Node) {
    fs::write(node.hosts.as_ref().unwrap(), "0.0.0.0 seed.test\n").unwrap();
    fs::write(&node.invitation, "-----BEGIN CERT").unwrap();
}

/// Beyond what parity can mend, so that the scrub restarts the node.
fn damage_values(node: &Node) {
    let files = fs::read_dir(node.data.join("store")).unwrap().map(|file| file.unwrap().path());
    for path in files.filter(|file| file.extension().is_some_and(|it| it == "values")) {
        let Ok(file) = fs::File::options().write(true).open(path) else { continue };
        file.write_all_at(&vec![0x55; file.metadata().unwrap().len() as usize], 0).unwrap();
    }
}

#[tokio::test]
async fn a_killed_node_starts_without_its_names_and_its_invitation() {
    let mut fleet = with_stopped_victim().await;
    start_victim(&mut fleet);
    fleet.await_whole().await;
    spoil_names_and_invitation(&fleet[VICTIM]);
    fleet.kill([VICTIM]).await;
    start_victim(&mut fleet);
    fleet.await_whole().await;
    fleet[VICTIM].await_log("cannot use the seed seed.test").await;
    fleet[VICTIM].await_log("keeps its old certificate").await;
}

#[tokio::test]
async fn a_node_with_data_waits_for_a_name_that_it_has_never_resolved() {
    let mut fleet = with_stopped_victim().await;
    let hosts = fleet[VICTIM].hosts.clone().unwrap();
    let names = fs::read(&hosts).unwrap();
    fs::write(&hosts, "").unwrap();
    start_victim(&mut fleet);
    fleet[VICTIM].await_log("cannot look up own.test").await;
    assert_eq!(fleet[VICTIM].stop(Signal::SIGTERM).await.code(), Some(NOT_HANDED_OVER));
    start_victim(&mut fleet);
    let failures = || fleet[VICTIM].log().matches("cannot look up own.test").count();
    eventually(async || (failures() == 2).then_some(()).ok_or("it has not tried again".into())).await;
    fs::write(&hosts, names).unwrap();
    fleet.await_whole().await;
}

#[tokio::test]
async fn a_recovery_keeps_a_node_whose_names_and_invitation_have_gone_bad() {
    let mut fleet = with_stopped_victim().await;
    start_victim(&mut fleet);
    fleet.await_whole().await;
    spoil_names_and_invitation(&fleet[VICTIM]);
    fleet.give_up(2..5, OPERATOR).await;
    fleet.await_whole().await;
    assert!(fleet.await_members().await.contains(&VICTIM));
}

#[tokio::test]
async fn a_restart_for_damage_needs_no_name_no_invitation_and_no_file_of_settings() {
    let mut fleet = with_stopped_victim().await;
    start_victim(&mut fleet);
    let node = &fleet[VICTIM];
    await_run(node, 2).await;
    spoil_names_and_invitation(node);
    fs::write(settings_of(node), "half an edit").unwrap();
    damage_values(node);
    await_run(node, 3).await;
    fleet.await_whole().await;
}

#[tokio::test]
async fn a_restart_for_damage_does_not_forget_sigterm() {
    let mut fleet = with_stopped_victim().await;
    start_victim(&mut fleet);
    let node = &mut fleet[VICTIM];
    await_run(node, 2).await;
    // The scrub is due, and the signals pending, when the node wakes.
    node.signal(Signal::SIGSTOP);
    damage_values(node);
    tokio::time::sleep(Duration::from_secs(5)).await;
    node.signal(Signal::SIGHUP);
    node.signal(Signal::SIGTERM);
    node.signal(Signal::SIGCONT);
    assert_eq!(node.ended().await.code(), Some(NOT_HANDED_OVER), "a ring of five has no spare");
}
