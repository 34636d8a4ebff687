//! Commands whose way to the ring is slow or long.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::copy::taps::{Taps, tapped_ring};
use crate::copy::{command, contents, run};
use crate::support::client::{Client, Transport, put, txn};
use crate::support::fleet::eventually;

/// The first page is too large for the first attempt's time, and so is its first value alone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_values_are_backed_up_over_a_slow_link() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let client = Client::new(fleet.endpoint());
    for (number, size) in [3500 << 10, 500 << 10, 500 << 10].into_iter().enumerate() {
        client.call(Transport::Grpc, &put(format!("photo/{number}"), vec![7; size])).await.unwrap();
    }
    taps.lock().unwrap().bytes_per_second = Some(320 << 10);
    let file = &fleet.folder().join("backup").display().to_string();
    let said = run(proxy, &["backup", file]).await.unwrap();
    assert!(said.contains("has 3 keys"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_are_written_all_the_time_hold_up_no_restore_and_no_deletion() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let client = Client::new(node);
    client.call(Transport::Grpc, &put("log/000", "saved")).await.unwrap();
    let file = &fleet.folder().join("backup").display().to_string();
    run(node, &["backup", file]).await.unwrap();

    let keep_writing = move |key| async move {
        loop {
            _ = Client::new(node).call(Transport::Grpc, &put(key, "busy")).await;
        }
    };
    let _writers: JoinSet<()> = JoinSet::from_iter(["log/000", "log/001"].map(keep_writing));
    taps.lock().unwrap().delay = Some(Duration::from_millis(200));
    for line in [&["restore", file, "--overwrite", "--yes"][..], &["delete-range", "--prefix=log/", "--yes"]]
    {
        let quiet = txn((2..300).map(|number| put(format!("log/{number:03}"), "")));
        client.call(Transport::Grpc, &quiet).await.unwrap();
        let said = timeout(Duration::from_secs(120), run(proxy, line)).await;
        said.unwrap_or_else(|_| panic!("{line:?} does not end")).map_or_else(
            |said| assert!(said.contains("stop their writers"), "{said}"),
            |said| assert!(!said.contains("Left"), "{said}"),
        );
        assert!(contents(node, 0).await.keys().all(|key| key[..] < b"log/002"[..]), "{line:?}");
    }
}

/// Each attempt meets a newer write, and the last one that is seen arrives only after the command has been killed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_write_of_a_busy_key_does_nothing() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let client = Client::new(fleet.endpoint());
    let write = async |value| client.call(Transport::Grpc, &put("log/busy", value)).await.unwrap();
    write("first").await;
    taps.lock().unwrap().parks = Some("log/busy");
    let mut deletion = command(proxy, &["delete-range", "--prefix=log/", "--yes"]).spawn().unwrap();
    for attempt in 1..=4 {
        let has_come = || taps.lock().unwrap().parked >= attempt;
        eventually(async || has_come().then_some(()).ok_or(format!("there is no attempt {attempt}"))).await;
        if attempt == 4 {
            deletion.kill().await.unwrap();
        }
        write("precious").await;
        taps.lock().unwrap().released = attempt;
        sleep(Duration::from_secs(1)).await;
        assert!(
            !contents(fleet.endpoint(), 0).await.is_empty(),
            "attempt {attempt} has deleted a later write"
        );
    }
}

/// An open bug: every attempt is guarded by the key's last known revision, and meets a newer write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "some keys were left")]
async fn a_key_is_deleted_although_it_is_rewritten_in_every_round_trip() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let line = ["delete-range", "--prefix=log/", "--yes"];
    run_overtaken(fleet.endpoint(), proxy, &taps, "log/busy", &line).await;
}

/// The same open bug.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "some keys were left")]
async fn a_key_is_restored_although_it_is_rewritten_in_every_round_trip() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let file = &fleet.folder().join("backup").display().to_string();
    Client::new(fleet.endpoint()).call(Transport::Grpc, &put("log/busy", "restored")).await.unwrap();
    run(fleet.endpoint(), &["backup", file]).await.unwrap();
    let line = ["restore", file, "--overwrite", "--yes"];
    run_overtaken(fleet.endpoint(), proxy, &taps, "restored", &line).await;
}

/// Runs a command, and writes `log/busy` before each of its requests that has the text `parks` arrives.
async fn run_overtaken(
    node: SocketAddr,
    proxy: SocketAddr,
    taps: &Mutex<Taps>,
    parks: &'static str,
    line: &[&str],
) {
    let (client, request) = (Client::new(node), put("log/busy", ""));
    let write = async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message);
    eventually(write).await;
    taps.lock().unwrap().parks = Some(parks);
    let overtake = async {
        loop {
            let parked = taps.lock().unwrap().parked;
            eventually(write).await;
            taps.lock().unwrap().released = parked;
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        said = run(proxy, line) => drop(said.unwrap()),
        () = overtake => {}
    }
}
