//! `POST /restored` ends a restore or an import, so that no client goes on from a revision before it.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use torc_etcd_api::{Backend, note_restore};
use torc_protocol::api::Refusal;
use torc_protocol::reserved::CLIENT_KEYS;

use super::given_up::{MAX_BODY_BYTES, stored};
use super::hold::check_ring;
use crate::backup_calls::{RESTORED, Restored};
use crate::driver::Handle;

const TIMEOUT: Duration = Duration::from_secs(10);
const CANNOT_WRITE: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "this node cannot write to the ring");

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    Router::new()
        .route(RESTORED, post(restored).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
        .with_state(node)
}

async fn restored(State(node): State<Handle>, uri: Uri, Json(call): Json<Restored>) -> impl IntoResponse {
    check_ring(&node, &uri)?;
    let range = stored(&call.range);
    if range.is_empty() {
        return Err((StatusCode::BAD_REQUEST, "that range is empty"));
    }
    if !node.rights().may_write(&range) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not write those keys"));
    }
    let compacts = call.compacts && node.rights().may_write(&CLIENT_KEYS);
    let node = node.for_own_use();
    let at = note_restore(&node, &range).await.map_err(|_| CANNOT_WRITE)?;
    // A later compaction is as good.
    if compacts && node.compact(at, TIMEOUT).await.result.is_err_and(|it| it != Refusal::Collected) {
        return Err(CANNOT_WRITE);
    }
    Ok(())
}
