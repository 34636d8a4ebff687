//! Reads a range in pages of about a megabyte, whatever the size of its values.

use anyhow::{Context, Result, anyhow, bail};
use futures_util::stream::{self, Stream};
use torc_etcd_api::pb;
use torc_node::backup_calls::{FIRST_KEYS, MOST_KEYS, next_limit};
use torc_protocol::keys::{End, KeyRange, successor};

use super::Page;
use super::selection::{ZERO, quote};
use super::store::{Store, is_compacted};

/// A range as of one instant during this call.
pub struct Glance {
    /// The id of the ring, or of etcd's cluster.
    pub ring: u64,
    pub revision: i64,
    /// From a ring, only a lower bound.
    pub keys: u64,
}

pub async fn glance(store: &Store, range: &KeyRange) -> Result<Glance> {
    let request = pb::RangeRequest { limit: 1, keys_only: true, ..request_for(range) };
    let answer = store.range(&request).await.map_err(|failure| anyhow!("{}", failure.message()))?;
    let header = answer.header.context("the answer names no revision")?;
    Ok(Glance { ring: header.cluster_id, revision: header.revision, keys: answer.count.cast_unsigned() })
}

/// All of the range as of one revision.
pub fn pages_at(
    store: &Store,
    range: KeyRange,
    revision: i64,
) -> impl Stream<Item = Result<Page<pb::KeyValue>>> {
    let first = pb::RangeRequest { revision, limit: FIRST_KEYS as i64, ..request_for(&range) };
    pages(store, range.end, first)
}

/// Each page as it is when it is read. A guess at the number of keys saves the first, small pages.
pub fn present_pages(
    store: &Store,
    range: KeyRange,
    expected_keys: usize,
    keys_only: bool,
) -> impl Stream<Item = Result<Page<pb::KeyValue>>> {
    let limit = expected_keys.clamp(FIRST_KEYS, MOST_KEYS) as i64;
    let first = pb::RangeRequest { limit, keys_only, ..request_for(&range) };
    pages(store, range.end, first)
}

fn pages(store: &Store, end: End, first: pb::RangeRequest) -> impl Stream<Item = Result<Page<pb::KeyValue>>> {
    stream::try_unfold(Some((first, end)), move |state| async move {
        let Some((mut request, end)) = state else { return Ok(None) };
        let pb::RangeResponse { kvs, more, .. } = page(store, &mut request).await?;
        if !more {
            return Ok(Some((Page { range: KeyRange { start: request.key.into(), end }, pairs: kvs }, None)));
        }
        let border = successor(&kvs.last().context("an empty page says that there is more")?.key);
        let bytes: usize = kvs.iter().map(|entry| entry.key.len() + entry.value.len()).sum();
        let limit = next_limit(kvs.len(), bytes);
        let range = KeyRange::new(request.key.clone(), border.clone());
        let next = pb::RangeRequest { key: border.into(), limit: limit as i64, ..request };
        Ok(Some((Page { range, pairs: kvs }, Some((next, end)))))
    })
}

async fn page(store: &Store, request: &mut pb::RangeRequest) -> Result<pb::RangeResponse> {
    loop {
        match store.range(request).await {
            Ok(page) => return Ok(page),
            Err(failure) if is_compacted(&failure) => {
                bail!("revision {} was compacted before all of it had been read", request.revision)
            }
            Err(failure) if is_too_large(&failure) && request.limit > 1 => {
                request.limit = 1.max(request.limit / 16)
            }
            Err(failure) => bail!("cannot read from the key {}: {}", quote(&request.key), failure.message()),
        }
    }
}

/// Either the node says so, or the decoder here.
pub fn is_too_large(failure: &tonic::Status) -> bool {
    failure.message().contains("too large")
}

pub fn request_for(range: &KeyRange) -> pb::RangeRequest {
    let range_end = range.end.key().cloned().map_or(ZERO, Into::into);
    pb::RangeRequest { key: range.start.clone().into(), range_end, ..Default::default() }
}
