//! `POST /retire/PEER_ADDRESS` takes an order of `torc retire`, for this node or, over the peer port, for another.

use std::io::ErrorKind;
use std::net::SocketAddr;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use torc_etcd_api::Backend;

use crate::driver::Handle;
use crate::{NODE_IS_GONE, RetirementOrder};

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
    match reply {
        Ok(reply) => reply.map_err(|why| (StatusCode::CONFLICT, why)),
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
            Err((StatusCode::CONFLICT, NODE_IS_GONE.into()))
        }
        Err(error) => Err((StatusCode::BAD_GATEWAY, format!("it gives no answer: {error}"))),
    }
}
