//! Many watchers that each leave a little unread hold up no other.

use std::net::SocketAddr;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;

use super::{MIB, SMALL_NODE, serve, serving_ring};
use crate::support::client::put;
use crate::support::fleet::fresh_loopback_ip;
use crate::watch::watcher::{Watcher, under};

/// Of the keys under `w`. Lines of JSON with different ids cannot be shared.
fn json_watch(id: i64) -> String {
    format!(r#"{{"create_request": {{"key": "dw==", "range_end": "eA==", "watch_id": {id}}}}}"#)
}

async fn a_prompt_watcher_gets_its_events_beside<Kept>(stalled: impl AsyncFn(SocketAddr, i64) -> Kept) {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    let mut kept = Vec::new();
    for number in 1..=150 {
        kept.push(stalled(fleet[1].client, number).await);
    }
    let mut prompt = Watcher::open(fleet[1].client, under("w")).await;
    for number in 0..8 {
        serve(&client, &put(format!("w/{number}"), vec![7; 3 * MIB])).await;
        let response = prompt.next().await;
        assert!(!response.canceled && !response.events.is_empty(), "{}", response.cancel_reason);
    }
}

/// From an address of its own, so that the watchers are not taken for one large client.
async fn connect(node: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((fresh_loopback_ip(), 0).into()).unwrap();
    socket.connect(node).await.unwrap()
}

async fn watch_by_http1(node: SocketAddr, id: i64) -> TcpStream {
    let (mut socket, watch) = (connect(node).await, json_watch(id));
    let request = format!("POST /v3/watch HTTP/1.1\r\ncontent-length: {}\r\n\r\n{watch}", watch.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    socket
}

async fn call_by_http2(head: Request<()>, body: Bytes, node: SocketAddr, window: u32) -> h2::RecvStream {
    let mut builder = h2::client::Builder::new();
    let (calls, connection) =
        builder.initial_window_size(window).handshake(connect(node).await).await.unwrap();
    tokio::spawn(connection);
    let (answer, mut stream) = calls.ready().await.unwrap().send_request(head, false).unwrap();
    stream.send_data(body, true).unwrap();
    answer.await.unwrap().into_body()
}

#[tokio::test]
async fn watchers_that_stop_reading_their_sockets_hold_up_no_other() {
    a_prompt_watcher_gets_its_events_beside(watch_by_http1).await;
}

#[tokio::test]
async fn nor_do_those_that_stop_reading_their_streams() {
    a_prompt_watcher_gets_its_events_beside(async |node, id| {
        let head = Request::post(format!("http://{node}/v3/watch")).body(()).unwrap();
        call_by_http2(head, json_watch(id).into(), node, 1024).await
    })
    .await;
}

/// Fast enough not to be taken for stalled, and far too slow to finish a response before the prompt watcher gives up.
async fn trickle(mut stream: h2::RecvStream) {
    while let Some(Ok(chunk)) = stream.data().await {
        tokio::time::sleep(Duration::from_secs_f64(chunk.len() as f64 / 10_000.0)).await;
        _ = stream.flow_control().release_capacity(chunk.len());
    }
}

#[tokio::test]
async fn nor_do_those_that_read_json_at_a_trickle() {
    a_prompt_watcher_gets_its_events_beside(async |node, _| {
        let head = Request::post(format!("http://{node}/v3/watch")).body(()).unwrap();
        tokio::spawn(trickle(call_by_http2(head, json_watch(0).into(), node, 8 << 10).await));
    })
    .await;
}

#[tokio::test]
async fn nor_do_those_that_read_grpc_at_a_trickle_whatever_their_ids() {
    a_prompt_watcher_gets_its_events_beside(async |node, watch_id| {
        let create = RequestUnion::CreateRequest(pb::WatchCreateRequest { watch_id, ..under("w") });
        let message = pb::WatchRequest { request_union: Some(create) }.encode_to_vec();
        let body = [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat();
        let head = Request::post(format!("http://{node}/etcdserverpb.Watch/Watch"));
        let head = head.header("content-type", "application/grpc").body(()).unwrap();
        tokio::spawn(trickle(call_by_http2(head, body.into(), node, 8 << 10).await));
    })
    .await;
}
