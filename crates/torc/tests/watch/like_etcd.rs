//! Each story is told to a real etcd too, so that it expects nothing that etcd would not do. A ring is written to at
//! one node, and watched at another.

use std::net::SocketAddr;

use serde_json::{Value, json};
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_create_request::FilterType;
use torc_etcd_api::pb::watch_request::RequestUnion;

use crate::support::client::{Client, ZERO, put, txn};
use crate::support::{Etcd, Ring};
use crate::watch::watcher::{Watcher, delete, describe, under, write};

#[tokio::test]
async fn watches_behave_as_etcds_do() {
    let (etcd, ring) = (Etcd::start(), Ring::start(5));
    for (written, watched) in [(etcd.endpoint, etcd.endpoint), (ring.endpoints[0], ring.endpoints[4])] {
        let client = &Client::new(written);
        from_now_and_from_history(client, watched).await;
        filters_and_previous_values(client, watched).await;
        ids_refusals_and_cancelling(client, watched).await;
        progress_on_request(client, watched).await;
        a_large_transaction(client, watched).await;
        over_json(client, watched).await;
    }
}

async fn from_now_and_from_history(client: &Client, watched: SocketAddr) {
    let first = write(client, put("a/1", "old")).await;
    let mut from_now = Watcher::open(watched, under("a")).await;
    let both = write(client, txn([put("a/1", "new"), put("a/2", "x"), put("a0", "outside")])).await;
    let response = from_now.next().await;
    assert_eq!(Vec::from_iter(response.events.iter().map(describe)), ["a/1=new", "a/2=x"]);
    let entry = response.events[0].kv.as_ref().unwrap();
    assert_eq!((entry.create_revision, entry.mod_revision, entry.version), (first, both, 2));
    assert!(response.header.unwrap().revision >= both);

    let deleted = write(client, delete("a/1")).await;
    let tombstone = pb::KeyValue { key: "a/1".into(), mod_revision: deleted, ..Default::default() };
    assert_eq!(from_now.next().await.events[0].kv, Some(tombstone));

    let all = ["a/1=old", "a/1=new", "a/2=x", "a/1 deleted"];
    for (start_revision, expected) in [(first, &all[..]), (first + 1, &all[1..]), (deleted, &all[3..])] {
        let mut watcher =
            Watcher::open(watched, pb::WatchCreateRequest { start_revision, ..under("a") }).await;
        assert_eq!(watcher.events(expected.len()).await, expected);
    }

    let everything = pb::WatchCreateRequest { range_end: ZERO, ..Default::default() };
    let mut watcher = Watcher::open(watched, everything).await;
    write(client, txn([put(ZERO, "first"), put(vec![255], "last")])).await;
    assert_eq!(watcher.events(2).await, ["\\x00=first", "\\xff=last"]);
}

async fn filters_and_previous_values(client: &Client, watched: SocketAddr) {
    write(client, put("b/1", "0")).await;
    let without = |filter: FilterType| pb::WatchCreateRequest { filters: vec![filter.into()], ..under("b") };
    let mut puts = Watcher::open(watched, without(FilterType::Nodelete)).await;
    let mut deletions = Watcher::open(watched, without(FilterType::Noput)).await;
    let one_key = pb::WatchCreateRequest { key: "b/1".into(), prev_kv: true, ..Default::default() };
    let mut with_previous = Watcher::open(watched, one_key).await;
    for request in [put("b/1", "1"), put("b/1", "2"), delete("b/1"), put("b/1", "3"), put("b/10", "4")] {
        write(client, request).await;
    }
    assert_eq!(puts.events(4).await, ["b/1=1", "b/1=2", "b/1=3", "b/10=4"]);
    assert_eq!(deletions.events(1).await, ["b/1 deleted"]);
    assert_eq!(with_previous.events(4).await, ["b/1=1 was 0", "b/1=2 was 1", "b/1 deleted was 2", "b/1=3"]);
}

