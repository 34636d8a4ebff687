//! `POST /pages` streams a range at one revision, in compressed pages that a backup stores as they come.
//!
//! Each page is an ordinary read, which a majority confirms. So any node can answer, but one with a replica has the values
//! at hand, and they cross the network only once.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use torc_etcd_api::Backend;
use torc_etcd_api::json::IsStreamed;
use torc_protocol::api::{Effect, Entry, LeaseId, Operation, Page, Read, Refusal};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::reserved::unescape;
use torc_protocol::time::Timestamp;

use super::given_up::{MAX_BODY_BYTES, readable};
use crate::driver::Handle;
use crate::pages::{
    BORDERS, BordersQuery, CompressedPage, FIRST_KEYS, Frame, LEVEL, PAGE_BYTES, PAGES, PagesQuery,
    next_limit,
};

const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Each holds a page or two in memory.
static STREAMS: Semaphore = Semaphore::const_new(16);

/// `node` must have the caller's rights.
pub fn routes(node: Handle) -> Router {
    let routes = Router::new().route(PAGES, post(pages)).route(BORDERS, post(borders));
    routes.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).with_state(node)
}

async fn borders(State(node): State<Handle>, Json(query): Json<BordersQuery>) -> impl IntoResponse {
    let borders = node.divide(readable(&node, &query.range)?, query.bytes.max(PAGE_BYTES as u64)).await;
    Ok::<_, (StatusCode, &str)>(Json(Vec::from_iter(borders.into_iter().map(unescape))))
}

async fn pages(State(node): State<Handle>, Json(query): Json<PagesQuery>) -> impl IntoResponse {
    let unread = readable(&node, &query.range)?;
    if (node.identity().ring, node.identity().term) != (query.ring, query.term) {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "this node does not answer for that ring"));
    }
    let _place = STREAMS
        .try_acquire()
        .or(Err((StatusCode::SERVICE_UNAVAILABLE, "this node serves too many backups")))?;
    let parting = node.parting();
    let scan = Scan {
        node: node.for_own_use(),
        unread,
        at: Timestamp(query.revision.try_into().unwrap_or(0)),
        keeps_leased: query.keeps_leased,
        limit: FIRST_KEYS,
        _place,
    };
    let frames =
        stream::try_unfold(scan, async |mut scan| io::Result::Ok(scan.next_frame().await?.zip(Some(scan))));
    Ok((Extension(IsStreamed), Body::from_stream(frames.take_until(parting))))
}

struct Scan {
    node: Handle,
    unread: KeyRange,
    at: Timestamp,
    keeps_leased: bool,
    limit: usize,
    _place: SemaphorePermit<'static>,
}

impl Scan {
    async fn next_frame(&mut self) -> io::Result<Option<Bytes>> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        let frame: Frame = match self.read().await {
            Ok(page) => {
                let keeps_leased = self.keeps_leased;
                Ok(spawn_blocking(move || compress(page, keeps_leased)).await??)
            }
            Err(refusal) => {
                self.unread = KeyRange::NONE;
                Err(refusal.to_string())
            }
        };
        let mut framed = postcard::to_extend(&frame, vec![0; 4]).map_err(io::Error::other)?;
        let length = framed.len() as u32 - 4;
        framed[..4].copy_from_slice(&length.to_be_bytes());
        Ok(Some(framed.into()))
    }

    async fn read(&mut self) -> Result<Page, Refusal> {
        let mut page = loop {
            let read = Read { at: Some(self.at), limit: Some(self.limit), ..Read::of(self.unread.clone()) };
            match self.node.execute(Operation::Read(read).into(), READ_TIMEOUT).await.result {
                Err(Refusal::TooLarge) if self.limit > 1 => self.limit = self.limit.div_ceil(16),
                answer => match answer?.outcome.effects.pop() {
                    Some(Effect::Read(page)) => break page,
                    _ => unreachable!("a read gives a page"),
                },
            }
        };
        // Large values may follow small ones. Those beyond the page's size are read again rather than kept for a slow caller.
        let mut bytes = 0;
        let has_room =
            |entry: &&Entry| (bytes < 2 * PAGE_BYTES).then(|| bytes += size_of_entry(entry)).is_some();
        let keys = page.entries.iter().take_while(has_room).count();
        page.more |= keys < page.entries.len();
        page.entries.truncate(keys);
        self.limit = next_limit(keys, bytes);
        self.unread = match page.entries.last() {
            Some(last) if page.more => self.unread.split_after(&last.key, Direction::Ascending).1,
            _ => KeyRange::NONE,
        };
        Ok(page)
    }
}

fn size_of_entry(entry: &Entry) -> usize {
    entry.key.len() + entry.value.len()
}

fn compress(Page { entries, more, .. }: Page, keeps_leased: bool) -> io::Result<CompressedPage> {
    let last_key = more.then(|| unescape(entries.last().expect("a limit is at least one").key.clone()));
    let all = entries.len();
    let kept = entries.into_iter().filter(|entry| keeps_leased || entry.lease == LeaseId::NONE);
    let pairs: Vec<(Bytes, Bytes)> = kept.map(|entry| (unescape(entry.key), entry.value)).collect();
    let bytes: usize = pairs.iter().map(|(key, value)| key.len() + value.len()).sum();
    let plain = postcard::to_extend(&pairs, Vec::with_capacity(bytes + 8 * all)).map_err(io::Error::other)?;
    let mut compressor = zstd::bulk::Compressor::new(LEVEL.into())?;
    compressor.include_checksum(true)?;
    Ok(CompressedPage {
        last_key,
        keys: pairs.len() as u64,
        bytes: bytes as u64,
        leased: (all - pairs.len()) as u64,
        pairs: compressor.compress(&plain)?.into(),
        length: plain.len() as u32,
    })
}
