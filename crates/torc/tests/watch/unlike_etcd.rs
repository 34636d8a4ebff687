//! Corners in which a ring has differed from a real etcd. The expected failures are open bugs
//! (`journal/bugs/differences-from-etcd.md`).

use std::fmt::Debug;
use std::net::SocketAddr;

use etcd_client::{LeaseGrantOptions, LockOptions, ProclaimOptions, ResignOptions};
use torc_etcd_api::pb;
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};

use crate::support::client::{Client, Request, TRANSPORTS, ZERO, branch, entries_of, everything, put, txn};
use crate::support::{Etcd, Ring};
use crate::watch::watcher::{Watcher, under, write};

async fn compare<T: Debug + PartialEq>(story: impl AsyncFn(&Client, SocketAddr) -> T) {
    let (etcd, ring) = (Etcd::start(), Ring::start(5));
    let expected = story(&Client::new(etcd.endpoint), etcd.endpoint).await;
    let found = story(&Client::new(ring.endpoints[0]), ring.endpoints[0]).await;
    assert_eq!(found, expected, "the ring differs from etcd");
}

async fn compact(endpoint: SocketAddr, revision: i64) {
    let mut client = etcd_client::Client::connect([endpoint.to_string()], None).await.unwrap();
    client.compact(revision, None).await.unwrap();
}

fn read_at(revision: i64) -> Request {
    Request::RequestRange(pb::RangeRequest { revision, ..everything() })
}

