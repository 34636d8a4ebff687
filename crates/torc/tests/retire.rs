//! `torc retire`, on rings that clients are writing to.

use std::fs::{self, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;
use torc_cluster::Process;

use crate::copy::lines;
use crate::support::fleet::{Fleet, eventually, fresh_loopback_ip};
use crate::support::receipts::Receipts;
use crate::support::{TORC, said_by, torc};

/// With TLS, `client` names the certificate.
fn command(fleet: &Fleet, client: Option<&str>, line: &str) -> Command {
    let mut command = torc();
    command.current_dir(fleet.folder()).args(line.split(' ')).arg(format!("--endpoint={}", fleet.endpoint()));
    if let Some(name) = client {
        command.args(["--cacert=ca.crt".into(), format!("--cert={name}.crt"), format!("--key={name}.key")]);
    }
    command
}

fn load(fleet: &Fleet, client: Option<&str>, keys: usize) {
    fs::write(fleet.folder().join("lines"), lines(0..keys, 1000)).unwrap();
    said_by(&mut command(fleet, client, "import lines")).unwrap();
}

fn report_of(fleet: &Fleet, number: usize) -> Value {
    let nodes = fleet.status()["nodes"].as_array().cloned().unwrap_or_default();
    nodes.into_iter().find(|node| node["host"] == format!("node{number}")).unwrap_or_default()
}

async fn await_leave(fleet: &Fleet, number: usize) {
    eventually(async || {
        let report = report_of(fleet, number);
        (report["leaving"] == true).then_some(()).ok_or(format!("it is not leaving: {report}"))
    })
    .await
}

async fn assert_has_left(fleet: &mut Fleet, number: usize) {
    assert!(fleet[number].ended().await.success());
    assert_eq!(fs::read_dir(fleet[number].data.join("store")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_site_is_emptied_under_load_through_one_of_its_own_nodes_although_another_dies() {
    let mut fleet = Fleet::without_nodes(&["--segment-kib=64"]);
    for number in 0..9 {
        fleet.prepare();
        fleet.start_with(number, &[format!("--site=site{}", number % 3)]);
    }
    fleet.await_whole().await;
    load(&fleet, None, 500);
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&fleet);
    receipts.await_more().await;

    let said = said_by(&mut command(&fleet, None, "retire --site site0")).unwrap_err();
    assert!(said.contains("fewer than three sites") && said.contains("not confirmed"), "{said}");
    assert_eq!(report_of(&fleet, 0)["leaving"], false);

    let log = fleet.folder().join("retire.log");
    let mut retire = Process::spawn(&mut command(&fleet, None, "retire --site site0 --yes"), &log).unwrap();
    fleet[3].await_log("has retired this node").await;
    fleet.kill([3]).await;
    let outcome =
        eventually(async || retire.try_wait().unwrap().ok_or(fs::read_to_string(&log).unwrap())).await;
    let said = fs::read_to_string(&log).unwrap();
    assert!(outcome.success() && said.contains("Replicas still to move"), "{said}");
    for number in [0, 6] {
        assert_has_left(&mut fleet, number).await;
    }
    writers.shutdown().await;
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn only_an_admin_retires_a_node_of_which_only_the_peer_port_is_open_and_never_too_many() {
    let mut fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify operator --role admin");
    fleet.authority("certify website --role read-write");
    let hidden = fleet.prepare();
    fleet[hidden].advertised_client = Some(SocketAddr::from((fresh_loopback_ip(), 1)));
    fleet.start(hidden);
    fleet.await_meeting().await;
    load(&fleet, Some("website"), 100);

    for (client, line, refusal) in [
        ("website", "retire node5 --yes", "needs an admin's certificate"),
        ("operator", "retire node4 node5 --yes", "each key needs 5 nodes, and only 4 would stay"),
        ("operator", "retire node5 node9 --yes", r#"no node that answers is called "node9""#),
        ("operator", "retire node5 --site south --yes", r#"no node that answers is at the site "south""#),
        ("operator", "retire --yes", "name the nodes"),
    ] {
        let said = said_by(&mut command(&fleet, Some(client), line)).unwrap_err();
        assert!(said.contains(refusal), "{line}: {said}");
    }
    assert!(fleet.running().all(|node| !node.log().contains("handing over")));

    assert_eq!(report_of(&fleet, hidden)["client_reachable"], false);
    said_by(&mut command(&fleet, Some("operator"), "retire node5 --yes")).unwrap();
    assert_has_left(&mut fleet, hidden).await;
    // Its peers still remember it as leaving, also once it is back under a new id.
    for _ in 0..2 {
        fleet.await_whole().await;
        let said = said_by(&mut command(&fleet, Some("operator"), "retire --cancel")).unwrap();
        assert!(said.contains("No node is leaving"), "{said}");
        if !fleet[hidden].is_running() {
            fleet.start(hidden);
        }
    }
}

/// Its one segment takes half a minute to copy. Gives a member, the spare, and the command that is retiring the former.
async fn in_a_slow_leave() -> (Fleet, usize, usize, Process) {
    let mut fleet = Fleet::found_with_tls_and(5, &["--copy-mib-per-second=1"]).await;
    fleet.authority("certify operator --role admin");
    load(&fleet, Some("operator"), 30_000);
    fleet.add();
    fleet.await_meeting().await;
    let mut retire = command(&fleet, Some("operator"), "retire node4 --yes");
    let retire = Process::spawn(&mut retire, &fleet.folder().join("retire.log")).unwrap();
    await_leave(&fleet, 4).await;
    (fleet, 4, 5, retire)
}

async fn assert_says_it_has_stayed(fleet: &Fleet, mut retire: Process) {
    let said = || fs::read_to_string(fleet.folder().join("retire.log")).unwrap();
    let outcome = eventually(async || retire.try_wait().unwrap().ok_or_else(said)).await;
    assert!(!outcome.success() && said().contains("still in the ring"), "{}", said());
}

#[tokio::test]
async fn a_retirement_can_be_cancelled_but_an_owners_sigterm_cannot() {
    let (fleet, leaver, _, retire) = in_a_slow_leave().await;
    let id = report_of(&fleet, leaver)["id"].take();
    let said = said_by(&mut command(&fleet, Some("operator"), "retire --cancel")).unwrap();
    assert!(said.contains("node4") && said.contains("stays"), "{said}");
    assert_says_it_has_stayed(&fleet, retire).await;
    let report = report_of(&fleet, leaver);
    assert!(report["id"] == id && report["leaving"] == false, "{report}");
    fleet.await_whole().await;

    fleet[leaver].signal(Signal::SIGTERM);
    await_leave(&fleet, leaver).await;
    let said = said_by(&mut command(&fleet, Some("operator"), "retire --cancel node4")).unwrap_err();
    assert!(said.contains("it has had SIGTERM"), "{said}");
}

#[tokio::test]
async fn a_retired_node_goes_on_serving_if_the_only_one_that_could_take_over_dies() {
    let (mut fleet, leaver, spare, retire) = in_a_slow_leave().await;
    fleet.kill([spare]).await;
    assert_says_it_has_stayed(&fleet, retire).await;
    assert!(fleet.await_members().await.contains(&leaver));
}

#[tokio::test]
async fn a_cancellation_fails_if_the_leaver_is_silent() {
    let (fleet, leaver, _, _retire) = in_a_slow_leave().await;
    // Peers hear of a leave with the next probes.
    tokio::time::sleep(Duration::from_secs(2)).await;
    fleet[leaver].signal(Signal::SIGSTOP);
    let said = said_by(&mut command(&fleet, Some("operator"), "retire --cancel")).unwrap_err();
    assert!(said.contains(r#""node4": it does not answer"#), "{said}");
}

#[tokio::test]
async fn a_site_is_not_called_retired_while_a_node_that_was_silent_serves_there() {
    let mut fleet = Fleet::without_nodes(&[]);
    for site in ["a", "a", "a", "b", "b", "b", "c", "c"] {
        let number = fleet.prepare();
        fleet.start_with(number, &[format!("--site={site}")]);
    }
    fleet.await_whole().await;
    fleet[7].signal(Signal::SIGSTOP);
    let log = fleet.folder().join("retire.log");
    let retire = Process::spawn(&mut command(&fleet, None, "retire --site c --yes"), &log).unwrap();
    fleet[6].await_log("has retired this node").await;
    fleet[7].signal(Signal::SIGCONT);
    assert_says_it_has_stayed(&fleet, retire).await;
    said_by(&mut command(&fleet, None, "retire --site c --yes")).unwrap();
    assert_has_left(&mut fleet, 7).await;
}

/// Its last two nodes share the host `shared`, and the very last is paused.
async fn with_a_silent_node_on_a_shared_host() -> Fleet {
    let mut fleet = Fleet::found(5).await;
    for _ in 0..2 {
        let number = fleet.prepare();
        fleet.start_with(number, &["--host=shared".into()]);
    }
    fleet.await_whole().await;
    fleet[6].signal(Signal::SIGSTOP);
    fleet
}

#[tokio::test]
async fn a_host_is_not_called_retired_while_one_of_its_nodes_has_not_been_told() {
    let mut fleet = with_a_silent_node_on_a_shared_host().await;
    let said = said_by(&mut command(&fleet, None, "retire shared --yes")).unwrap_err();
    assert!(said.contains("so they were not told") && !said.contains("They have left"), "{said}");
    assert_has_left(&mut fleet, 5).await;
}

#[tokio::test]
async fn a_cancellation_fails_for_a_silent_node_of_whose_leave_no_peer_would_have_heard() {
    let fleet = with_a_silent_node_on_a_shared_host().await;
    for line in ["retire --cancel", "retire --cancel shared"] {
        let said = said_by(&mut command(&fleet, None, line)).unwrap_err();
        assert!(said.contains(r#""shared": it does not answer"#), "{line}: {said}");
    }
    said_by(&mut command(&fleet, None, "retire --cancel node1")).unwrap();
}

#[tokio::test]
async fn a_container_outlasts_its_retired_node_so_that_it_is_not_restarted() {
    const ENTRYPOINT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/container-entrypoint");
    let mut fleet = Fleet::found(5).await;
    let (number, program) = (fleet.prepare(), fleet.folder().join("container"));
    let folder_of_torc = Path::new(TORC).parent().unwrap().display();
    fs::write(&program, format!("#!/bin/sh\nPATH='{folder_of_torc}':$PATH exec '{ENTRYPOINT}' \"$@\"\n"))
        .unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    fleet[number].program = Some(program);
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        fleet.start(number);
        fleet.await_whole().await;
        assert!(fleet[number].stop(signal).await.success(), "{signal}");
    }
    assert_eq!(fs::read_dir(fleet[number].data.join("store")).unwrap().count(), 0);

    fleet.start(number);
    fleet.await_whole().await;
    said_by(&mut command(&fleet, None, "retire node5 --yes")).unwrap();
    fleet[number].await_log("is not started again").await;
    assert!(fleet[number].reap().unwrap().is_none());
    assert!(fleet[number].stop(Signal::SIGINT).await.success());
}
