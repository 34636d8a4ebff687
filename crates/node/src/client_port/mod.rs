//! One port for clients and operators: etcd's API and the node's own pages, over HTTP/1 and HTTP/2.

mod http2;
mod metrics;
mod operator;
mod ring;

use std::io::Cursor;
use std::time::Duration;

use axum::{BoxError, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::timeout;

use crate::driver::Handle;
use crate::listener::Listener;
pub use operator::Loss;

/// How HTTP/2's preface starts, and no HTTP/1 request.
const HTTP2_OPENING: [u8; 4] = *b"PRI ";
const OPENING_PATIENCE: Duration = Duration::from_secs(30);

pub async fn serve(listener: Listener, node: Handle) {
    let routes = torc_etcd_api::json::routes(node.clone())
        .merge(ring::routes(node.clone()))
        .merge(operator::routes(node.clone()));
    loop {
        let (stream, client) = listener.accept().await;
        let connection = converse(stream, node.clone(), routes.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("lost the client at {client}: {error}");
            }
        });
    }
}

async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    node: Handle,
    routes: Router,
) -> Result<(), BoxError> {
    let mut opening = [0; HTTP2_OPENING.len()];
    timeout(OPENING_PATIENCE, stream.read_exact(&mut opening)).await??;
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