#[tokio::test]
#[should_panic(expected = "the ring differs from etcd")]
async fn a_key_that_a_transaction_writes_twice_has_two_events() {
    compare(async |client, endpoint| {
        let mut watcher = Watcher::open(endpoint, under("a")).await;
        let delete =
            pb::DeleteRangeRequest { key: "a".into(), range_end: ZERO, prev_kv: false, unchanged_since: 0 };
        write(client, txn([put("a/1", ""), Request::RequestDeleteRange(delete)])).await;
        watcher.next().await.events.len()
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the ring differs from etcd")]
async fn many_keys_that_tie_come_in_etcds_order() {
    compare(async |client, _| {
        write(client, txn((0..40).map(|number| put(format!("{number:02}"), vec![number % 3])))).await;
        let (sort_target, sort_order) = (SortTarget::Value.into(), SortOrder::Ascend.into());
        let read = Request::RequestRange(pb::RangeRequest { sort_target, sort_order, ..everything() });
        let answer = client.call(TRANSPORTS[0], &read).await.unwrap();
        Vec::from_iter(entries_of(&answer).into_iter().map(|entry| entry.key))
    })
    .await;
}

#[tokio::test]
async fn a_request_with_two_faults_gets_etcds_error() {
    compare(async |client, _| {
        let update = pb::PutRequest { key: "absent".into(), ignore_value: true, ..Default::default() };
        client.call(TRANSPORTS[0], &txn([Request::RequestPut(update), read_at(i64::MAX)])).await.err()
    })
    .await;
}

#[tokio::test]
async fn faults_are_named_in_etcds_order() {
    compare(async |client, endpoint| {
        let old = write(client, put("present", "")).await;
        let new = write(client, put("present", "")).await;
        compact(endpoint, new).await;
        let update = |key: &'static str, ignore_value, lease| {
            Request::RequestPut(pb::PutRequest { key: key.into(), ignore_value, lease, ..Default::default() })
        };
        let puts = [update("absent", true, 0), update("leased", false, 7), update("present", true, 0)];
        let steps = Vec::from_iter(puts.into_iter().chain([-2, -1, old, new, i64::MAX].map(read_at)));
        let mut errors = Vec::new();
        for (first, second) in steps.iter().flat_map(|first| steps.iter().map(move |second| (first, second)))
        {
            for second in [second.clone(), txn([second.clone()])] {
                errors.push(client.call(TRANSPORTS[0], &txn([first.clone(), second])).await.err());
            }
        }
        errors
    })
    .await;
}

#[tokio::test]
async fn a_fault_behind_a_nested_compare_is_named_in_etcds_order() {
    compare(async |client, _| {
        let exists = pb::Compare {
            key: "absent".into(),
            result: pb::compare::CompareResult::Greater.into(),
            target_union: Some(pb::compare::TargetUnion::Version(0)),
            ..Default::default()
        };
        let update = pb::PutRequest { key: "absent".into(), ignore_value: true, ..Default::default() };
        let failure = branch([Request::RequestPut(update)]);
        let nested = pb::TxnRequest { compare: vec![exists], failure, ..Default::default() };
        let untaken =
            pb::TxnRequest { success: branch([read_at(i64::MAX)]), failure: vec![], ..nested.clone() };
        let faulty = txn([read_at(i64::MAX), Request::RequestTxn(nested)]);
        let untaken = client.call(TRANSPORTS[0], &Request::RequestTxn(untaken)).await.err();
        (client.call(TRANSPORTS[0], &faulty).await.unwrap_err(), untaken)
    })
    .await;
}

#[tokio::test]
async fn a_negative_revision_is_refused_only_in_the_branch_that_runs() {
    compare(async |client, _| {
        let mut errors = Vec::new();
        for read in [-1, -2, i64::MIN].map(read_at) {
            let untaken = pb::TxnRequest { failure: branch([read.clone()]), ..Default::default() };
            let writing = txn([put("a", ""), txn([read.clone()])]);
            for request in [read.clone(), txn([read]), writing, Request::RequestTxn(untaken)] {
                errors.push(client.call(TRANSPORTS[0], &request).await.err());
            }
        }
        errors
    })
    .await;
}

#[tokio::test]
async fn revision_minus_one_in_a_transaction_is_refused_after_a_compaction() {
    compare(async |client, endpoint| {
        let written = write(client, put("a", "")).await;
        let before = client.call(TRANSPORTS[0], &txn([read_at(-1)])).await.unwrap();
        let before = entries_of(&before["responses"][0]["response_range"]).len();
        compact(endpoint, written).await;
        let untaken =
            Request::RequestTxn(pb::TxnRequest { failure: branch([read_at(-1)]), ..Default::default() });
        let mut errors = Vec::new();
        for request in [txn([read_at(-1)]), txn([put("b", ""), read_at(-1)]), read_at(-1), untaken] {
            errors.push(client.call(TRANSPORTS[0], &request).await.err());
        }
        let after = entries_of(&client.call(TRANSPORTS[0], &read_at(0)).await.unwrap()).len();
        (before, errors, after)
    })
    .await;
}

#[tokio::test]
async fn a_key_that_a_transaction_deletes_and_makes_anew_has_its_previous_value() {
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    write(&client, put("a/1", "old")).await;
    let watch = pb::WatchCreateRequest { prev_kv: true, ..under("a") };
    let mut watcher = Watcher::open(ring.endpoints[1], watch).await;
    let delete = pb::DeleteRangeRequest { key: "a".into(), range_end: ZERO, ..Default::default() };
    write(&client, txn([Request::RequestDeleteRange(delete), put("a/1", "new")])).await;
    assert_eq!(watcher.events(1).await, ["a/1=new was old"]);
}

#[tokio::test]
async fn a_watch_may_have_a_negative_id() {
    compare(async |client, endpoint| {
        let mut watcher =
            Watcher::open(endpoint, pb::WatchCreateRequest { watch_id: -7, ..under("a") }).await;
        write(client, put("a/1", "")).await;
        watcher.next().await.watch_id
    })
    .await;
}

#[tokio::test]
async fn odd_calls_of_locks_and_elections_end_as_in_etcd() {
    compare(async |client, endpoint| {
        write(client, put("first", "")).await;
        let mut client = etcd_client::Client::connect([endpoint.to_string()], None).await.unwrap();
        let failure = |error| match error {
            etcd_client::Error::GRpcStatus(status) => (status.code() as i32, status.message().to_owned()),
            other => panic!("{other}"),
        };
        let lock = client.lock("lock", Some(LockOptions::new().with_lease(7))).await.map(drop);
        for id in [1, 2] {
            client.lease_grant(600, Some(LeaseGrantOptions::new().with_id(id))).await.unwrap();
        }
        let leader = client.campaign("vote", "a", 1).await.unwrap().take_leader().unwrap();
        let never_led = ResignOptions::new().with_leader(leader.clone().with_rev(0));
        let resign = client.resign(Some(never_led)).await.map(drop);
        client.proclaim("b", Some(ProclaimOptions::new().with_leader(leader.with_lease(2)))).await.unwrap();
        let lease = client.leader("vote").await.unwrap().kv().unwrap().lease();
        (lock.map_err(failure), resign.map_err(failure), lease)
    })
    .await;
}
