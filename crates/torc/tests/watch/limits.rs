//! Watchers that are slow, that are idle for long, or whose node cannot serve them.

use std::time::Duration;

use nix::sys::signal::Signal;
use tonic::Code;
use torc_etcd_api::pb;
use torc_protocol::api::LEAP;

use crate::support::client::{Client, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;
use crate::watch::watcher::{Watcher, delete, describe, under, write};

/// Long enough for a machine that is busy with other tests not to lose a watcher that keeps up.
const HISTORY: Duration = Duration::from_secs(10);

#[tokio::test]
async fn a_watcher_that_stops_reading_is_cancelled_without_a_gap_and_an_idle_one_is_not() {
    let fleet = Fleet::found_with(5, &["--history-secs", &HISTORY.as_secs().to_string()]).await;
    let client = Client::new(fleet[0].client);
    let mut slow = Watcher::open(fleet[1].client, under("log")).await;
    let mut idle = Watcher::open(fleet[1].client, under("quiet")).await;
    let wants_progress = pb::WatchCreateRequest { progress_notify: true, ..under("quiet") };
    let mut told_of_progress = Watcher::open(fleet[2].client, wants_progress).await;

    // This is far more than the connection's buffers hold, and nobody reads it.
    let mut revisions = Vec::new();
    for number in 0..120 {
        revisions.push(write(&client, put(format!("log/{number:03}"), vec![7; 400_000])).await);
    }
    let last = *revisions.last().unwrap();
    eventually(async || {
        write(&client, put("tick", "")).await;
        let from_last = pb::WatchCreateRequest { start_revision: last, ..under("log") };
        let response = Watcher::open(fleet[1].client, from_last).await.next().await;
        response.canceled.then_some(()).ok_or_else(|| "the last write is still in history".to_owned())
    })
    .await;

    let mut got = Vec::new();
    let cancellation = loop {
        let response = slow.next().await;
        if response.canceled {
            break response;
        }
        got.extend(response.events.iter().map(|event| event.kv.as_ref().unwrap().mod_revision));
    };
    assert!(got.len() < revisions.len());
    assert_eq!(got, revisions[..got.len()]);
    assert!(cancellation.compact_revision > revisions[got.len()]);
    assert!(cancellation.cancel_reason.contains("compacted"));

    let progress = told_of_progress.next().await;
    assert!(
        progress.events.is_empty() && !progress.canceled && progress.header.unwrap().revision > revisions[0]
    );
    write(&client, put("quiet/1", "at last")).await;
    assert_eq!(idle.events(1).await, ["quiet/1=at last"]);
}

#[tokio::test]
async fn a_watch_waits_out_the_loss_of_a_majority_unless_it_asks_to_be_told() {
    let fleet = Fleet::found(5).await;
    let mut patient = Watcher::open(fleet[0].client, under("a")).await;
    let mut impatient = Watcher::open_with(fleet[0].client, under("a"), &[("hasleader", "true")]).await;

    (1..4).for_each(|node| fleet[node].signal(Signal::SIGSTOP));
    let error = impatient.try_next().await.unwrap_err();
    assert_eq!((error.code(), error.message()), (Code::Unavailable, "etcdserver: no leader"));

    (1..4).for_each(|node| fleet[node].signal(Signal::SIGCONT));
    fleet.await_whole().await;
    write(&Client::new(fleet[4].client), put("a/1", "back")).await;
    assert_eq!(patient.events(1).await, ["a/1=back"]);
}

/// `etcdctl watch --prefix` resumes like this, from the very revision at which its watch was created.
#[tokio::test]
async fn a_quiet_watch_of_a_prefix_resumes_at_another_node_after_the_history_has_passed() {
    let fleet = Fleet::found_with(5, &["--history-secs", &HISTORY.as_secs().to_string()]).await;
    let client = Client::new(fleet[0].client);
    let mut connected = Watcher::open(fleet[1].client, under("changed")).await;
    let start_revision = connected.create(under("quiet")).await.header.unwrap().revision;
    write(&client, put("changed/a", "")).await;
    let last = write(&client, delete("changed/a")).await;
    let from = |start_revision, folder| pb::WatchCreateRequest {
        start_revision,
        progress_notify: true,
        ..under(folder)
    };
    let first_response = async |request| Watcher::open(fleet[2].client, request).await.next().await;
    eventually(async || {
        write(&client, put("tick", "")).await;
        let response = first_response(from(last, "changed")).await;
        response.canceled.then_some(()).ok_or_else(|| "the deletion is still in history".to_owned())
    })
    .await;

    for (start_revision, folder) in [(start_revision, "quiet"), (last + 1, "changed")] {
        write(&client, put(format!("{folder}/b"), "new")).await;
        let response = first_response(from(start_revision, folder)).await;
        assert_eq!(
            Vec::from_iter(response.events.iter().map(describe)),
            [format!("{folder}/b=new")],
            "{response:?}"
        );
    }
    assert!(first_response(from(last, "changed")).await.cancel_reason.contains("compacted"));
}

/// A waiter of etcd's Go mutex resumes like this when its node restarts.
#[tokio::test]
async fn a_watch_of_one_key_outlasts_the_history_if_it_has_missed_nothing() {
    let fleet = Fleet::found_with(5, &["--history-secs", &HISTORY.as_secs().to_string()]).await;
    let client = Client::new(fleet[0].client);
    let start_revision = write(&client, txn([put("job/held", "1"), put("job/changed", "1")])).await + 1;
    write(&client, txn([put("job/changed", "2"), put("job/passing", "")])).await;
    let last = write(&client, delete("job/passing")).await;
    let first_response = async |request| Watcher::open(fleet[1].client, request).await.next().await;
    eventually(async || {
        write(&client, put("tick", "")).await;
        let response = first_response(pb::WatchCreateRequest { start_revision: last, ..under("job") }).await;
        response.canceled.then_some(()).ok_or_else(|| "the last write is still in history".to_owned())
    })
    .await;

    let of =
        |key: &'static str| pb::WatchCreateRequest { key: key.into(), start_revision, ..Default::default() };
    write(&client, delete("job/held")).await;
    let response = first_response(of("job/held")).await;
    assert_eq!(response.cancel_reason, "");
    assert_eq!(Vec::from_iter(response.events.iter().map(describe)), ["job/held deleted"]);
    for key in ["job/changed", "job/passing"] {
        assert!(first_response(of(key)).await.cancel_reason.contains("compacted"), "{key}");
    }
}

#[tokio::test]
async fn a_watch_of_one_key_does_not_outlast_a_recovery_that_has_lost_its_last_write() {
    let mut fleet = Fleet::found(5).await;
    let client = Client::new(fleet[4].client);
    write(&client, put("key", "kept")).await;
    // The survivors are to have that.
    tokio::time::sleep(Duration::from_secs(1)).await;
    fleet.kill(0..2).await;
    let start_revision = write(&client, put("key", "lost")).await + 1;
    fleet.kill(2..5).await;
    (0..2).for_each(|number| fleet.start(number));
    (0..3).for_each(|_| fleet.add());
    eventually(async || {
        fleet.status()["nodes"].get(4).map(drop).ok_or("the new nodes have not joined".to_owned())
    })
    .await;
    let endpoint = format!("--endpoint={}", fleet[0].client);
    let recovery = torc().args(["recover", "--yes", "--not-a-partition", &endpoint]).output().unwrap();
    assert!(recovery.status.success(), "{recovery:?}");

    write(&Client::new(fleet[0].client), put("other", "")).await;
    let request = pb::WatchCreateRequest {
        key: "key".into(),
        start_revision,
        progress_notify: true,
        ..Default::default()
    };
    let response = Watcher::open(fleet[0].client, request).await.next().await;
    assert!(
        response.cancel_reason.contains("compacted"),
        "the watcher goes on with a lost value: {response:?}"
    );
}

/// It comes from nodes that were recovered beside this ring, or from a later state than the disks that it has come back on.
#[tokio::test]
async fn a_watch_from_beyond_a_leap_that_the_ring_has_not_made_is_cancelled() {
    let fleet = Fleet::found(5).await;
    let present = write(&Client::new(fleet[0].client), put("a/1", "")).await;
    let request = pb::WatchCreateRequest { start_revision: present + LEAP.as_micros() as i64, ..under("a") };
    let response = Watcher::open(fleet[1].client, request).await.next().await;
    assert!(response.cancel_reason.contains("compacted"), "{response:?}");
}

/// The other side of a partition has had a recovery too, whose leap was an hour longer or shorter.
#[tokio::test]
async fn a_watch_from_a_leap_of_another_length_is_cancelled() {
    let mut fleet = Fleet::found(5).await;
    fleet.give_up(2..5, "").await;
    fleet.await_whole().await;
    let present = write(&Client::new(fleet[0].client), put("a/1", "")).await;
    for start_revision in [present + 3_600_000_000, present - 3_600_000_000] {
        let request = pb::WatchCreateRequest { start_revision, ..under("a") };
        let response = Watcher::open(fleet[1].client, request).await.next().await;
        assert!(response.cancel_reason.contains("compacted"), "{response:?}");
    }
}

/// An open bug: it is the very request of a watcher from beyond a leap (`journal/bugs/refusals-after-a-leap.md`).
#[tokio::test]
#[should_panic(expected = "a watch of the far future is cancelled")]
async fn a_watch_waits_for_a_revision_that_is_a_year_ahead() {
    let fleet = Fleet::found(5).await;
    let present = write(&Client::new(fleet[0].client), put("a/1", "")).await;
    let request = pb::WatchCreateRequest { start_revision: present + LEAP.as_micros() as i64, ..under("a") };
    let mut watcher = Watcher::open(fleet[1].client, request).await;
    // A watch that waits says nothing, so it is the test's own wait that would end.
    let response = tokio::time::timeout(Duration::from_secs(60), watcher.next()).await;
    assert!(!response.is_ok_and(|it| it.canceled), "a watch of the far future is cancelled");
}

#[tokio::test]
async fn a_watch_waits_for_a_revision_that_no_recovery_can_have_reached() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet[1].client);
    write(&client, put("a/1", "")).await;
    let request = pb::WatchCreateRequest { start_revision: i64::MAX, ..under("a") };
    let mut watcher = Watcher::open(fleet[1].client, request).await;
    let response = tokio::time::timeout(Duration::from_secs(6), watcher.next()).await;
    assert!(response.is_err(), "{response:?}");
}
