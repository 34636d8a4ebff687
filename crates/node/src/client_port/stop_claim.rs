//! `POST /stop-claim/PEER_ADDRESS` takes an order of `torc safe-to-stop`, for this node or, over the peer port, for another.

use std::net::SocketAddr;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};

use crate::ClaimOrder;
use crate::driver::Handle;

pub const STOP_CLAIM: &str = "/stop-claim/";

pub fn routes(node: Handle) -> Router {
    Router::new().route(&format!("{STOP_CLAIM}{{peer}}"), post(pass_on)).with_state(node)
}

async fn pass_on(
    State(node): State<Handle>,
    Path(peer): Path<SocketAddr>,
    Json(order): Json<ClaimOrder>,
) -> Result<Json<bool>, (StatusCode, String)> {
    let is_claimed = node.transport.pass_claim_on(peer, order).await;
    is_claimed.map(Json).map_err(|error| (StatusCode::BAD_GATEWAY, format!("it gives no answer: {error}")))
}
