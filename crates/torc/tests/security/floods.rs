//! Slow and greedy callers take a bounded share of a node, which serves others meanwhile.

use std::fs;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tonic::{Code, Status};
use torc_etcd_api::grpc::message;
use torc_etcd_api::pb;
use torc_protocol::api::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES};

use crate::memory::{MIB, connect_deaf, peak_memory};
use crate::security::caller::{Caller, Reception, Route, await_hang_up, grpc_head};
use crate::support::client::{Client, Request, Transport, put};
use crate::support::fleet::{Fleet, eventually};

#[tokio::test]
async fn more_half_open_connections_than_a_node_keeps_shut_nobody_out() {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).unwrap();
    let mut fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify reader --role read-only");

    let mut flood = Vec::new();
    for port in [fleet[0].client, fleet[0].peer] {
        for count in 0..1500 {
            let mut stream = TcpStream::connect(port).await.unwrap();
            // Every other one begins a handshake.
            stream.write_all(&b"\x16\x03\x01"[..count % 2 * 3]).await.unwrap();
            flood.push(stream);
        }
    }
    let health = Route::Http("GET /health", String::new());
    let reader = Caller::client(&fleet, "reader");
    assert_eq!(reader.visit(fleet[0].client, &health).await, Reception::Served);
    assert!(fs::read_dir(format!("/proc/{}/fd", fleet[0].pid())).unwrap().count() < 2 * 1024 + 100);
    // It knows only of the flooded node.
    fleet.add();
    fleet.await_whole().await;

    join_all(flood.into_iter().map(await_hang_up)).await;
    assert!(fleet[0].log().lines().count() < 50);
}

#[tokio::test]
async fn greedy_clients_take_bounded_memory_and_a_busy_one_is_served() {
    let fleet = Fleet::found(5).await;
    let (node, client) = (&fleet[0], Client::new(fleet[0].client));
    let assert_grew_less_than = |bytes, before| {
        let growth = peak_memory(node) - before;
        assert!(growth < bytes, "the node grew by {} MiB", growth / MIB);
    };

    // Millions of empty operations would take gigabytes once decoded.
    let before = peak_memory(node);
    let empty = pb::TxnRequest { success: vec![Default::default()], ..Default::default() };
    let body = prost::Message::encode_to_vec(&empty).repeat(MAX_REQUEST_BYTES - 10);
    let mut calls = connect_deaf(node.client).await;
    let (answer, mut stream) = calls.send_request(grpc_head("KV/Txn"), false).unwrap();
    stream.send_data([&[0], &(body.len() as u32).to_be_bytes()[..], &body].concat().into(), true).unwrap();
    let status = Status::from_header_map(answer.await.unwrap().headers()).unwrap();
    assert!(status.message().contains("too many operations"));
    let body = format!(r#"{{"success": [{}{{}}]}}"#, "{},".repeat(MAX_REQUEST_BYTES * 2 / 3 - 10));
    assert!(client.post("/v3/kv/txn", &body).await.unwrap_err().message.contains("too many operations"));
    assert_grew_less_than(150 * MIB, before);

    // Two gigabytes of requests that never end.
    let part = Bytes::from(vec![0; 4 * MIB]);
    let mut stalled = FuturesUnordered::new();
    let mut streams = Vec::new();
    for _ in 0..500 {
        calls = calls.ready().await.unwrap();
        let (answer, mut stream) = calls.send_request(grpc_head("KV/Put"), false).unwrap();
        stream.send_data(part.clone(), false).unwrap();
        stalled.push(answer);
        streams.push(stream);
    }
    for _ in 0..400 {
        let status = Status::from_header_map(stalled.next().await.unwrap().unwrap().headers()).unwrap();
        assert_eq!(status.code(), Code::ResourceExhausted);
    }
    client.call(Transport::Grpc, &put("large", vec![1; MAX_VALUE_BYTES])).await.unwrap();

    // As much in answers that are never read.
    let large = pb::RangeRequest { key: "large".into(), ..Default::default() };
    let (mut calls, mut unread) = (connect_deaf(node.client).await, Vec::new());
    let status = loop {
        assert!(unread.len() < 100, "the node holds every answer");
        calls = calls.ready().await.unwrap();
        let (answer, mut stream) = calls.send_request(grpc_head("KV/Range"), false).unwrap();
        stream.send_data(message::encode(&large), true).unwrap();
        let answer = answer.await.unwrap();
        match Status::from_header_map(answer.headers()) {
            Some(status) => break status,
            None => unread.push(answer),
        }
    };
    assert_eq!(status.code(), Code::ResourceExhausted);
    assert_grew_less_than(1024 * MIB, before);
    assert!(node.refusals("client_memory").await > 400);

    client.call(Transport::Json, &Request::RequestRange(large)).await.unwrap();
    let small = Request::RequestRange(pb::RangeRequest { key: "small".into(), ..Default::default() });
    let read = async || client.call(Transport::Grpc, &small).await.map_err(|failure| failure.message);
    join_all((0..4000).map(|_| eventually(read))).await;
}

#[tokio::test]
async fn a_node_opens_only_so_many_connections_for_the_questions_of_its_clients() {
    let fleet = Fleet::found(5).await;
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/stop-claim/{}", fleet[0].client, silent.local_addr().unwrap());
    let client = reqwest::Client::new();
    let ask = |_| client.post(&url).header("content-type", "application/json").body(r#""look""#).send();
    let (mut open, mut most) = (Vec::<TcpStream>::new(), 0);
    let count = async {
        loop {
            open.push(silent.accept().await.unwrap().0);
            open.retain(|stream| !matches!(stream.try_read(&mut [0; 4096]), Ok(0)));
            most = most.max(open.len());
        }
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..450).map(ask)) => {}
        () = count => {}
    }
    assert!((1..400).contains(&most), "{most}");
}
