//! The calls with which a backup reads the ring. [`crate::backup_calls`] has their messages.
//!
//! All that they send has been confirmed by a majority, as for any read or watch. So any node can answer, but one with a
//! replica has the values at hand, and they cross the network only once.

mod changes;
mod pages;
mod places;
mod rest;

use std::io;

use axum::body::Body;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use futures_util::{Stream, StreamExt};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use torc_etcd_api::json::IsStreamed;
use torc_etcd_api::{Account, Backend};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use super::given_up::{MAX_BODY_BYTES, readable};
use crate::backup_calls::{BORDERS, CHANGES, Compressed, HIGHEST_LEVEL, MOST_RANGES, PAGES, PRESENT, Query};
use crate::compression;
use crate::driver::Handle;
use crate::usage::Client;
use places::Places;

static SCANS: Places = Places::new();
/// A follower has no other way to its changes, so full backups must not crowd it out.
static FOLLOWERS: Places = Places::new();
/// A donor gives only one core.
static COMPRESSIONS: Semaphore = Semaphore::const_new(1);

type Refused = (StatusCode, &'static str);

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    Router::new()
        .route(PAGES, post(pages::pages))
        .route(BORDERS, post(pages::borders))
        .route(PRESENT, post(changes::present))
        .route(CHANGES, post(changes::changes))
        .layer(DefaultBodyLimit::max(MOST_RANGES * MAX_BODY_BYTES))
        .with_state(node.for_own_use())
}

/// Gives the query's ranges as the ring stores them.
fn admit(node: &Handle, query: &Query) -> Result<Vec<KeyRange>, Refused> {
    if !(1..=MOST_RANGES).contains(&query.ranges.len()) {
        return Err((StatusCode::BAD_REQUEST, "there are too many ranges, or none"));
    }
    if (node.identity().ring, node.identity().term) != (query.ring, query.term) {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "this node does not answer for that ring"));
    }
    query.ranges.iter().map(|range| readable(node, range)).collect()
}

fn timestamp(revision: i64) -> Timestamp {
    Timestamp(revision.try_into().unwrap_or(0))
}

fn respond<T: Serialize>(
    node: &Handle,
    places: &'static Places,
    connection: Account,
    frames: impl Stream<Item = Result<T, String>> + Send + 'static,
) -> Result<Response, Refused> {
    let place = places
        .take(&Client::current().unwrap_or_default().name, connection)
        .ok_or((StatusCode::SERVICE_UNAVAILABLE, "this node serves too many backups"))?;
    let encode = move |frame| {
        place.note_frame();
        let mut framed = postcard::to_extend(&frame, vec![0; 4])?;
        let length = framed.len() as u32 - 4;
        framed[..4].copy_from_slice(&length.to_be_bytes());
        postcard::Result::Ok(framed)
    };
    Ok((Extension(IsStreamed), Body::from_stream(frames.take_until(node.parting()).map(encode)))
        .into_response())
}

async fn compress(
    items: Vec<impl Serialize + Send + 'static>,
    level: u8,
    is_encrypted: bool,
) -> Result<Compressed, String> {
    let _turn = COMPRESSIONS.acquire().await;
    let compress = move || {
        let plain = postcard::to_extend(&items, Vec::new()).map_err(io::Error::other)?;
        let frame = compression::frame(&plain, level.clamp(1, HIGHEST_LEVEL).into(), is_encrypted)?;
        io::Result::Ok(Compressed { length: plain.len() as u32, bytes: frame.into() })
    };
    spawn_blocking(compress).await.map_err(io::Error::from).flatten().map_err(|error| error.to_string())
}
