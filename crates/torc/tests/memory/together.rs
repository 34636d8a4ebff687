//! The ceilings of a node's budgets add up to far more than it has, so they must all give way.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use torc_bulk::Cutter;
use torc_etcd_api::grpc::message;
use torc_etcd_api::{Atomic, pb};

use super::streams::open;
use super::transactions::atomic;
use super::{MIB, SMALL_NODE, SMALL_NODE_BYTES, assert_takes_less_than, get, send, serve, serving_ring};
use crate::support::client::{Client, Request, put, txn};

const KINDS: usize = 5;

fn everything_large() -> pb::RangeRequest {
    pb::RangeRequest { key: "large/".into(), range_end: "large0".into(), ..Default::default() }
}

fn request(kind: usize, name: &str, noise: &[u8]) -> Request {
    let keys = |count| (0..count).map(move |number: usize| format!("{name}/{number:05}"));
    match kind {
        0 => txn(keys(10_000).map(|key| atomic(key, Atomic::Add(1)))),
        1 => txn(keys(10_000).map(get)),
        2 => put(name.to_owned(), noise.to_vec()),
        3 => Request::RequestRange(everything_large()),
        _ => {
            let file = Cutter::new(Vec::new()).cut([(name.as_bytes(), noise)].into_iter()).next();
            Request::RequestTxn(file.unwrap().unwrap().transaction())
        }
    }
}

#[tokio::test]
async fn a_node_keeps_within_its_memory_while_all_its_budgets_are_full() {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    for number in 0..12 {
        serve(&client, &put(format!("large/{number}"), vec![0; 4 * MIB])).await;
    }
    let noise = Vec::from_iter(rand::random_iter::<u8>().take(3 * MIB));
    let flood = async |caller: usize| {
        let (client, began) = (Client::new(fleet[0].client), Instant::now());
        for round in (0..4).take_while(|_| began.elapsed() < Duration::from_secs(15)) {
            let request = request(caller % KINDS, &format!("{caller}/{round}"), &noise);
            _ = timeout(Duration::from_secs(10), send(&client, &request)).await;
            sleep(Duration::from_millis(rand::random_range(0..3000))).await;
        }
    };
    let floods = async {
        let some = message::encode(&pb::RangeRequest { limit: 2, ..everything_large() });
        let _unread = open(&fleet, 12, "etcdserverpb.KV/Range", some).await;
        tokio::join!(join_all((0..16 * KINDS).map(flood)), async { serve(&client, &put("small", "")).await });
    };
    assert_takes_less_than(SMALL_NODE_BYTES, &fleet, floods).await;
    for kind in 0..KINDS {
        serve(&client, &request(kind, &format!("after/{kind}"), &noise)).await;
    }
}
