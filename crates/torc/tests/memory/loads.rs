//! Bulk files count for what they unpack to, and for all that is kept with them.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use torc_bulk::{Cutter, DEADLINE};
use torc_etcd_api::pb;
use torc_protocol::api::MAX_KEY_BYTES;

use super::{MIB, SMALL_NODE, assert_takes_less_than, serving_ring};
use crate::support::client::Client;
use crate::support::fleet::{Fleet, eventually};

/// A `TxnRequest` with a field that the node does not know.
#[derive(Clone, prost::Message)]
struct PaddedTxn {
    #[prost(message, repeated, tag = "2")]
    success: Vec<pb::RequestOp>,
    #[prost(bytes = "vec", tag = "9999")]
    padding: Vec<u8>,
}

fn load_of(keys: impl IntoIterator<Item = String>, padding: usize) -> PaddedTxn {
    let rows = keys.into_iter().map(|key| (key, String::new()));
    let file = Cutter::new(Vec::new()).cut(rows).next().unwrap().unwrap();
    PaddedTxn { success: file.transaction().success, padding: vec![0; padding] }
}

/// Sends it until it is answered, or refused as too large.
async fn is_taken(client: &Client, load: PaddedTxn) -> bool {
    eventually(async || {
        let mut grpc = tonic::client::Grpc::new(client.channel.clone());
        grpc.ready().await.unwrap();
        let (mut call, path) = (tonic::Request::new(load.clone()), "/etcdserverpb.KV/Txn".parse().unwrap());
        call.set_timeout(DEADLINE);
        match grpc.unary::<_, pb::TxnResponse, _>(call, path, tonic_prost::ProstCodec::default()).await {
            Err(status) if !status.message().contains("too large") => Err(status.to_string()),
            reply => Ok(reply.is_ok()),
        }
    })
    .await
}

#[tokio::test]
async fn a_load_that_is_padded_beyond_the_limit_is_refused() {
    let (_fleet, client) = serving_ring(&[]).await;
    assert!(!is_taken(&client, load_of(["key".into()], 9 * MIB)).await, "a load of over 8 MiB is taken");
}

#[tokio::test]
async fn the_padding_of_a_load_is_not_kept() {
    let (fleet, client) = serving_ring(&[]).await;
    let load = async |number| assert!(is_taken(&client, load_of([format!("key{number}")], 7 * MIB)).await);
    assert_takes_less_than(200 * MIB, &fleet, stream::iter(0..60).for_each(load)).await;
}

#[tokio::test]
async fn files_that_compress_very_well_are_not_all_unpacked_at_once() {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    let zeros = "\0".repeat(MAX_KEY_BYTES - 16);
    let file = |file| load_of((0..1000).map(|row| format!("p/{file:03}{zeros}{row:04}")), 0);
    let loads = Vec::from_iter((0..45).map(file));
    let all = async {
        assert!(!join_all(loads.into_iter().map(|it| is_taken(&client, it))).await.contains(&false))
    };
    assert_takes_less_than(700 * MIB, &fleet, all).await;
}

#[tokio::test]
async fn plans_whose_callers_have_hung_up_do_not_pile_up_while_the_ring_is_away() {
    let mut fleet = Fleet::without_nodes(&[]);
    let [_, lone] = [(); 2].map(|()| fleet.prepare());
    fleet.start(lone);
    fleet[lone].await_log("listening").await;
    let border = |number| format!("{number:03}{}", "x".repeat(4000));
    let planned = |it| json!({"range": {"start": border(it), "end": {"Before": border(it + 1)}}, "bytes": 0});
    let plan = json!({"segments": Vec::from_iter((0..500).map(planned)), "phase": "Spread"}).to_string();
    let head = "POST /presplit HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json";
    let call = format!("{head}\r\ncontent-length: {}\r\n\r\n{plan}", plan.len());
    let hang_up = async |_| {
        let mut socket = TcpStream::connect(fleet[lone].client).await.unwrap();
        socket.write_all(call.as_bytes()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    assert_takes_less_than(200 * MIB, &fleet, stream::iter(0..100).for_each(hang_up)).await;
}
