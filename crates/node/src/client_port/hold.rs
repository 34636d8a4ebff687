//! `POST /hold/REVISION` keeps a revision readable throughout the ring for a while longer, as a backup needs.

use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use torc_etcd_api::{Backend, COMPACTED};
use torc_protocol::api::{MAX_KEY_BYTES, Refusal};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;
use torc_protocol::time::Timestamp;

use super::operator::{ANY_KEY, STOPPING, try_read};
use crate::driver::Handle;

pub const HOLD_OF_FUTURE: &str = "that revision lies in the future";
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    let hold = post(hold).layer(DefaultBodyLimit::max(MAX_KEY_BYTES));
    Router::new().route("/hold/{revision}", hold).with_state(node)
}

/// The node reads a key, to hear of every compaction so far. A backup sends one of its own as the body, so that it
/// depends on no other segments.
async fn hold(State(node): State<Handle>, Path(revision): Path<u64>, key: Bytes) -> impl IntoResponse {
    if !key.is_empty() && !node.rights().may_read(&KeyRange::single(&escape(&key))) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not read that key"));
    }
    let at = Timestamp(revision);
    // The read may be slow or fail, and old versions are to be kept all the same.
    _ = node.hold(at, false).await;
    let has_read = try_read(&node, if key.is_empty() { ANY_KEY } else { &key }, READ_TIMEOUT).await.is_ok();
    node.hold(at, has_read).await.ok_or(STOPPING)?.map_err(|refusal| match refusal {
        Refusal::Collected => (StatusCode::GONE, COMPACTED),
        _ if has_read => (StatusCode::BAD_REQUEST, HOLD_OF_FUTURE),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "this node cannot read the ring"),
    })
}
