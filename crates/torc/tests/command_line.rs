//! A wrong command line gets a clear error, and leaves nothing behind.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::{Ring, said_by, torc};

const FOUND: &str = "found --data data --listen 127.0.0.1:0 --client 127.0.0.1:0";
const NODE: &str = "node --data data --listen 127.0.0.1:0 --client 127.0.0.1:0";

fn assert_refused(folder: &Path, line: &str, complaint: &str) {
    let entries = || fs::read_dir(folder).unwrap().count();
    let before = entries();
    let output = Command::new(env!("CARGO_BIN_EXE_torc")).args(line.split(' ')).current_dir(folder).output();
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)) && said.contains(complaint), "torc {line}: {said}");
    assert_eq!(entries(), before, "torc {line} left something behind");
}

#[test]
fn a_space_in_a_list_of_endpoints_or_before_utc_is_understood() {
    let said = |arguments: &[&str]| said_by(torc().args(arguments)).unwrap_err();
    assert!(said(&["status", "--endpoint", "127.0.0.1:1, 127.0.0.1:2"]).contains("answers at 127.0.0.1:2"));
    assert!(said(&["status", "--endpoint", "127.0.0.1:1, https://127.0.0.1:2"]).contains("asks for TLS"));
    let restore =
        said(&["restore", "missing", "--until", "2027-01-09 23:15:49 UTC", "--endpoint", "127.0.0.1:1"]);
    assert!(!restore.contains("--until <TIME>"), "{restore}");
}

#[test]
fn wrong_flags() {
    let dir = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = listener.local_addr().unwrap();
    let endpoints = dir.path().join("endpoints");
    fs::write(&endpoints, "https://127.0.0.1:1\n").unwrap();
    for (line, complaint) in [
        (NODE, "run `torc found` once"),
        (&format!("{NODE} --found"), "no longer a setting"),
        (&format!("{NODE} --found --join 127.0.0.1:1"), "run `torc found` once"),
        (&format!("{FOUND} --replicas 4"), "3, 5 or 7"),
        (&format!("{NODE} --site a\x1b[2J"), "control characters"),
        (&format!("{NODE} --host a\x1b[2J"), "control characters"),
        (&format!("{FOUND} --suspect-rate 1.5"), "from 0 to 1"),
        (&format!("{NODE} --join 192.0.2.1:2380"), "--insecure"),
        (&format!("{NODE} --join [::1]:2380"), "IPv6"),
        (&format!("{FOUND} --advertise 192.0.2.1:2380"), "--insecure"),
        (
            "node --data data --listen 0.0.0.0:0 --client 127.0.0.1:0 --join 127.0.0.1:1 --insecure",
            "cannot dial",
        ),
        ("found --data data --listen 0.0.0.0:0 --client 127.0.0.1:0 --insecure", "cannot dial"),
        (
            &format!("node --data data --listen 127.0.0.1:0 --client {taken} --join 127.0.0.1:1"),
            "cannot listen",
        ),
        (&format!("{NODE} --join 127.0.0.1:1 --advertise 192.0.2.1:2380"), "--insecure"),
        (
            &format!("{NODE} --join 127.0.0.1:1 --advertise 0.0.0.0:2380"),
            "not an address that can be dialled",
        ),
        (&format!("{NODE} --join 127.0.0.1:1 --advertise 127.0.0.1:0"), "not an address that can be dialled"),
        (&format!("{NODE} --join 127.0.0.1:1 --advertise localhost"), "HOST:PORT"),
        (
            &format!("{NODE} --join 127.0.0.1:1 --advertise-client localhost:0"),
            "not an address that can be dialled",
        ),
        ("status --endpoint 127.0.0.1:1,127.0.0.1:2", "no torc node answers at 127.0.0.1:2"),
        ("status --endpoint 127.0.0.1:1,,127.0.0.1:2", "HOST:PORT"),
        ("status --endpoint 127.0.0.1:1,https://127.0.0.1:2", "asks for TLS"),
        ("import lines --endpoints HTTPS://127.0.0.1:1", "asks for TLS"),
        ("backup file --endpoint https://127.0.0.1:1", "asks for TLS"),
        ("safe-to-stop --endpoint 127.0.0.1:1 --via https://127.0.0.1:2", "asks for TLS"),
        ("bench --endpoints https://127.0.0.1:1", "asks for TLS"),
        (&format!("bench --endpoints-file {}", endpoints.display()), "asks for TLS"),
        ("import --from HTTPS://127.0.0.1:1 --endpoint 127.0.0.1:2", "needs --from-cacert"),
        ("status --endpoint grpcs://127.0.0.1:1", "http or https"),
        ("up --nodes 4", "at least 5 nodes"),
        ("status --endpoint 127.0.0.1:1", "no torc node answers"),
        ("status --endpoint http://localhost:1/", "no torc node answers at localhost:1:"),
        ("status --endpoint localhost", "HOST:PORT"),
        ("restore . --until 15:30", "a date and a time in UTC"),
        ("backup file --keep 30d", "--follow"),
    ] {
        assert_refused(dir.path(), line, complaint);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_report_of_another_shape_is_taken_for_another_release() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let line = format!("status --endpoint {}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "{}")).into_future());
    assert_refused(tempfile::tempdir().unwrap().path(), &line, "another release");
}

#[test]
fn unusable_data_folders() {
    for command in ["found", "node --join 127.0.0.1:1"] {
        let dir = tempfile::tempdir().unwrap();
        let line = format!("{command} --data . --listen 127.0.0.1:0 --client 127.0.0.1:0");
        fs::write(dir.path().join("notes.txt"), "").unwrap();
        assert_refused(dir.path(), &line, "something other than torc's data");

        let holder = fs::File::open(dir.path()).unwrap();
        holder.lock().unwrap();
        assert_refused(dir.path(), &line, "another process is using it");
    }
}

#[test]
fn up_starts_no_node_while_one_of_its_ports_is_taken() {
    let (dir, base) = (tempfile::tempdir().unwrap(), crate::support::free_ports(10));
    let _other_ring = TcpListener::bind(("127.0.0.1", base + 9)).unwrap();
    assert_refused(dir.path(), &format!("up --data . --nodes 5 --base-port {base}"), "cannot listen");
}

/// A shutdown sends SIGTERM to every process, in any order.
#[test]
fn a_shutdown_that_reaches_up_after_its_nodes_makes_none_of_them_leave() {
    assert_nodes_keep_their_places_after(Signal::SIGTERM);
}

#[test]
fn a_hangup_stops_the_nodes_of_up_in_their_places() {
    assert_nodes_keep_their_places_after(Signal::SIGHUP);
}

fn assert_nodes_keep_their_places_after(signal: Signal) {
    let ring = Ring::start(9);
    let launcher = ring.server.pid();
    let children = fs::read_to_string(format!("/proc/{launcher}/task/{launcher}/children")).unwrap();
    let nodes = Vec::from_iter(children.split_whitespace().map(|id| Pid::from_raw(id.parse().unwrap())));
    assert_eq!(nodes.len(), 9);
    nodes.iter().for_each(|&node| kill(node, signal).unwrap());
    sleep(Duration::from_secs(3));
    kill(launcher, signal).unwrap();
    while nodes.iter().any(|&node| kill(node, None).is_ok()) {
        sleep(Duration::from_millis(100));
    }
    let folders = fs::read_dir(ring.server.folder().join("ring")).unwrap().map(|entry| entry.unwrap().path());
    let logs = folders.filter_map(|path| fs::read_to_string(path).ok());
    assert_eq!(logs.filter(|log| log.contains("keeps its place in the ring")).count(), 9);
}
