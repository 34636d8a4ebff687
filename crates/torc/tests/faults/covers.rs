//! A listing gets a cover by itself, is paged while its past has no majority, and loses the cover in a recovery.

use std::net::SocketAddr;

use serde_json::Value;
use torc_etcd_api::pb;
use torc_etcd_api::pb::range_request::SortOrder;
use torc_etcd_api::pb::request_op::Request;

use crate::faults::recover::recover_with;
use crate::support::client::{Client, Transport, entries_of, put, txn};
use crate::support::fleet::{Fleet, eventually};

const ROWS: usize = 2000;

fn key(row: usize) -> String {
    format!("log/{row:05}")
}

async fn call(fleet: &Fleet, request: Request) -> Value {
    let client = Client::new(fleet.endpoint());
    eventually(async || client.call(Transport::Grpc, &request).await.map_err(|failure| failure.message)).await
}

async fn newest_key(fleet: &Fleet) -> String {
    let mut page =
        pb::RangeRequest { key: "log/".into(), range_end: "log0".into(), limit: 1, ..Default::default() };
    page.set_sort_order(SortOrder::Descend);
    let answer = call(fleet, Request::RequestRange(page)).await;
    String::from_utf8_lossy(&entries_of(&answer)[0].key).into_owned()
}

fn segments(fleet: &Fleet) -> Vec<Value> {
    fleet.status()["segments"].as_array().cloned().unwrap_or_default()
}

fn has_open_cover(segments: &[Value]) -> bool {
    segments.iter().any(|segment| segment["covers"][0]["open"] == true)
}

/// A majority of some segment, which includes no majority of the last two.
fn victims_in_the_past(fleet: &Fleet, segments: &[Value]) -> Option<Vec<usize>> {
    let members = |segment: &Value| serde_json::from_value(segment["members"].clone()).unwrap_or_default();
    let groups: Vec<Vec<SocketAddr>> = segments.iter().map(members).collect();
    let (past, tail) = groups.split_last_chunk::<2>()?;
    let spares_the_tail = |victims: &&[SocketAddr]| {
        tail.iter().all(|group| group.iter().filter(|member| !victims.contains(member)).count() >= 3)
    };
    let victims = past.iter().flat_map(|group| group.windows(3)).find(spares_the_tail)?;
    Some(fleet.running().filter(|node| victims.contains(&node.client)).map(|node| node.number).collect())
}

#[tokio::test]
async fn a_listing_is_read_and_appended_to_while_its_past_has_no_majority() {
    let mut fleet = Fleet::found_with(10, &["--segment-kib=16"]).await;
    for first in (0..ROWS).step_by(50) {
        call(&fleet, txn((first..first + 50).map(|row| put(key(row), vec![b'v'; 100])))).await;
    }
    let victims = eventually(async || {
        assert_eq!(newest_key(&fleet).await, key(ROWS - 1));
        let choose = |segments: Vec<Value>| {
            let victims = victims_in_the_past(&fleet, &segments).filter(|_| has_open_cover(&segments));
            victims.ok_or(format!("there is no cover, or the segments have not spread: {segments:?}"))
        };
        choose(segments(&fleet))?;
        // The first choice that is possible comes in the midst of the moves.
        choose(fleet.await_rest().await)
    })
    .await;

    fleet.kill(victims).await;
    call(&fleet, put(key(ROWS), "appended")).await;
    assert_eq!(newest_key(&fleet).await, key(ROWS));

    let (succeeded, said) = recover_with(&fleet, &["--give-up-older-data"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    assert!(!has_open_cover(&segments(&fleet)));
    call(&fleet, put(key(0), "rewritten")).await;
    assert_eq!(newest_key(&fleet).await, key(ROWS));
}
