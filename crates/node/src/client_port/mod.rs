//! One port for clients and operators: etcd's API and the node's own pages, over HTTP/1 and HTTP/2.

mod metrics;
mod operator;

use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;

use crate::driver::Handle;
use crate::listener::Listener;
pub use operator::Loss;

/// Wide enough that a large value crosses a slow link in a few round trips.
const STREAM_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
const STREAMS_PER_CONNECTION: u32 = 8192;

pub async fn serve(listener: Listener, node: Handle) {
    let routes = torc_etcd_api::router(node.clone()).merge(operator::routes(node));
    let service = TowerToHyperService::new(routes);

    let mut http = Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new());
    http.http2()
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        // After a pause, a whole connection's calls may have timed out; that is not an attack.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize);

    loop {
        let (stream, client) = listener.accept().await;
        let connection = http.serve_connection(TokioIo::new(stream), service.clone()).into_owned();
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("lost the client at {client}: {error}");
            }
        });
    }
}
