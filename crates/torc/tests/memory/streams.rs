//! A stream pays for the requests that it keeps, as they are in memory.

use std::io::Read;

use axum::http::Request;
use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::GzEncoder;
use futures_util::future::join_all;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;

use super::{MIB, SMALL_NODE, SMALL_NODE_BYTES, assert_takes_less_than, connect_deaf, serving_ring};
use crate::support::fleet::Fleet;

fn gzipped(message: &impl Message) -> Vec<u8> {
    let mut packed = Vec::new();
    GzEncoder::new(&message.encode_to_vec()[..], Compression::fast()).read_to_end(&mut packed).unwrap();
    [&[1], &(packed.len() as u32).to_be_bytes()[..], &packed].concat()
}

/// Gives the calls once each has begun, or has failed.
pub async fn open(fleet: &Fleet, count: usize, path: &str, body: Bytes) -> impl Sized {
    let media = if path.starts_with("v3/") { "application/json" } else { "application/grpc" };
    let (mut calls, mut answers) = (connect_deaf(fleet[0].client).await, Vec::new());
    for _ in 0..count {
        let head = Request::post(format!("http://{}/{path}", fleet[0].client)).header("content-type", media);
        calls = calls.ready().await.unwrap();
        let (answer, mut stream) =
            calls.send_request(head.header("grpc-encoding", "gzip").body(()).unwrap(), false).unwrap();
        stream.send_data(body.clone(), true).unwrap();
        answers.push(answer);
    }
    let answers = join_all(answers).await;
    assert!(answers.iter().flatten().any(|answer| answer.status().is_success()));
    answers
}

#[tokio::test]
async fn a_watch_of_health_does_not_keep_the_name_that_it_was_given() {
    let (fleet, _) = serving_ring(&[]).await;
    let calls = open(&fleet, 3000, "grpc.health.v1.Health/Watch", gzipped(&"a".repeat(65_000)).into());
    assert_takes_less_than(100 * MIB, &fleet, calls).await;
}

#[tokio::test]
async fn the_requests_of_a_stream_in_json_are_not_all_parsed_ahead() {
    let (fleet, _) = serving_ring(&[]).await;
    let body = r#"{"create_request": {"key": "YQ=="}}"#.repeat(2) + &"{}".repeat(32_000);
    assert_takes_less_than(100 * MIB, &fleet, open(&fleet, 100, "v3/watch", body.into())).await;
}

#[tokio::test]
async fn a_connection_keeps_no_room_for_a_burst_of_tiny_frames() {
    let (fleet, _) = serving_ring(&[]).await;
    let frame = |kind: u8, flags: u8, stream: u8, data: &[u8]| {
        [&[0, 0, data.len() as u8, kind, flags, 0, 0, 0, stream], data].concat()
    };
    let head = b"\x83\x86\x04\x0a/v3/kv/put\x01\x09localhost";
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let body = [frame(0, 0, 1, b" ").repeat(170_000), frame(0, 1, 1, b"{}")].concat();
    let call = [preface, frame(4, 0, 0, b""), frame(4, 1, 0, b""), frame(1, 4, 1, head), body].concat();
    let bursts = async {
        let mut sockets = Vec::new();
        for _ in 0..24 {
            let (mut socket, mut answer) = (TcpStream::connect(fleet[0].client).await.unwrap(), Vec::new());
            socket.write_all(&call).await.unwrap();
            while !String::from_utf8_lossy(&answer).contains("key is not provided") {
                assert_ne!(socket.read_buf(&mut answer).await.unwrap(), 0, "{}", answer.escape_ascii());
            }
            sockets.push(socket);
        }
        sockets
    };
    assert_takes_less_than(70 * MIB, &fleet, bursts).await;
}

#[tokio::test]
async fn the_requests_that_wait_on_an_unread_stream_of_watches_are_paid_for() {
    let (fleet, _) = serving_ring(&[SMALL_NODE]).await;
    let [key, range_end] = ["a", "b"].map(|letter| letter.repeat(4000).into());
    let create = pb::WatchCreateRequest { key, range_end, filters: vec![0; 4000], ..Default::default() };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let calls = open(&fleet, 1500, "etcdserverpb.Watch/Watch", gzipped(&request).repeat(64).into());
    assert_takes_less_than(SMALL_NODE_BYTES, &fleet, calls).await;
}
