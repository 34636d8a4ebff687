//! Valid requests take a bounded share of a node's memory, however few bytes they are. The kernel does the counting.

mod loads;
mod reads;
mod streams;
mod together;
mod transactions;
mod watchers;

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use tokio::net::TcpStream;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;

use crate::support::client::{Client, Request, branch, put};
use crate::support::fleet::{Fleet, Node, eventually};

pub const MIB: usize = 1 << 20;

/// A quarter of the usual memory, so that small floods fill the budgets.
const SMALL_NODE: &str = "--memory-mib=512";
const SMALL_NODE_BYTES: usize = 512 * MIB;

pub fn peak_memory(node: &Node) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<usize>().unwrap() << 10
}

/// Its window is closed, so that it is told how each call began, and never takes an answer.
pub async fn connect_deaf(node: SocketAddr) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(node).await.unwrap();
    let (calls, connection) =
        h2::client::Builder::new().initial_window_size(0).handshake(socket).await.unwrap();
    tokio::spawn(connection);
    calls
}

async fn serving_ring(options: &[&str]) -> (Fleet, Client) {
    let fleet = Fleet::found_with(5, options).await;
    let client = Client::new(fleet[0].client);
    serve(&client, &put("first", "")).await;
    (fleet, client)
}

/// Sends it as a `Txn`, with time to spare for a crowded machine.
async fn send(client: &Client, request: &Request) -> tonic::Result<()> {
    let mut call = tonic::Request::new(match request.clone() {
        Request::RequestTxn(txn) => txn,
        other => pb::TxnRequest { success: branch([other]), ..Default::default() },
    });
    call.set_timeout(Duration::from_secs(50));
    KvClient::new(client.channel.clone()).max_decoding_message_size(usize::MAX).txn(call).await.map(drop)
}

fn get(key: impl Into<Bytes>) -> Request {
    Request::RequestRange(pb::RangeRequest { key: key.into(), ..Default::default() })
}

/// A crowded machine causes refusals, so a write may take effect more than once.
async fn serve(client: &Client, request: &Request) {
    eventually(async || send(client, request).await.map_err(|it| it.to_string())).await;
}

/// Fails if any node's peak rises by so many bytes during `work`, or in what it does just afterwards.
async fn assert_takes_less_than(bytes: usize, fleet: &Fleet, work: impl Future) {
    let peaks = || Vec::from_iter(fleet.running().map(peak_memory));
    let (before, mut after) = (peaks(), Vec::new());
    let _kept = work.await;
    while std::mem::replace(&mut after, peaks()) != after {
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    let growth = Vec::from_iter(after.iter().zip(before).map(|(after, it)| after.saturating_sub(it) / MIB));
    println!("the nodes grew by {growth:?} MiB");
    assert!(growth.iter().all(|&it| it < bytes / MIB));
}
