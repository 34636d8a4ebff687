//! What operators and their tools ask of one node.

use std::net::SocketAddr;

use axum::extract::{Path, RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde_json::json;
use torc_etcd_api::Backend;
use torc_protocol::digests::DigestQuery;
use torc_protocol::report::Report;

use super::access::Routes;
use super::{metrics, relay};
use crate::driver::Handle;

pub(super) const STOPPING: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "this node is stopping");

pub fn routes(node: Handle) -> Router {
    Router::new()
        .route("/health", get(health))
        .route("/livez", get(liveness))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics))
        .route("/node", get(report))
        .route("/node/{peer}", get(report_of_peer))
        .route("/digests", post(digests))
        .with_state(node)
}

/// As in etcd, `exclude=NOSPACE` overlooks that alarm, and `serializable=true` asks only about this node.
async fn health(
    State(node): State<Handle>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> impl IntoResponse {
    // `torc status` must not add to the clients' operations that it shows.
    let node = if headers.contains_key(torc_tls::FROM_COMMAND) { node.for_own_use() } else { node };
    let has = |parameter| query.iter().flat_map(|query| query.split('&')).any(|it| it == parameter);
    let health = if !has("exclude=NOSPACE") && node.lacks_space().await {
        Err("ALARM NOSPACE".to_owned())
    } else if has("serializable=true") {
        node.inspect().await.map(drop).ok_or_else(|| STOPPING.1.to_owned())
    } else {
        node.health().await
    };
    match health {
        Ok(()) => (StatusCode::OK, Json(json!({ "health": "true" }))),
        Err(reason) => {
            (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "health": "false", "reason": reason })))
        }
    }
}

/// Only that the node's loop runs. A restart would not help a node that merely cannot reach its ring.
async fn liveness(State(node): State<Handle>) -> impl IntoResponse {
    node.inspect().await.map(|_| "ok\n").ok_or(STOPPING)
}

async fn readiness(State(node): State<Handle>) -> impl IntoResponse {
    node.health().await.map(|()| "ok\n").map_err(|reason| (StatusCode::SERVICE_UNAVAILABLE, reason))
}

async fn metrics(State(node): State<Handle>, headers: axum::http::HeaderMap) -> impl IntoResponse {
    let accept = headers.get("accept").and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let page = metrics::render(node).await.map(|text| metrics::in_format_for(accept, text));
    page.map(|(kind, text)| ([(CONTENT_TYPE, kind)], text)).ok_or(STOPPING)
}

async fn report(State(node): State<Handle>, Extension(caller): Extension<Routes>) -> impl IntoResponse {
    node.inspect().await.map(|snapshot| shown_to(caller, snapshot.report)).ok_or(STOPPING)
}

async fn report_of_peer(
    State(node): State<Handle>,
    Extension(caller): Extension<Routes>,
    Path(peer): Path<SocketAddr>,
) -> impl IntoResponse {
    let report = relay::report_of(node, peer).await;
    report.map(|report| shown_to(caller, report)).ok_or((StatusCode::BAD_GATEWAY, "no node answers there"))
}

fn shown_to(caller: Routes, mut report: Report) -> Json<Report> {
    report.vitals.usage.keys.take_if(|_| !caller.may_administer);
    Json(report)
}

async fn digests(State(node): State<Handle>, Json(query): Json<DigestQuery>) -> impl IntoResponse {
    if query.range.is_empty() {
        return Err((StatusCode::BAD_REQUEST, "the range has no keys"));
    }
    node.digests(query).await.map(Json).ok_or(STOPPING)
}
