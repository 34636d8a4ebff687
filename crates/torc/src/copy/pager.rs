//! Reads a range at one revision, in pages of about a megabyte whatever the size of its values.

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures_util::stream::{self, Stream};
use torc_etcd_api::pb;
use torc_protocol::keys::{KeyRange, successor};

use super::store::{Store, is_compacted};

const PAGE_BYTES: usize = 1 << 20;
const MOST_KEYS: usize = 8192;
const FIRST_KEYS: usize = 32;
/// As a key, the first of all; as a range's end, no end at all.
pub const ZERO: Bytes = Bytes::from_static(&[0]);

/// A range as of one instant during this call.
pub struct Glance {
    pub revision: i64,
    /// From a ring, only a lower bound.
    pub keys: u64,
}

pub async fn glance(store: &Store, range: &KeyRange) -> Result<Glance> {
    let request = pb::RangeRequest { limit: 1, keys_only: true, ..request_for(range) };
    let answer = store.range(&request).await.map_err(|failure| anyhow!("{}", failure.message()))?;
    let revision = answer.header.context("the answer names no revision")?.revision;
    Ok(Glance { revision, keys: answer.count.cast_unsigned() })
}

pub fn pages<'a>(
    store: &'a Store,
    range: &KeyRange,
    revision: i64,
) -> impl Stream<Item = Result<Vec<pb::KeyValue>>> + use<'a> {
    let first = pb::RangeRequest { revision, limit: FIRST_KEYS as i64, ..request_for(range) };
    stream::try_unfold(Some(first), move |request| async move {
        let Some(mut request) = request else { return Ok(None) };
        let pb::RangeResponse { kvs, more, .. } = page(store, &mut request).await?;
        if !more {
            return Ok(Some((kvs, None)));
        }
        let last = kvs.last().context("an empty page says that there is more")?;
        let bytes: usize = kvs.iter().map(|entry| entry.key.len() + entry.value.len()).sum();
        let limit = (kvs.len() * PAGE_BYTES / bytes.max(1)).clamp(1, MOST_KEYS.min(4 * kvs.len()));
        let next = pb::RangeRequest { key: successor(&last.key), limit: limit as i64, ..request };
        Ok(Some((kvs, Some(next))))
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
            Err(failure) => bail!("cannot read from the key {:?}: {}", request.key, failure.message()),
        }
    }
}

/// Either the node says so, or the decoder here.
fn is_too_large(failure: &tonic::Status) -> bool {
    failure.message().contains("too large")
}

fn request_for(range: &KeyRange) -> pb::RangeRequest {
    let range_end = range.end.key().cloned().unwrap_or(ZERO);
    pb::RangeRequest { key: range.start.clone().max(ZERO), range_end, ..Default::default() }
}
