//! Fetches another node's report over the peer protocol, for those who cannot reach that node's client port.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use torc_protocol::report::Report;

use crate::driver::Handle;

/// A packet may be lost, so a node is asked twice before it counts as silent.
const ATTEMPTS: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(1);
/// Most nodes have answered by then, and so cost no extra connection.
const TRY_PORT_AFTER: Duration = Duration::from_millis(100);

pub async fn report_of(node: Handle, peer: SocketAddr) -> Option<Report> {
    unless_refused(&node, peer, ask(&node, peer)).await?
}

/// The protocol is never told that a connection was refused, and would wait for its timeout.
pub async fn unless_refused<T>(
    node: &Handle,
    peer: SocketAddr,
    answer: impl Future<Output = T>,
) -> Option<T> {
    let is_closed = async {
        sleep(TRY_PORT_AFTER).await;
        node.transport.is_refused_by(peer).await
    };
    tokio::select! {
        answer = answer => Some(answer),
        true = is_closed => None,
    }
}

async fn ask(node: &Handle, peer: SocketAddr) -> Option<Report> {
    for _ in 0..ATTEMPTS {
        if let Ok(report) = timeout(TIMEOUT, node.enquire(peer)).await {
            return report;
        }
    }
    None
}
