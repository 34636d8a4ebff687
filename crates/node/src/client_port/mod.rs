//! One port for clients and operators: etcd's API and the node's own pages, over HTTP/1 and HTTP/2.

mod access;
mod http2;
mod metrics;
mod operator;
mod ring;

use std::collections::HashMap;
use std::io::{self, Cursor};
use std::time::Duration;

use axum::{BoxError, Router};
use futures_util::TryFutureExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use crate::door::{Door, Guest};
use crate::driver::Handle;
pub use operator::Loss;

/// How HTTP/2's preface starts, and no HTTP/1 request.
const HTTP2_OPENING: [u8; 4] = *b"PRI ";
const OPENING_PATIENCE: Duration = Duration::from_secs(30);

pub async fn serve(door: Door, node: Handle) {
    let pages = operator::routes(node.clone())
        .merge(ring::routes(node.clone()))
        .merge(door.trust.clone().map(access::revocations).unwrap_or_default());
    let by_role = Mutex::new(HashMap::new());
    let host = move |guest: Guest| {
        let node = node.on_behalf_of(guest.role);
        let build =
            || access::guard(torc_etcd_api::json::routes(node.clone()).merge(pages.clone()), guest.role);
        let routes = by_role.lock().entry(guest.role).or_insert_with(build).clone();
        converse(guest, node, routes).map_err(io::Error::other)
    };
    door.serve(host).await;
}

async fn converse(
    Guest { mut stream, seat, .. }: Guest,
    node: Handle,
    routes: Router,
) -> Result<(), BoxError> {
    let mut opening = [0; HTTP2_OPENING.len()];
    timeout(OPENING_PATIENCE, stream.read_exact(&mut opening)).await??;
    seat.mark_used();
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(Cursor::new(opening).chain(reader), writer);
    if opening == HTTP2_OPENING {
        return http2::serve(stream, &node, &routes).await;
    }
    let mut http = http1::Builder::new();
    let connection = http
        .timer(TokioTimer::new())
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes));
    Ok(connection.await?)
}
