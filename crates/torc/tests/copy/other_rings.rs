//! Clients that come with a revision from before a restore, or from another ring.

use std::net::SocketAddr;

use tonic::Code;
use torc_etcd_api::pb;

use crate::copy::{run, run_with_input};
use crate::support::Ring;
use crate::support::client::{Client, Request, Transport, everything, put};
use crate::watch::watcher::{Watcher, delete, under, write};

async fn await_cancellation(mut watcher: Watcher) -> i64 {
    loop {
        let response = watcher.next().await;
        if response.canceled {
            assert!(response.cancel_reason.contains("compacted"), "{response:?}");
            return response.compact_revision;
        }
    }
}

async fn assert_is_history(endpoint: SocketAddr, revision: i64) {
    let read = Request::RequestRange(pb::RangeRequest { revision, ..everything() });
    let answer = Client::new(endpoint).call(Transport::Grpc, &read).await;
    assert_eq!(
        answer.map_err(|failure| failure.code),
        Err(Code::OutOfRange),
        "a read of another ring's revision is answered"
    );
    let resumed = pb::WatchCreateRequest { start_revision: revision + 1, ..under("app") };
    await_cancellation(Watcher::open(endpoint, resumed).await).await;
}

#[tokio::test]
#[should_panic(expected = "a read of another ring's revision is answered")]
async fn a_ring_has_no_history_from_before_its_founding() {
    let old = Ring::start(5);
    let revision = write(&Client::new(old.endpoints[0]), put("app/key", "")).await;
    let new = Ring::start(5);
    write(&Client::new(new.endpoints[0]), put("app/other", "")).await;
    for revision in [revision, 57] {
        assert_is_history(new.endpoints[1], revision).await;
    }
}

#[tokio::test]
async fn a_ring_that_was_founded_in_advance_has_none_from_before_it_is_filled() {
    let (old, folder) = (Ring::start(5), tempfile::tempdir().unwrap());
    let backup = folder.path().join("backup").display().to_string();
    for (arguments, input) in
        [(["restore", &backup], ""), (["import", "-"], r#"{"key":"app/key","value":""}"#)]
    {
        let new = Ring::start(5);
        write(&Client::new(new.endpoints[0]), delete("none")).await;
        let revision = write(&Client::new(old.endpoints[0]), put("app/key", "")).await;
        _ = std::fs::remove_file(&backup);
        run(old.endpoints[0], &["backup", &backup]).await.unwrap();
        run_with_input(new.endpoints[0], &arguments, input.as_bytes()).await.unwrap();
        assert_is_history(new.endpoints[1], revision).await;
    }
}

#[tokio::test]
async fn a_restore_cancels_the_watches_of_its_keys_and_no_others() {
    let (ring, folder) = (Ring::start(5), tempfile::tempdir().unwrap());
    let (client, backup) =
        (Client::new(ring.endpoints[0]), folder.path().join("backup").display().to_string());
    write(&client, put("app/key", "old")).await;
    run(ring.endpoints[0], &["backup", &backup]).await.unwrap();
    let before = write(&client, put("app/key", "new")).await;
    let crossing = Watcher::open(ring.endpoints[1], under("app")).await;
    let mut other = Watcher::open(ring.endpoints[1], under("other")).await;
    run(ring.endpoints[0], &["restore", &backup, "--prefix=app/", "--overwrite", "--yes"]).await.unwrap();

    let start_revision = await_cancellation(crossing).await;
    let from = |start_revision| pb::WatchCreateRequest { start_revision, ..under("app") };
    await_cancellation(Watcher::open(ring.endpoints[2], from(before)).await).await;
    let mut later = Watcher::open(ring.endpoints[1], from(start_revision)).await;
    for (watcher, key) in [(&mut later, "app/later"), (&mut other, "other/later")] {
        write(&client, put(key, "")).await;
        assert_eq!(watcher.next().await.events.len(), 1);
    }
    let read = Request::RequestRange(pb::RangeRequest { revision: before, ..everything() });
    client.call(Transport::Grpc, &read).await.expect("its own history stays readable");
}

/// A watch may begin in the future, as in etcd.
#[tokio::test]
#[should_panic(expected = "the watch goes on")]
async fn a_watch_from_a_ring_whose_time_was_ahead_is_cancelled() {
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    let start_revision = write(&client, delete("none")).await + 600_000_000;
    run_with_input(ring.endpoints[0], &["import", "-"], br#"{"key":"app/key","value":""}"#).await.unwrap();
    let mut watcher =
        Watcher::open(ring.endpoints[0], pb::WatchCreateRequest { start_revision, ..under("app") }).await;
    let answer = tokio::time::timeout(std::time::Duration::from_secs(3), watcher.next()).await;
    assert!(answer.is_ok_and(|it| it.canceled), "the watch goes on");
}

#[tokio::test]
async fn an_import_into_a_ring_that_is_in_use_leaves_its_history_and_its_watches() {
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    let revision = write(&client, put("live/key", "")).await;
    let mut watcher = Watcher::open(ring.endpoints[1], under("live")).await;
    let lines = "{\"key\":\"a\",\"value\":\"\"}\n{\"key\":\"z\",\"value\":\"\"}";
    run_with_input(ring.endpoints[0], &["import", "-", "--missing-only"], lines.as_bytes()).await.unwrap();
    let read = Request::RequestRange(pb::RangeRequest { revision, ..everything() });
    client.call(Transport::Grpc, &read).await.expect("its history stays readable");
    write(&client, put("live/later", "")).await;
    assert_eq!(watcher.next().await.events.len(), 1);
}
