//! `POST /given-up` says when an operator last gave up writes to some keys, so that a backup can tell if it has any of those.
//! `GET /eras` lists the terms of the eras that have led to this one, so that it can tell the two sides of a recovery apart.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use torc_etcd_api::Backend;
use torc_protocol::api::MAX_KEY_BYTES;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::keys::{End, Key, KeyRange};
use torc_protocol::reserved::escape_range;

use super::hold::check_ring;
use crate::driver::Handle;

const TIMEOUT: Duration = Duration::from_secs(5);
/// Two keys, with up to four characters for each byte.
pub(super) const MAX_BODY_BYTES: usize = 9 * MAX_KEY_BYTES;

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    let given_up = post(given_up).layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    let eras = get(async |State(node): State<Handle>| Json(node.terms().to_vec()));
    Router::new().route("/given-up", given_up).route("/eras", eras).with_state(node)
}

/// A majority of each of the range's segments has to answer.
async fn given_up(State(node): State<Handle>, uri: Uri, Json(range): Json<KeyRange>) -> impl IntoResponse {
    check_ring(&node, &uri)?;
    let range = readable(&node, &range)?;
    let follow = Follow {
        topic: Topic { range, with_previous: false, with_ranges: false },
        position: FollowFrom::Now,
    };
    let present = node.follow(follow, TIMEOUT).await;
    present
        .map(|present| Json(present.given_up_at))
        .map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, "this node cannot read the ring"))
}

/// A caller's range as the ring stores it, if the caller may read it.
pub(super) fn readable(node: &Handle, range: &KeyRange) -> Result<KeyRange, (StatusCode, &'static str)> {
    let range = stored(range);
    if range.is_empty() {
        return Err((StatusCode::BAD_REQUEST, "that range is empty"));
    }
    if !node.rights().may_read(&range) {
        return Err((StatusCode::FORBIDDEN, "this certificate may not read those keys"));
    }
    Ok(range)
}

/// A caller's range as the ring stores it. Any bound can become the border of a segment, so it loses the bytes that no key has.
pub(super) fn stored(range: &KeyRange) -> KeyRange {
    let cut = |bound: &Key| Key::copy_from_slice(&bound[..bound.len().min(MAX_KEY_BYTES + 1)]);
    let end = range.end.key().map_or(End::Open, |end| End::Before(cut(end)));
    escape_range(&KeyRange { start: cut(&range.start), end })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_bound_is_cut_and_admits_the_same_keys() {
        let asked = KeyRange::new(vec![b'b'; 700_000], vec![b'd'; 700_000]);
        let cut = stored(&asked);
        assert_eq!([cut.start.len(), cut.end.key().unwrap().len()], [MAX_KEY_BYTES + 1; 2]);
        for key in b"abcde".map(|letter| vec![letter; MAX_KEY_BYTES]) {
            assert_eq!(cut.contains(&key), asked.contains(&key));
        }
    }
}