async fn ids_refusals_and_cancelling(client: &Client, watched: SocketAddr) {
    let mut watcher = Watcher::open(watched, under("c")).await;
    assert_eq!(watcher.create(pb::WatchCreateRequest { watch_id: 1, ..under("d") }).await.watch_id, 1);
    assert_eq!(watcher.create(under("e")).await.watch_id, 2);
    for (request, reason) in [
        (
            pb::WatchCreateRequest { watch_id: 1, ..under("f") },
            "mvcc: duplicate watch ID provided on the WatchStream",
        ),
        (pb::WatchCreateRequest { range_end: "a".into(), ..under("f") }, "mvcc: watcher range is empty"),
    ] {
        let refusal = watcher.create(request).await;
        assert!(refusal.created && refusal.canceled);
        assert_eq!((refusal.watch_id, &refusal.cancel_reason[..]), (-1, reason));
    }

    for watch_id in [99, 0] {
        watcher.send(RequestUnion::CancelRequest(pb::WatchCancelRequest { watch_id }));
    }
    let cancelled = watcher.next().await;
    assert_eq!((cancelled.watch_id, cancelled.canceled, cancelled.compact_revision), (0, true, 0));
    write(client, put("c/1", "unseen")).await;
    write(client, put("e/1", "seen")).await;
    assert_eq!(watcher.next().await.watch_id, 2);
}

async fn progress_on_request(client: &Client, watched: SocketAddr) {
    let mut watcher = Watcher::open(watched, under("g")).await;
    watcher.create(under("h")).await;
    let written = write(client, put("h/1", "x")).await;
    watcher.events(1).await;
    watcher.send(RequestUnion::ProgressRequest(Default::default()));
    let progress = watcher.next().await;
    assert_eq!((progress.watch_id, progress.events.len()), (-1, 0));
    assert!(progress.header.unwrap().revision >= written);
    write(client, put("g/1", "later")).await;
    assert_eq!(watcher.events(1).await, ["g/1=later"]);
}

/// With the values that it replaces, it is larger than either store likes a response to be.
async fn a_large_transaction(client: &Client, watched: SocketAddr) {
    let rewrite = || txn((0..6).map(|number| put(format!("i/{number}"), vec![7; 240_000])));
    write(client, rewrite()).await;
    let request = pb::WatchCreateRequest { prev_kv: true, ..under("i") };
    let mut whole = Watcher::open(watched, request.clone()).await;
    let mut in_fragments = Watcher::open(watched, pb::WatchCreateRequest { fragment: true, ..request }).await;
    write(client, rewrite()).await;

    let expected = whole.next().await;
    assert_eq!((expected.events.len(), expected.fragment), (6, false));
    let mut fragments = vec![in_fragments.next().await];
    while fragments.last().unwrap().fragment {
        fragments.push(in_fragments.next().await);
    }
    assert!(fragments.len() > 1);
    assert!(Vec::from_iter(fragments.into_iter().flat_map(|fragment| fragment.events)) == expected.events);
}

async fn over_json(client: &Client, watched: SocketAddr) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = json!({ "create_request": { "key": "ag==", "prev_kv": true, "range_end": null } });
    let mut response = http.post(format!("http://{watched}/v3/watch")).json(&request).send().await.unwrap();
    let mut unread = Vec::new();
    let mut next = async || {
        while !unread.contains(&b'\n') {
            unread.extend(response.chunk().await.unwrap().expect("the call goes on"));
        }
        let line = Vec::from_iter(unread.drain(..=unread.iter().position(|&byte| byte == b'\n').unwrap()));
        serde_json::from_slice::<Value>(&line).unwrap()["result"].take()
    };
    assert_eq!(next().await["created"], true);

    let written = write(client, put("j", "1")).await.to_string();
    let entry = json!({ "key": "ag==", "value": "MQ==", "version": "1", "create_revision": written, "mod_revision": written });
    assert_eq!(next().await["events"], json!([{ "kv": entry }]));
    let deleted = write(client, delete("j")).await.to_string();
    let tombstone = json!({ "key": "ag==", "mod_revision": deleted });
    assert_eq!(next().await["events"], json!([{ "type": "DELETE", "kv": tombstone, "prev_kv": entry }]));
}
