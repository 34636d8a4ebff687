//! `POST /hold/REVISION` keeps a revision readable throughout the ring for a while longer, as a backup needs.
//! `POST /release/REVISION` ends the renewal of holds, and `POST /backed-up/REVISION` sets what `GET /last-backup` says.
//! `GET /leaps` gives the spans that the age of such a revision leaves out.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use torc_etcd_api::{Backend, COMPACTED};
use torc_protocol::api::{Detail, MAX_KEY_BYTES, Operation, Read, Refusal, Transaction};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::{CLIENT_KEYS, escape};
use torc_protocol::time::Timestamp;

use super::noted_revision::{BACKED_UP, RELEASED};
use super::operator::STOPPING;
use crate::driver::Handle;
use crate::health::{ANY_KEY, try_read};
use crate::usage::Client;

pub const HOLD_OF_FUTURE: &str = "that revision lies in the future";
const CANNOT_READ: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "this node cannot read the ring");
const CANNOT_WRITE: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "this node cannot write to the ring");
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A hold makes every disk grow, whichever keys its holder may read.
const LONGEST_HOLD_OF_READER: Duration = Duration::from_secs(24 * 3600);

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    let hold = post(hold).layer(DefaultBodyLimit::max(MAX_KEY_BYTES));
    Router::new()
        .route("/hold/{revision}", hold)
        .route("/release/{revision}", post(release))
        .route("/backed-up/{revision}", post(backed_up))
        .route("/last-backup", get(last_backup))
        .route("/leaps", get(async |State(node): State<Handle>| Json(node.leaps())))
        .with_state(node)
}

/// The node reads a key, to hear of every compaction so far, and reads it at the revision, to see that its replicas still
/// have that. A backup sends one of its own as the body, so that it depends on no other segments.
async fn hold(
    State(node): State<Handle>,
    Path(revision): Path<u64>,
    uri: Uri,
    key: Bytes,
) -> impl IntoResponse {
    check_ring(&node, &uri)?;
    if key.len() > MAX_KEY_BYTES + 1 {
        return Err((StatusCode::PAYLOAD_TOO_LARGE, "no key is that long"));
    }
    if !key.is_empty() && !node.rights().may_read(&KeyRange::single(&escape(&key))) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not read that key"));
    }
    let at = Timestamp(revision);
    if Some(at) <= released(&node).await {
        return Err((StatusCode::GONE, COMPACTED));
    }
    if !node.rights().may_write(&CLIENT_KEYS) {
        let present = node.execute(Transaction::default(), READ_TIMEOUT).await.result.or(Err(CANNOT_READ))?;
        if node.leaps().age_of(at, present.timestamp) > LONGEST_HOLD_OF_READER {
            return Err((StatusCode::GONE, COMPACTED));
        }
    }
    // The read may be slow or fail, and old versions are to be kept all the same.
    _ = node.hold(at, false).await;
    node.meters.holders.note(at, Client::current().map(|client| client.name.clone()).unwrap_or_default());
    let key = if key.is_empty() { ANY_KEY } else { &key };
    let past = Read { at: Some(at), detail: Detail::Keys, ..Read::of(KeyRange::single(&escape(key))) };
    let (present, past) = tokio::join!(
        try_read(&node, key, READ_TIMEOUT),
        node.execute(Operation::Read(past).into(), READ_TIMEOUT)
    );
    if matches!(past.result, Err(Refusal::Collected)) {
        return Err((StatusCode::GONE, COMPACTED));
    }
    let has_read = present.is_ok();
    node.hold(at, has_read).await.ok_or(STOPPING)?.map_err(|refusal| match refusal {
        Refusal::Collected => (StatusCode::GONE, COMPACTED),
        _ if has_read => (StatusCode::BAD_REQUEST, HOLD_OF_FUTURE),
        _ => CANNOT_READ,
    })
}

async fn release(State(node): State<Handle>, Path(revision): Path<u64>) -> impl IntoResponse {
    let released = RELEASED.raise(&node, Timestamp(revision)).await;
    released.map(|released| _ = node.meters.holders.note_release(Some(released))).map_err(|_| CANNOT_WRITE)
}

/// A hold must not depend on the row's segment, so the node goes by what it has read before if that is down.
async fn released(node: &Handle) -> Option<Timestamp> {
    node.meters.holders.note_release(RELEASED.read(node).await.ok().flatten())
}

async fn backed_up(State(node): State<Handle>, Path(revision): Path<u64>, uri: Uri) -> impl IntoResponse {
    check_ring(&node, &uri)?;
    // The node cannot check the claim, which silences an alert. So it believes only those who could delete every key anyway.
    if !node.rights().may_write(&CLIENT_KEYS) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not write all keys"));
    }
    BACKED_UP.raise(&node, Timestamp(revision)).await.map(drop).map_err(|_| CANNOT_WRITE)
}

async fn last_backup(State(node): State<Handle>) -> impl IntoResponse {
    BACKED_UP.read(&node).await.map(Json).map_err(|_| CANNOT_READ)
}

/// A caller may name the ring that it means, as `?ring=ID`, since an address can pass to a node of another ring. With
/// `&term=TERM` it also names an era, which must be the node's or an ancestor of that.
pub(super) fn check_ring(node: &Handle, uri: &Uri) -> Result<(), (StatusCode, &'static str)> {
    let holds = |condition: &str| match condition.split_once('=') {
        Some(("ring", ring)) => ring.parse() == Ok(node.identity().ring),
        Some(("term", term)) => term.parse().is_ok_and(|term| node.terms().contains(&term)),
        _ => true,
    };
    let is_meant = uri.query().unwrap_or_default().split('&').all(holds);
    is_meant.then_some(()).ok_or((StatusCode::SERVICE_UNAVAILABLE, "this node does not answer for that ring"))
}
