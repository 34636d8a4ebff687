use std::fs;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;
use torc_etcd_api::pb::DeleteRangeRequest;
use torc_protocol::api::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::copy::taps::tapped_ring;
use crate::copy::{Contents, command, contents, run, run_with_input};
use crate::support::Ring;
use crate::support::client::{Client, Request, Transport, ZERO, put, txn};
use crate::support::fleet::eventually;

#[tokio::test]
async fn restores_only_a_whole_file_and_overwrites_nothing() {
    let ring = Ring::start(5);
    let (endpoint, folder) = (ring.endpoints[0], tempfile::tempdir().unwrap());
    let client = Client::new(endpoint);
    let send = async |request| client.call(Transport::Grpc, &request).await.unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();

    // The first key of all, the last, and more large values in a row than one page may hold.
    send(put(ZERO, "")).await;
    send(put(vec![0xff; MAX_KEY_BYTES], "last")).await;
    for number in 0..9 {
        send(put(format!("large/{number}"), vec![number; MAX_VALUE_BYTES])).await;
    }
    let original = contents(endpoint, 0).await;
    run(endpoint, &["backup", &path("whole")]).await.unwrap();
    assert!(run(endpoint, &["backup", &path("whole")]).await.unwrap_err().contains("exists already"));
    assert!(run(endpoint, &["restore", &path("whole")]).await.unwrap_err().contains("not empty"));

    let all = DeleteRangeRequest { key: ZERO, range_end: ZERO, prev_kv: false, unchanged_since: 0 };
    send(Request::RequestDeleteRange(all)).await;
    let mut bytes = fs::read(path("whole")).unwrap();
    fs::write(path("short"), &bytes[..bytes.len() - 1]).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(path("flipped"), bytes).unwrap();
    assert!(run(endpoint, &["restore", &path("short")]).await.unwrap_err().contains("cut off"));
    assert!(run(endpoint, &["restore", &path("flipped")]).await.unwrap_err().contains("damaged"));
    assert!(run(endpoint, &["restore", &path("whole"), "--check"]).await.unwrap().contains("11 keys"));
    assert!(contents(endpoint, 0).await.is_empty());

    send(put(ZERO, "newer")).await;
    let said = run(endpoint, &["restore", &path("whole"), "--missing-only"]).await.unwrap();
    assert!(said.contains("Kept 1 key with other values"), "{said}");
    let mut expected = original;
    expected.insert(ZERO, Bytes::from("newer"));
    assert!(contents(endpoint, 0).await == expected);
}

#[tokio::test]
async fn a_backup_speaks_only_for_its_own_keys_and_a_broken_pipe_changes_nothing() {
    let ring = Ring::start(5);
    let endpoint = ring.endpoints[0];
    let client = Client::new(endpoint);
    let set_all = |value| txn(["a", "b/1", "b/2", "c"].map(|key| put(key, value)));
    client.call(Transport::Grpc, &set_all("old")).await.unwrap();
    let archive = command(endpoint, &["backup", "-", "--prefix=b/"]).output().await.unwrap().stdout;
    client.call(Transport::Grpc, &set_all("new")).await.unwrap();
    let mut expected = contents(endpoint, 0).await;

    let cut_off = &archive[..archive.len() - 1];
    for (line, input, complaint) in [
        ("restore - --overwrite --yes --prefix=b", &archive[..], "has only the keys that begin with \"b/\""),
        ("restore - --overwrite --yes --start=b/", &archive, "cannot restore"),
        ("restore - --overwrite --yes", cut_off, "cut off"),
        ("restore - --overwrite --yes", b"", "it is empty"),
        ("restore - --overwrite", &archive, "cannot ask"),
        ("restore - --check", cut_off, "cut off"),
        ("restore -", &archive, "not empty"),
    ] {
        let said = run_with_input(endpoint, &Vec::from_iter(line.split(' ')), input).await.unwrap_err();
        assert!(said.contains(complaint), "{line}: {said}");
    }
    assert_eq!(contents(endpoint, 0).await, expected);

    run_with_input(endpoint, &["restore", "-", "--overwrite", "--yes"], &archive).await.unwrap();
    expected.extend([("b/1".into(), "old".into()), ("b/2".into(), "old".into())]);
    assert_eq!(contents(endpoint, 0).await, expected);
}

