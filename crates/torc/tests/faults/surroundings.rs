//! A node goes on whatever its machine does to its log or its boot token, and says when a setting cannot apply.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use nix::fcntl::OFlag;

use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::{free_ports, torc};

fn token_of(data: &Path) -> Option<PathBuf> {
    let folder = data.canonicalize().unwrap();
    let files = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
    let mut tokens = files.filter(|file| file.file_name().unwrap().as_encoded_bytes().starts_with(b"torc-"));
    tokens
        .find(|file| fs::read(file).is_ok_and(|bytes| bytes.ends_with(folder.as_os_str().as_encoded_bytes())))
}

#[tokio::test]
async fn deleted_boot_tokens_are_put_back_so_that_a_bare_majority_can_restart() {
    let mut fleet = Fleet::found(5).await;
    fleet.running().for_each(|node| fs::remove_file(token_of(&node.data).unwrap()).unwrap());
    for node in fleet.running() {
        node.await_log("has been put back").await;
    }
    let receipts = Receipts::collect(&fleet).await;
    fleet.kill(0..5).await;
    (0..3).for_each(|number| fleet.start(number));
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_node_whose_log_is_not_read_joins_and_serves() {
    let fleet = Fleet::found(5).await;
    let (_unread, log) = io::pipe().unwrap();
    // A description of its own, so that the node's stays blocking.
    let mut filler = File::options();
    filler.write(true).custom_flags(OFlag::O_NONBLOCK.bits());
    let mut filler = filler.open(format!("/proc/self/fd/{}", log.as_raw_fd())).unwrap();
    while filler.write(b"\n").is_ok() {}

    let port = free_ports(2);
    let line =
        format!("node --listen 127.0.0.1:{port} --client 127.0.0.1:{} --join {}", port + 1, fleet[0].peer);
    let mut node = tokio::process::Command::from(torc());
    node.args(line.split(' ')).arg("--data").arg(fleet.folder().join("mute"));
    let _node = node.stderr(log).kill_on_drop(true).spawn().unwrap();
    let browser = reqwest::Client::builder().timeout(std::time::Duration::from_secs(2)).build().unwrap();
    eventually(async || {
        let health = browser.get(format!("http://127.0.0.1:{}/health", port + 1)).send().await;
        health.and_then(|health| health.error_for_status()).map(drop).map_err(|error| error.to_string())
    })
    .await;
}

#[tokio::test]
async fn a_member_says_that_its_number_of_replicas_has_no_effect() {
    let mut fleet = Fleet::found(5).await;
    fleet.kill([4]).await;
    fleet[4].start(&["--replicas=7".into()]);
    fleet[4].await_log("replicas = 7 has no effect: this ring was founded with 5").await;
}

/// Five members and a spare are at one site. Then `node` starts with an invitation that names none, on a folder that lacks the
/// record of it, as those of disk format 11 do.
async fn upgrade_without_naming_the_site(node: usize) {
    let mut fleet = Fleet::without_nodes(&[]);
    fleet.authority("create");
    for number in 0..6 {
        fleet.prepare();
        fleet.authority(&format!("invite node{number} --site north --join {}", fleet[0].peer));
        fleet.start(number);
        if number >= 4 {
            fleet.await_whole().await;
        }
    }
    fleet.kill([node]).await;
    fs::remove_file(fleet[node].data.join("SURROUNDINGS")).unwrap();
    fleet.authority(&format!("invite node{node} --join {}", fleet[0].peer));
    fleet.start(node);
    fleet.await_whole().await;
    let status = fleet.status();
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    assert!(nodes.all(|node| node["site"] == "north"), "the site is forgotten: {status:#}");
}

#[tokio::test]
async fn a_member_keeps_its_site_through_an_upgrade() {
    upgrade_without_naming_the_site(4).await;
}

/// An open bug: it is in no view (`journal/bugs/renewal-dropped-the-site.md`).
#[tokio::test]
#[should_panic(expected = "the site is forgotten")]
async fn a_spare_keeps_its_site_through_an_upgrade() {
    upgrade_without_naming_the_site(5).await;
}

#[tokio::test]
async fn a_node_stays_at_its_site_if_its_renewed_invitation_names_none() {
    let mut fleet = Fleet::found_with_tls(5).await;
    for (flags, site) in [("--site north", "north"), ("", "north"), ("--site south", "south")] {
        fleet.kill([4]).await;
        fleet.authority(format!("invite node4 {flags}").trim());
        fleet.start(4);
        fleet.await_whole().await;
        let status = fleet.status();
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        assert!(nodes.any(|node| node["site"] == site), "{status:#}");
    }
}
