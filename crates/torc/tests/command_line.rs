//! A wrong command line gets a clear error, and leaves nothing behind.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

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
fn wrong_flags() {
    let dir = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = listener.local_addr().unwrap();
    for (line, complaint) in [
        (NODE, "--found to start a new ring"),
        (&format!("{NODE} --found --join 127.0.0.1:1"), "cannot be used with"),
        (&format!("{NODE} --found --replicas 4"), "3, 5 or 7"),
        (&format!("{NODE} --found --suspect-rate 1.5"), "from 0 to 1"),
        (&format!("{NODE} --join 192.0.2.1:2380"), "--insecure"),
        (&format!("{NODE} --join [::1]:2380"), "IPv6"),
        ("node --data data --listen 0.0.0.0:0 --client 127.0.0.1:0 --found --insecure", "cannot dial"),
        (&format!("node --data data --listen 127.0.0.1:0 --client {taken} --found"), "cannot listen"),
        (&format!("{NODE} --found --advertise 192.0.2.1:2380"), "--insecure"),
        (&format!("{NODE} --found --advertise 0.0.0.0:2380"), "not an address that can be dialled"),
        (&format!("{NODE} --found --advertise 127.0.0.1:0"), "not an address that can be dialled"),
        (&format!("{NODE} --found --advertise localhost"), "HOST:PORT"),
        (&format!("{NODE} --found --advertise-client localhost:0"), "not an address that can be dialled"),
        ("status --endpoint 127.0.0.1:1,127.0.0.1:2", "no torc node answers at 127.0.0.1:2"),
        ("status --endpoint 127.0.0.1:1,,127.0.0.1:2", "HOST:PORT"),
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

#[test]
fn unusable_data_folders() {
    let dir = tempfile::tempdir().unwrap();
    let line = "node --data . --listen 127.0.0.1:0 --client 127.0.0.1:0 --found";
    fs::write(dir.path().join("notes.txt"), "").unwrap();
    assert_refused(dir.path(), line, "something other than torc's data");

    let holder = fs::File::open(dir.path()).unwrap();
    holder.lock().unwrap();
    assert_refused(dir.path(), line, "another process is using it");
}

#[test]
fn up_starts_no_node_while_one_of_its_ports_is_taken() {
    let (dir, base) = (tempfile::tempdir().unwrap(), crate::support::free_ports(10));
    let _other_ring = TcpListener::bind(("127.0.0.1", base + 9)).unwrap();
    assert_refused(dir.path(), &format!("up --data . --nodes 5 --base-port {base}"), "cannot listen");
}
