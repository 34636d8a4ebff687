//! What `torc join` writes, what it refuses, and how a node comes by its site.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::install::donor::succeed;
use crate::support::fleet::Fleet;
use crate::support::{free_ports, torc};

fn torc_in(folder: &Path, line: &str) -> Command {
    let mut command = torc();
    command.args(line.split(' ')).current_dir(folder);
    command
}

fn assert_refused(folder: &Path, line: &str, complaint: &str) {
    let output = torc_in(folder, line).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "torc {line}: {said}");
}

/// A folder with an authority, and an invitation for each of these lines.
fn invitations(lines: &[&str]) -> TempDir {
    let folder = TempDir::new().unwrap();
    succeed(&mut torc_in(folder.path(), "authority create"));
    for line in lines {
        succeed(&mut torc_in(folder.path(), &format!("authority invite {line}")));
    }
    folder
}

fn join_on_free_ports() -> String {
    let port = free_ports(2);
    format!("join --dir home --listen 127.0.0.1:{port} --client 127.0.0.1:{}", port + 1)
}

#[test]
fn bad_input_changes_nothing() {
    let folder = invitations(&[
        "good --site north --join 127.0.0.1:1",
        "distant --site north --join 192.0.2.1:2380",
        "siteless --join 127.0.0.1:1",
        "seedless --site north",
        "expired --site north --join 127.0.0.1:1 --valid-for 0s",
    ]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = listener.local_addr().unwrap();
    let (join, port) = (join_on_free_ports(), free_ports(2));
    for (line, complaint) in [
        (format!("{join} missing"), "cannot use missing"),
        (format!("{join} torc-authority/ca.crt"), "not an invitation"),
        (format!("{join} siteless.invitation"), "give --site"),
        (format!("{join} seedless.invitation"), "names no node to join"),
        (format!("{join} expired.invitation"), "has expired"),
        (format!("{join} good.invitation --advertise 0.0.0.0:2380"), "can be dialled"),
        (format!("{join} good.invitation --advertise [::1]:2380"), "IPv6"),
        (format!("{join} good.invitation --advertise localhost"), "HOST:PORT"),
        (format!("{join} good.invitation --max-data-gib 0"), "--max-data-gib"),
        (format!("{join} distant.invitation"), "--listen is the loopback address"),
        (
            format!(
                "join distant.invitation --dir home --advertise 127.0.0.1:1 --listen 0.0.0.0:{port} --client 0.0.0.0:{}",
                port + 1
            ),
            "--advertise is the loopback address",
        ),
        (format!("join good.invitation --dir home --listen {taken}"), "cannot listen"),
        (
            "node --invitation siteless.invitation --data home --listen 127.0.0.1:0 --client 127.0.0.1:0"
                .into(),
            "give --site",
        ),
        ("authority invite bad --out home --site north\njoin".into(), "one line"),
    ] {
        assert_refused(folder.path(), &line, complaint);
        assert!(!folder.path().join("home").exists(), "torc {line} left something behind");
    }
}

#[test]
fn what_is_allowed_but_probably_a_mistake_gets_a_warning() {
    let folder = invitations(&["alice --site north --join 127.0.0.1:1"]);
    let join = format!("{} alice.invitation --replace", join_on_free_ports());
    let warnings = |line: &str| {
        let output = torc_in(folder.path(), line).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(warnings(&format!("{join} --site north")), "");
    assert!(warnings(&format!("{join} --site nroth")).contains("is for the site north"));
    assert!(warnings(&format!("{join} --max-data-gib 1000000")).contains("needs 2000002 GiB"));
    assert!(warnings("authority invite bob --site north").contains("without --join"));
}

#[test]
fn an_earlier_join_is_replaced_only_on_request_and_only_for_the_same_ring() {
    let folder = invitations(&["alice --site north --join localhost:1"]);
    let folder = folder.path();
    let settings = || fs::read_to_string(folder.join("home/torc.toml")).unwrap();
    let join = format!("{} alice.invitation", join_on_free_ports());
    assert!(succeed(&mut torc_in(folder, &join)).contains("torc node --config /"));
    let first = settings();
    fs::write(folder.join("home/data/FORMAT"), "").unwrap();

    let changed = format!("{join} --site south --advertise localhost:12380 --max-data-gib 30");
    assert_refused(folder, &changed, "--replace");
    assert_eq!(settings(), first);
    succeed(&mut torc_in(folder, &format!("{changed} --replace")));
    for line in [r#"site = "south""#, r#"advertise = "localhost:12380""#, "max-data-gib = 30"] {
        assert!(settings().contains(line), "{}", settings());
    }
    assert!(folder.join("home/data/FORMAT").exists());

    fs::write(folder.join("home/torc.toml"), settings() + "history-secs = 900\nfound = true\n").unwrap();
    assert!(succeed(&mut torc_in(folder, &format!("{join} --replace"))).contains("history-secs = 900"));
    for line in [r#"site = "north""#, "max-data-gib = 30", "history-secs = 900"] {
        assert!(settings().contains(line), "{}", settings());
    }
    assert!(!settings().contains("found = "), "{}", settings());

    let other_ring = invitations(&["alice --site north --join localhost:1"]);
    fs::copy(other_ring.path().join("alice.invitation"), folder.join("alice.invitation")).unwrap();
    assert_refused(folder, &format!("{join} --replace"), "another ring");
}

#[test]
fn a_data_folder_that_was_moved_by_hand_outlasts_a_replacement() {
    let folder = invitations(&["alice --site north --join localhost:1"]);
    let (folder, join) = (folder.path(), format!("{} alice.invitation", join_on_free_ports()));
    let settings = || fs::read_to_string(folder.join("home/torc.toml")).unwrap();
    succeed(&mut torc_in(folder, &join));
    fs::write(folder.join("home/torc.toml"), settings().replace("home/data", "larger-disk")).unwrap();
    // That disk is not mounted, and an old copy has been left behind.
    fs::write(folder.join("home/data/FORMAT"), "").unwrap();
    succeed(&mut torc_in(folder, &format!("{join} --replace")));
    assert!(settings().contains("larger-disk"), "{}", settings());
}

#[tokio::test]
async fn a_node_takes_its_site_from_its_invitation_unless_it_is_given_one() {
    let mut fleet = Fleet::found_with_tls(5).await;
    fleet.kill([3, 4]).await;
    fleet.authority(&format!("invite node3 node4 --site north --join {}", fleet[0].peer));
    fleet.start(3);
    let invitation = format!("--invitation={}", fleet[4].invitation.display());
    fleet[4].start(&[invitation, "--site=south".into()]);
    fleet.await_whole().await;

    let status = fleet.status();
    for (host, site) in [("node3", "north"), ("node4", "south")] {
        let node = status["nodes"].as_array().unwrap().iter().find(|node| node["host"] == host).unwrap();
        assert_eq!(node["site"], site);
    }
}

#[tokio::test]
async fn a_node_that_joins_in_plain_text_without_a_site_says_so() {
    let fleet = Fleet::found(5).await;
    assert!(fleet[1].log().contains("no site was given"), "{}", fleet[1].log());
}

#[tokio::test]
async fn another_ring_is_refused_although_the_installed_invitation_is_gone() {
    let mut fleet = crate::support::fleet::Fleet::found_with_tls(5).await;
    fleet.kill([4]).await;
    let folder = invitations(&["alice --site north --join localhost:1"]);
    fs::create_dir(folder.path().join("home")).unwrap();
    std::os::unix::fs::symlink(&fleet[4].data, folder.path().join("home/data")).unwrap();
    let join = format!("{} alice.invitation --replace", join_on_free_ports());
    assert_refused(folder.path(), &join, "another ring");
}

#[test]
fn a_replacement_checks_new_ports_keeps_a_chosen_host_and_follows_a_moved_folder() {
    let folder = invitations(&["alice bob --site north --join localhost:1"]);
    let (folder, join) = (folder.path(), join_on_free_ports());
    let settings = |dir| fs::read_to_string(folder.join(dir).join("torc.toml")).unwrap();
    succeed(&mut torc_in(folder, &format!("{join} alice.invitation")));
    let other = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = other.local_addr().unwrap();
    assert_refused(
        folder,
        &format!("join alice.invitation --dir home --replace --listen {taken}"),
        "cannot listen",
    );

    succeed(&mut torc_in(folder, &format!("{join} bob.invitation --replace")));
    assert!(settings("home").contains(r#"host = "bob""#));
    fs::write(folder.join("home/torc.toml"), settings("home").replace(r#""bob""#, r#""attic""#)).unwrap();
    fs::write(folder.join("home/data/FORMAT"), "").unwrap();
    fs::rename(folder.join("home"), folder.join("moved")).unwrap();
    succeed(&mut torc_in(folder, &format!("{} bob.invitation --replace", join.replace("home", "moved"))));
    assert!(settings("moved").contains(r#"host = "attic""#) && settings("moved").contains("moved/data"));
    assert!(!folder.join("home").exists());
}
