use etcd_client::WatchOptions;
use tonic::Code;
use torc_etcd_api::pb::DeleteRangeRequest;

use crate::copy::{contents, run, run_with_input};
use crate::support::client::{Client, Request, Transport, put, txn};
use crate::support::fleet::{Fleet, eventually};

/// Keys of 4,000 bytes exceed what one commit may carry with only a few thousand of them.
#[tokio::test]
async fn deletes_what_one_request_cannot_while_a_node_dies_and_nothing_beside_it() {
    let mut fleet = Fleet::found_with(6, &["--segment-kib=4096"]).await;
    let endpoint = fleet[1].client;
    let client = Client::new(endpoint);
    let send = async |request| {
        eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await
    };
    send(txn(["log", "log.", "log0", "m", "n"].map(|key| put(key, "stays")))).await;
    let mut others = contents(endpoint, 0).await;
    for batch in 0..40 {
        send(txn((0..100).map(|number| put(format!("log/{:<4000}", batch * 100 + number), "")))).await;
    }

    let whole = DeleteRangeRequest {
        key: "log/".into(),
        range_end: "log0".into(),
        prev_kv: false,
        unchanged_since: 0,
    };
    let refusal = client.call(Transport::Grpc, &Request::RequestDeleteRange(whole)).await.unwrap_err();
    assert!(refusal.code == Code::InvalidArgument && refusal.message.contains("torc delete-range"));

    for (line, complaint) in [
        ("delete-range --yes", "say which keys"),
        ("delete-range --yes --prefix=", "1 to 4096 bytes"),
        ("delete-range --yes --start=b --end=a", "must come after"),
        ("delete-range --yes --prefix=log/ --end=m", "cannot be used with"),
        ("delete-range --yes --prefix=log/ --dry-run", "cannot be used with"),
        ("delete-range --prefix=log/", "not confirmed"),
    ] {
        let said = run(endpoint, &Vec::from_iter(line.split(' '))).await.unwrap_err();
        assert!(said.contains(complaint), "{line}: {said}");
    }
    let said = run(endpoint, &["delete-range", "--prefix=log/", "--dry-run"]).await.unwrap();
    assert!(said.contains("Would delete 4,000 keys"), "{said}");
    assert_eq!(contents(endpoint, 0).await.len(), 4005);

    let delete = ["delete-range", "--prefix=log/", "--parallel=1"];
    let (said, ()) = tokio::join!(run_with_input(fleet[0].client, &delete, b"delete\n"), async {
        eventually(async || {
            (contents(endpoint, 0).await.len() < 4005).then_some(()).ok_or("all there".into())
        })
        .await;
        fleet.kill([0]).await;
    });
    assert!(said.unwrap().contains("Deleted 4,000 keys"));
    assert!(contents(endpoint, 0).await == others);

    run(endpoint, &["delete-range", "--start=m", "--end=n", "--yes"]).await.unwrap();
    others.remove(&b"m"[..]);
    assert!(contents(endpoint, 0).await == others);
}

/// `delete` is given a revision at which one segment has 72 MB of keys under `log/`, whose numbers begin at `lowest`.
async fn watch_a_large_deletion(segment_mib: usize, lowest: usize, delete: impl AsyncFnOnce(&Fleet, i64)) {
    const KEYS: usize = 18_000;
    let fleet = Fleet::found_with(5, &[&format!("--segment-kib={}", segment_mib << 10)]).await;
    let client = Client::new(fleet.endpoint());
    for first in (lowest..lowest + KEYS).step_by(200) {
        let puts = txn((first..first + 200).map(|number| put(format!("log/{number:<4000}"), "")));
        eventually(async || client.call(Transport::Grpc, &puts).await.map_err(|it| it.message)).await;
    }
    fleet.await_whole().await;
    let mut client = etcd_client::Client::connect([fleet.endpoint().to_string()], None).await.unwrap();
    let revision = client.put("log/last", "", None).await.unwrap().header().unwrap().revision();
    let options = WatchOptions::new().with_prefix().with_fragment().with_start_revision(revision + 1);
    let mut watch = client.watch("log/", Some(options)).await.unwrap();
    delete(&fleet, revision).await;
    let mut deletions = 0;
    while deletions <= KEYS {
        let response = watch.message().await.unwrap().unwrap();
        assert!(!response.canceled(), "a prompt watch is cancelled");
        deletions += response.events().len();
    }
}

async fn delete_by_command(fleet: &Fleet, _: i64) {
    run(fleet.endpoint(), &["delete-range", "--prefix=log/", "--yes"]).await.unwrap();
}

#[tokio::test]
async fn a_watch_gets_all_the_keys_that_the_command_deletes() {
    watch_a_large_deletion(256, 0, delete_by_command).await;
}

/// A sample of 64 keys for each GiB would have none of these.
#[tokio::test]
async fn a_watch_gets_them_all_in_the_largest_segment_too() {
    watch_a_large_deletion(1024, 1_800_000, delete_by_command).await;
}

/// An open bug: a node holds all the events of one revision at once.
#[tokio::test]
#[should_panic(expected = "a prompt watch is cancelled")]
async fn a_watch_gets_all_the_keys_of_one_large_drop() {
    watch_a_large_deletion(256, 0, async |fleet, unchanged_since| {
        let drop = DeleteRangeRequest {
            key: "log/".into(),
            range_end: "log0".into(),
            prev_kv: false,
            unchanged_since,
        };
        let drop = Request::RequestDeleteRange(drop);
        Client::new(fleet.endpoint()).call(Transport::Grpc, &drop).await.unwrap();
    })
    .await;
}
