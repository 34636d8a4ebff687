//! What operators and their tools ask of one node.

use std::net::SocketAddr;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use torc_etcd_api::Backend;
use torc_protocol::api::{Detail, Operation, Read, Refusal};
use torc_protocol::disputes::Ruling;
use torc_protocol::identity::{NodeId, Peer};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;
use torc_protocol::time::Timestamp;

use super::{metrics, relay};
use crate::driver::Handle;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const ANY_KEY: &[u8] = b"health";
pub(super) const STOPPING: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "this node is stopping");

/// The body of `POST /recover`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Nodes whose disks will never return.
    Lost(Vec<NodeId>),
    /// Keys whose members all run, but on disks that are too old, and whose newer disks will never return.
    Outdated(KeyRange),
    /// Keys whose members all run, but on disks of which witnesses know later copies, and which no later group serves.
    Refuted(KeyRange),
    /// Keys of which only thin copies are left, and at best a full one that has the writes up to `kept_to`.
    OlderData { range: KeyRange, kept_to: Timestamp },
    /// What other groups have of some keys, beside the one that is to keep them.
    Rivals(Ruling),
    /// Keys that are about to lose data in one of these ways, so that no cover may stay over them.
    Covered(KeyRange),
    /// Keys that this node may still take for its own, although that peer has a seat in a later view of them.
    MovedOn(Peer),
    /// Keys of which no replica will return, and which this node is to found anew with some of the survivors.
    Abandoned { range: KeyRange, survivors: Vec<NodeId> },
    /// One of the others, with the ring's time `at` which the operator looked at the ring.
    Dated { at: Timestamp, loss: Box<Loss> },
}

pub fn routes(node: Handle) -> Router {
    Router::new()
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .route("/node", get(report))
        .route("/node/{peer}", get(report_of_peer))
        .route("/recover", post(recover))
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

async fn metrics(State(node): State<Handle>) -> impl IntoResponse {
    metrics::render(node).await.map(|text| ([(CONTENT_TYPE, metrics::CONTENT_TYPE)], text)).ok_or(STOPPING)
}

async fn report(State(node): State<Handle>) -> impl IntoResponse {
    node.inspect().await.map(|snapshot| Json(snapshot.report)).ok_or(STOPPING)
}

async fn report_of_peer(State(node): State<Handle>, Path(peer): Path<SocketAddr>) -> impl IntoResponse {
    relay::report_of(node, peer).await.map(Json).ok_or((StatusCode::BAD_GATEWAY, "no node answers there"))
}

async fn recover(State(node): State<Handle>, Json(loss): Json<Loss>) -> impl IntoResponse {
    tracing::warn!(?loss, "an operator has declared a loss for good");
    let loss = match loss {
        Loss::Dated { at, loss } => node.date_loss(at).await.map(|()| *loss).ok_or(STOPPING)?,
        loss => loss,
    };
    match loss {
        Loss::Dated { .. } => return Err((StatusCode::BAD_REQUEST, "a loss has only one date")),
        Loss::Lost(nodes) => node.declare_lost(nodes).await,
        Loss::Outdated(range) => node.declare_outdated(range).await,
        Loss::Refuted(range) => node.overrule_witnesses(range).await,
        Loss::OlderData { range, kept_to } => node.declare_older_data_lost(range, kept_to).await,
        Loss::Rivals(ruling) => node.rule(ruling).await,
        Loss::MovedOn(peer) => node.ask_for_later_views(peer).await,
        Loss::Covered(range) => node.close_covers(range).await,
        Loss::Abandoned { range, survivors } => node.found_anew(range, survivors).await,
    }
    .ok_or(STOPPING)
}
