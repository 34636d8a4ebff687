//! `POST /retire/PEER_ADDRESS` takes an order of `torc retire`, for this node or, over the peer port, for another.

use std::net::SocketAddr;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use torc_etcd_api::Backend;

use crate::RetirementOrder;
use crate::driver::Handle;

pub fn routes(node: Handle) -> Router {
    Router::new().route("/retire/{peer}", post(pass_on)).with_state(node)
}

async fn pass_on(
    State(node): State<Handle>,
    Path(peer): Path<SocketAddr>,
    Json(order): Json<RetirementOrder>,
) -> Result<(), (StatusCode, String)> {
    let reply = if order.node.0 == node.identity().node {
        Ok(node.transport.retirement.deliver(order).await)
    } else {
        node.transport.pass_on(peer, order).await
    };
    let reply = reply.map_err(|error| (StatusCode::BAD_GATEWAY, format!("it gives no answer: {error}")))?;
    reply.map_err(|why| (StatusCode::CONFLICT, why))
}
