//! `POST /recover` takes one order of `torc recover`, for this node or, over the peer port, for another.
//!
//! The answer is that node's response, and is empty if it gave none.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use bytes::Bytes;
use torc_protocol::era::Order;
use torc_protocol::formats::MAX_PACKET_BYTES;
use torc_protocol::identity::{NodeId, Peer};

use super::relay;
use crate::driver::Handle;

/// An order may have to wait for a sync.
pub const ORDER_TIMEOUT: Duration = Duration::from_secs(5);

type Answer = Result<Vec<u8>, (StatusCode, &'static str)>;

pub fn routes(node: Handle) -> Router {
    let for_this = async |State(node), order| pass_on(node, None, order).await;
    let for_peer = async |State(node), Path((id, address)): Path<(u64, SocketAddr)>, order| {
        pass_on(node, Some(Peer { id: NodeId(id), address }), order).await
    };
    Router::new()
        .route("/recover", post(for_this))
        .route("/recover/{id}/{address}", post(for_peer))
        .layer(DefaultBodyLimit::max(MAX_PACKET_BYTES))
        .with_state(node)
}

async fn pass_on(node: Handle, to: Option<Peer>, order: Bytes) -> Answer {
    let order = Order::from_bytes(&order)
        .ok_or((StatusCode::BAD_REQUEST, "that is no order; use `torc recover` of this node's release"))?;
    let response = tokio::time::timeout(ORDER_TIMEOUT, node.order(to, order));
    let response = match to {
        Some(peer) => relay::unless_refused(&node, peer.address, response).await.and_then(Result::ok),
        None => response.await.ok(),
    };
    Ok(response.flatten().map(|response| response.to_bytes()).unwrap_or_default())
}
