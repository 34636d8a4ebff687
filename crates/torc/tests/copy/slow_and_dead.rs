//! Loads in which some segments' pieces hang, or an endpoint vanishes.

use std::fs;
use std::future::pending;
use std::net::SocketAddr;
use std::process::Stdio;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::timeout;
use torc_etcd_api::pb::{RangeRequest, kv_client::KvClient};

use crate::copy::command;
use crate::copy::taps::ring_behind;
use crate::support::client::{Client, everything};
use crate::support::fleet::{Fleet, eventually};
use crate::support::{TIMEOUT, torc};

/// The first key of the piece that a call carries.
fn piece_in(call: &[u8]) -> Option<&[u8]> {
    const MAGIC: &[u8] = b"torc bulk 1\n";
    let header = &call[call.windows(MAGIC.len()).take(100).position(|it| it == MAGIC)? + MAGIC.len()..];
    Some(&header[1..=usize::from(header[0])])
}

async fn read_body(body: &mut RecvStream) -> Result<Bytes> {
    let mut all = BytesMut::new();
    while let Some(data) = body.data().await.transpose()? {
        body.flow_control().release_capacity(data.len())?;
        all.extend(data);
    }
    Ok(all.freeze())
}

/// Passes each call on by itself, once `gate` has returned for its body.
async fn relay<F: Future<Output = ()> + Send>(
    mut client: TcpStream,
    node: SocketAddr,
    gate: impl Fn(Bytes) -> F + Clone + Send + 'static,
) -> Result<()> {
    let (mut node, mut opening) = (TcpStream::connect(node).await?, [0; 3]);
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    client.peek(&mut opening).await?;
    if opening != *b"PRI" {
        return Ok(copy_bidirectional(&mut client, &mut node).await.map(drop)?);
    }
    let (sender, connection) = h2::client::handshake(node).await?;
    tokio::spawn(connection);
    let mut calls = h2::server::handshake(client).await?;
    while let Some((call, mut respond)) = calls.accept().await.transpose()? {
        let (sender, gate) = (sender.clone(), gate.clone());
        tokio::spawn(async move {
            let (head, mut body) = call.into_parts();
            let body = read_body(&mut body).await?;
            gate(body.clone()).await;
            let (answer, mut stream) =
                sender.ready().await?.send_request(axum::http::Request::from_parts(head, ()), false)?;
            stream.send_data(body, true)?;
            let (head, mut body) = answer.await?.into_parts();
            let is_all = head.headers.contains_key("grpc-status");
            let mut stream = respond.send_response(axum::http::Response::from_parts(head, ()), is_all)?;
            if !is_all {
                stream.send_data(read_body(&mut body).await?, false)?;
                stream.send_trailers(body.trailers().await?.unwrap_or_default())?;
            }
            anyhow::Ok(())
        });
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segments_whose_pieces_hang_hold_up_no_others_in_an_import() {
    // These make twelve segments of two pieces each, of which the first two segments hang.
    const KEYS: i64 = 40_000;
    let is_open = watch::Sender::new(false);
    let watched = is_open.clone();
    let gate = move |call: Bytes| {
        let mut is_open = watched.subscribe();
        async move {
            if piece_in(&call).is_some_and(|first| first < b"k/06500".as_slice()) {
                _ = is_open.wait_for(|is_open| *is_open).await;
            }
        }
    };
    let (fleet, relayed) = ring_behind(&[], move |client, node| relay(client, node, gate.clone())).await;
    let lines = fleet.folder().join("lines").display().to_string();
    let line = |index| format!("{{\"key\":\"k/{index:05}\",\"value\":\"{index:2000}\"}}\n");
    fs::write(&lines, String::from_iter((0..KEYS).map(line))).unwrap();
    let kv = KvClient::new(Client::new(fleet.endpoint()).channel);
    let await_all_from = async |first: i64| {
        let key = format!("k/{first:05}").into();
        let count = RangeRequest { key, count_only: true, ..everything() };
        eventually(async || match kv.clone().range(count.clone()).await.map(|it| it.into_inner().count) {
            Ok(count) if count == KEYS - first => Ok(()),
            other => Err(format!("of the keys from {first} on there are {other:?}")),
        })
        .await;
    };

    let mut import = command(relayed, &["import", &lines, "--parallel=3"]);
    let mut import = import.stdout(Stdio::null()).spawn().unwrap();
    await_all_from(7000).await;
    assert!(import.try_wait().unwrap().is_none());
    is_open.send_replace(true);
    assert!(import.wait().await.unwrap().success());
    await_all_from(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_benchmarks_load_leaves_an_endpoint_that_vanishes_with_a_piece() {
    let fleet = Fleet::found(5).await;
    let node = fleet[0].client;
    let listener = TcpListener::bind((node.ip(), 0)).await.unwrap();
    let endpoints = format!("--endpoints={},{}", listener.local_addr().unwrap(), fleet[1].client);
    let has_vanished = watch::Sender::new(false);
    let watched = has_vanished.clone();
    let gate = move |call: Bytes| {
        watched.send_modify(|has_vanished| *has_vanished |= piece_in(&call).is_some());
        let has_vanished = *watched.borrow();
        async move {
            if has_vanished {
                pending().await
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, node, gate.clone()));
        }
    });

    let bench = async |flags: &[&str]| {
        let mut bench = Command::from(torc());
        bench.args(["bench", "--data-set=site", "--seed=1", "--articles=2000"]).args(flags);
        let output = timeout(TIMEOUT, bench.kill_on_drop(true).output()).await;
        let output = output.expect("it waits for the endpoint that has vanished").unwrap();
        assert!(output.status.success(), "{flags:?}: {output:?}");
    };
    bench(&["--phases=load", "--plan-kib=256", "--timeout=3600", &endpoints]).await;
    assert!(*has_vanished.borrow());
    bench(&["--phases=audit", "--timeout=60", &format!("--endpoints={node}")]).await;
}