#[tokio::test]
async fn a_backup_of_format_1_still_restores_and_can_overwrite() {
    let archive = include_bytes!("../../src/copy/archive/format-1.torc");
    let expected = [("a", "bluestem"), ("m", ""), ("n", "switch")];
    let expected = Contents::from(expected.map(|(key, value)| (key.into(), value.into())));
    let ring = Ring::start(5);
    let endpoint = ring.endpoints[0];
    run_with_input(endpoint, &["restore", "-"], archive).await.unwrap();
    assert_eq!(contents(endpoint, 0).await, expected);

    // Before the first page, between the pages, inside one, and after the last.
    let damage = txn(["0", "b", "m", "mm", "z"].map(|key| put(key, "bad")));
    Client::new(endpoint).call(Transport::Grpc, &damage).await.unwrap();
    run_with_input(endpoint, &["restore", "-", "--overwrite", "--yes"], archive).await.unwrap();
    assert_eq!(contents(endpoint, 0).await, expected);
}

#[tokio::test]
async fn a_dead_endpoint_is_passed_over_and_endpoints_of_two_rings_are_refused() {
    let [ring, other] = [Ring::start(5), Ring::start(5)];
    Client::new(ring.endpoints[0]).call(Transport::Grpc, &put("key", "")).await.unwrap();
    let delete = ["delete-range", "--prefix=k", "--yes"];
    let elsewhere = format!("--endpoint={}", other.endpoints[0]);
    let said = run(ring.endpoints[0], &[&delete[..], &[&elsewhere]].concat()).await.unwrap_err();
    assert!(said.contains("different rings"), "{said}");
    let said = run(ring.endpoints[0], &[&delete[..], &["--endpoint=127.0.0.1:1"]].concat()).await.unwrap();
    assert!(said.contains("Deleted 1 key"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_copy_of_a_write_does_not_bring_a_deleted_key_back() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let endpoint = fleet.endpoint();
    let archive = include_bytes!("../../src/copy/archive/format-1.torc");
    run_with_input(proxy, &["restore", "-"], archive).await.unwrap();
    let all = DeleteRangeRequest { key: ZERO, range_end: ZERO, prev_kv: false, unchanged_since: 0 };
    Client::new(endpoint).call(Transport::Grpc, &Request::RequestDeleteRange(all)).await.unwrap();

    // All that the command has sent with that value arrives once more, as if a node had hung with it.
    let copies = taps.lock().unwrap().connections_with("bluestem");
    let mut late = TcpStream::connect(endpoint).await.unwrap();
    late.write_all(&copies[0]).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(contents(endpoint, 0).await, Contents::new());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_is_under_way_when_a_restore_is_interrupted_does_nothing() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let endpoint = fleet.endpoint();
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/src/copy/archive/format-1.torc");
    taps.lock().unwrap().swallows = Some("bluestem");
    let mut restore = command(proxy, &["restore", file]);
    let restore = restore.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let first_copy = || taps.lock().unwrap().connections_with("bluestem").into_iter().next();
    eventually(async || first_copy().ok_or("nothing has been sent".into())).await;
    kill(Pid::from_raw(restore.id().unwrap().cast_signed()), Signal::SIGINT).unwrap();
    assert!(!restore.wait_with_output().await.unwrap().status.success());

    let before = contents(endpoint, 0).await;
    let mut late = TcpStream::connect(endpoint).await.unwrap();
    late.write_all(&first_copy().unwrap()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(contents(endpoint, 0).await, before);
}
