//! `POST /presplit` has the ring make and spread the segments of a bulk load. Whoever may write the keys may ask for that.

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use tokio::sync::Semaphore;
use torc_etcd_api::Backend;
use torc_protocol::presplit::{MAX_BORDER_BYTES, PlannedSegment, Presplit};

use super::given_up::stored;
use super::operator::STOPPING;
use crate::driver::Handle;

/// For the bytes of the plans that are being passed on. That goes on after a caller has hung up, and its connection no longer pays.
static ROOM: Semaphore = Semaphore::const_new(4 * MAX_BORDER_BYTES);
const LEAST_PLAN_BYTES: usize = 16 << 10;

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
    let bytes = plan.segments.iter().map(|PlannedSegment { range, .. }| {
        size_of::<PlannedSegment>() + range.start.len() + range.end.key().map_or(0, |end| end.len())
    });
    let room = ROOM.acquire_many(bytes.sum::<usize>().max(LEAST_PLAN_BYTES) as u32).await;
    let passing_on = async move {
        let _room = room;
        node.presplit(plan).await
    };
    tokio::spawn(passing_on).await.ok().flatten().map(Json).ok_or(STOPPING)
}
