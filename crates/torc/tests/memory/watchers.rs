//! Many watchers that each leave a little unread hold up no other.

use std::net::SocketAddr;

use axum::http::Request;
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::{MIB, SMALL_NODE, serve, serving_ring};
use crate::support::client::put;
use crate::support::fleet::fresh_loopback_ip;
use crate::watch::watcher::{Watcher, under};

/// Of the keys under `w`.
const WATCH: &str = r#"{"create_request": {"key": "dw==", "range_end": "eA=="}}"#;

async fn a_prompt_watcher_gets_its_events_beside<Kept>(stalled: impl AsyncFn(SocketAddr) -> Kept) {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    let mut kept = Vec::new();
    for _ in 0..150 {
        kept.push(stalled(fleet[1].client).await);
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

#[tokio::test]
async fn watchers_that_stop_reading_their_sockets_hold_up_no_other() {
    a_prompt_watcher_gets_its_events_beside(async |node| {
        let mut socket = connect(node).await;
        let request = format!("POST /v3/watch HTTP/1.1\r\ncontent-length: {}\r\n\r\n{WATCH}", WATCH.len());
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_u8().await.unwrap();
        socket
    })
    .await;
}

#[tokio::test]
async fn nor_do_those_that_stop_reading_their_streams() {
    a_prompt_watcher_gets_its_events_beside(async |node| {
        let mut builder = h2::client::Builder::new();
        let handshake = builder.initial_window_size(1024).handshake(connect(node).await);
        let (calls, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let head = Request::post(format!("http://{node}/v3/watch")).body(()).unwrap();
        let (answer, mut stream) = calls.ready().await.unwrap().send_request(head, false).unwrap();
        stream.send_data(Bytes::from(WATCH), true).unwrap();
        answer.await.unwrap()
    })
    .await;
}
