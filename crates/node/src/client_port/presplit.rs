//! `POST /presplit` has the ring make and spread the segments of a bulk load. Whoever may write the keys may ask for that.

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use torc_etcd_api::Backend;
use torc_protocol::presplit::{MAX_BORDER_BYTES, Presplit};

use super::given_up::stored;
use super::operator::STOPPING;
use crate::driver::Handle;

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    // JSON takes up to four bytes for each of a key's.
    let presplit = post(presplit).layer(DefaultBodyLimit::max(5 * MAX_BORDER_BYTES));
    Router::new().route("/presplit", presplit).with_state(node)
}

async fn presplit(State(node): State<Handle>, Json(mut plan): Json<Presplit>) -> impl IntoResponse {
    plan.segments.iter_mut().for_each(|segment| segment.range = stored(&segment.range));
    plan.check().map_err(|complaint| (StatusCode::BAD_REQUEST, complaint))?;
    if !plan.segments.iter().all(|segment| node.rights().may_write(&segment.range)) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not write those keys"));
    }
    node.presplit(plan).await.map(Json).ok_or(STOPPING)
}
