//! What operators and their tools ask of one node.

use std::net::SocketAddr;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::json;
use torc_etcd_api::Backend;
use torc_protocol::api::{Detail, Operation, Read, Refusal};
use torc_protocol::digests::DigestQuery;
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;

use super::{metrics, relay};
use crate::driver::Handle;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const ANY_KEY: &[u8] = b"health";
pub(super) const STOPPING: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "this node is stopping");

pub fn routes(node: Handle) -> Router {
    Router::new()
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .route("/node", get(report))
        .route("/node/{peer}", get(report_of_peer))
        .route("/digests", post(digests))
        .with_state(node)
}

async fn health(State(node): State<Handle>) -> impl IntoResponse {
    match check_health(&node).await {
        Ok(()) => (StatusCode::OK, Json(json!({ "health": "true" }))),
        Err(reason) => {
            (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "health": "false", "reason": reason })))
        }
    }
}

/// Healthy means that peers can connect, as far as is known, that the node is not sick, and that a real read has just
/// been served.
async fn check_health(node: &Handle) -> Result<(), String> {
    if let Some(reason) = node.transport.call_backs.verdict() {
        return Err(reason);
    }
    if let Some(ailment) = node.sickness() {
        return Err(format!("this node has long been slower than its peers: {ailment}"));
    }
    try_read(node, ANY_KEY, HEALTH_TIMEOUT).await.map_err(|refusal| refusal.to_string())
}

/// Takes a client's key.
pub(super) async fn try_read(node: &Handle, key: &[u8], timeout: Duration) -> Result<(), Refusal> {
    let read = Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&escape(key))) };
    node.execute(Operation::Read(read).into(), timeout).await.result.map(drop)
}

async fn metrics(State(node): State<Handle>, headers: axum::http::HeaderMap) -> impl IntoResponse {
    let accept = headers.get("accept").and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let page = metrics::render(node).await.map(|text| metrics::in_format_for(accept, text));
    page.map(|(kind, text)| ([(CONTENT_TYPE, kind)], text)).ok_or(STOPPING)
}

async fn report(State(node): State<Handle>) -> impl IntoResponse {
    node.inspect().await.map(|snapshot| Json(snapshot.report)).ok_or(STOPPING)
}

async fn report_of_peer(State(node): State<Handle>, Path(peer): Path<SocketAddr>) -> impl IntoResponse {
    relay::report_of(node, peer).await.map(Json).ok_or((StatusCode::BAD_GATEWAY, "no node answers there"))
}

async fn digests(State(node): State<Handle>, Json(query): Json<DigestQuery>) -> impl IntoResponse {
    if query.range.is_empty() {
        return Err((StatusCode::BAD_REQUEST, "the range has no keys"));
    }
    node.digests(query).await.map(Json).ok_or(STOPPING)
}
