//! `POST /pages` streams a range at one revision, in compressed pages that a backup stores as they come.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream;
use torc_etcd_api::Backend;
use torc_protocol::api::{Effect, Entry, LeaseId, Operation, Page, Read, Refusal};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::reserved::unescape;

use super::{Refused, admit, compress, readable, respond, timestamp};
use crate::backup_calls::{
    BordersQuery, CompressedPage, FIRST_KEYS, LONGEST_WAIT, PAGE_BYTES, Query, next_limit,
};
use crate::driver::Handle;

pub async fn borders(
    State(node): State<Handle>,
    Json(query): Json<BordersQuery>,
) -> Result<Json<Vec<Bytes>>, Refused> {
    let borders = node.divide(readable(&node, &query.range)?, query.bytes.max(PAGE_BYTES as u64)).await;
    Ok(Json(borders.into_iter().map(unescape).collect()))
}

pub async fn pages(State(node): State<Handle>, Json(query): Json<Query>) -> Result<Response, Refused> {
    let unread = admit(&node, &query)?.swap_remove(0);
    let scan = Scan { node: node.clone(), query, unread, limit: FIRST_KEYS };
    respond(&node, stream::try_unfold(scan, async |mut scan| Ok(scan.next_page().await?.zip(Some(scan)))))
}

struct Scan {
    node: Handle,
    query: Query,
    unread: KeyRange,
    limit: usize,
}

impl Scan {
    async fn next_page(&mut self) -> Result<Option<CompressedPage>, String> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        let Page { mut entries, more, .. } = self.read().await.map_err(|refusal| refusal.to_string())?;
        // Large values may follow small ones. Those beyond the page's size are read again rather than kept for a slow caller.
        let (mut keys, mut bytes) = (0, 0);
        while keys < entries.len() && bytes < 2 * PAGE_BYTES {
            bytes += entries[keys].key.len() + entries[keys].value.len();
            keys += 1;
        }
        let last_key = (more || keys < entries.len()).then(|| entries[keys - 1].key.clone());
        entries.truncate(keys);
        self.limit = next_limit(keys, bytes);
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
            pairs: compress(pairs, self.query.level).await?,
        }))
    }

    async fn read(&mut self) -> Result<Page, Refusal> {
        loop {
            let (at, limit) = (Some(timestamp(self.query.until)), Some(self.limit));
            let read = Operation::Read(Read { at, limit, ..Read::of(self.unread.clone()) });
            match self.node.execute(read.into(), self.query.timeout.min(LONGEST_WAIT)).await.result {
                Err(Refusal::TooLarge) if self.limit > 1 => self.limit = self.limit.div_ceil(16),
                answer => match answer?.outcome.effects.pop() {
                    Some(Effect::Read(page)) => return Ok(page),
                    _ => unreachable!("a read gives a page"),
                },
            }
        }
    }
}
