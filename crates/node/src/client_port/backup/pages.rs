//! `POST /pages` streams a range at one revision, in compressed pages that a backup stores as they come.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::stream;
use parking_lot::Mutex;
use tokio::time::sleep;
use torc_etcd_api::{Account, Backend};
use torc_protocol::api::{Effect, Entry, LeaseId, Operation, Page, Read, Refusal};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::reserved::unescape;

use super::rest::Activity;
use super::{Refused, SCANS, admit, compress, readable, respond, timestamp};
use crate::backup_calls::{
    BordersQuery, CompressedPage, FIRST_KEYS, LONGEST_WAIT, PAGE_BYTES, Query, next_limit,
};
use crate::client_port::access::Routes;
use crate::driver::Handle;

/// Beside clients a page is this much smaller, so that one round reads it and the rests are short.
const SMALLER_BY: usize = 6;
const WAIT_IN_OVERLOAD: Duration = Duration::from_secs(1);
const WAITS_IN_OVERLOAD: u32 = 5;

static ACTIVITY: Mutex<Option<Activity>> = Mutex::new(None);

pub async fn borders(
    State(node): State<Handle>,
    Json(query): Json<BordersQuery>,
) -> Result<Json<Vec<Bytes>>, Refused> {
    let borders = node.divide(readable(&node, &query.range)?, query.bytes.max(PAGE_BYTES as u64)).await;
    Ok(Json(borders.into_iter().map(unescape).collect()))
}

pub async fn pages(
    State(node): State<Handle>,
    Extension(connection): Extension<Account>,
    Extension(Routes { is_encrypted, .. }): Extension<Routes>,
    Json(query): Json<Query>,
) -> Result<Response, Refused> {
    let unread = admit(&node, &query)?.swap_remove(0);
    let scan =
        Scan { node: node.clone(), query, is_encrypted, unread, limit: FIRST_KEYS, rest: Duration::ZERO };
    respond(
        &node,
        &SCANS,
        connection,
        stream::try_unfold(scan, async |mut scan| Ok(scan.next_page().await?.zip(Some(scan)))),
    )
}

struct Scan {
    node: Handle,
    query: Query,
    is_encrypted: bool,
    unread: KeyRange,
    limit: usize,
    /// Before the next page.
    rest: Duration,
}

impl Scan {
    async fn next_page(&mut self) -> Result<Option<CompressedPage>, String> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        sleep(self.rest).await;
        let (Page { mut entries, more, .. }, took) =
            self.read().await.map_err(|refusal| refusal.to_string())?;
        // Large values may follow small ones. Those beyond the page's size are read again rather than kept for a slow caller.
        let (mut keys, mut bytes) = (0, 0);
        while keys < entries.len() && bytes < 2 * PAGE_BYTES {
            bytes += entries[keys].key.len() + entries[keys].value.len();
            keys += 1;
        }
        let last_key = (more || keys < entries.len()).then(|| entries[keys - 1].key.clone());
        entries.truncate(keys);
        let (now, count) = (Instant::now(), self.node.meters.requests_and_syncs());
        let scans = SCANS.count_taken();
        self.rest = ACTIVITY.lock().get_or_insert(Activity::new(now, count)).rest(now, count, took, scans);
        self.limit = next_limit(keys, if self.rest > took { SMALLER_BY * bytes } else { bytes });
        self.unread = last_key
            .as_ref()
            .map_or(KeyRange::NONE, |last| self.unread.split_after(last, Direction::Ascending).1);

        entries.retain(|entry| self.query.keeps_leased || entry.lease == LeaseId::NONE);
        let pairs =
            Vec::from_iter(entries.into_iter().map(|Entry { key, value, .. }| (unescape(key), value)));
        Ok(Some(CompressedPage {
            last_key: last_key.map(unescape),
            keys: pairs.len() as u64,
            bytes: pairs.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum(),
            leased: (keys - pairs.len()) as u64,
            pairs: compress(pairs, self.query.level, self.is_encrypted).await?,
        }))
    }

    async fn read(&mut self) -> Result<(Page, Duration), Refusal> {
        let mut waits = 0;
        loop {
            let began = Instant::now();
            let (at, limit) = (Some(timestamp(self.query.until)), Some(self.limit));
            let read = Operation::Read(Read { at, limit, ..Read::of(self.unread.clone()) });
            match self.node.execute(read.into(), self.query.timeout.min(LONGEST_WAIT)).await.result {
                Err(Refusal::TooLarge) if self.limit > 1 => self.limit = self.limit.div_ceil(16),
                Err(Refusal::Overloaded) if waits < WAITS_IN_OVERLOAD => {
                    waits += 1;
                    sleep(WAIT_IN_OVERLOAD).await;
                }
                answer => match answer?.outcome.effects.pop() {
                    Some(Effect::Read(page)) => return Ok((page, began.elapsed())),
                    _ => unreachable!("a read gives a page"),
                },
            }
        }
    }
}
