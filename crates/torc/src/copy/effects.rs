//! Finds out from the ring's history whether a write has run, when no receipt is left that could say so.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tonic::Status;
use torc_etcd_api::pb::{self, watch_request::RequestUnion};

use super::Page;
use super::nodes::Node;
use super::pager::pages_at;
use super::store::Store;

const BETWEEN_REQUESTS_FOR_PROGRESS: Duration = Duration::from_millis(100);
const PRESENT: i64 = 0;

/// Whether the ring has held all of `effect` at some revision after `since`. The write changes `key`, and can no longer run.
pub async fn has_had(ring: &Store, effect: &[Page], key: &Bytes, since: i64) -> Result<bool, Status> {
    if holds(ring, effect, PRESENT).await? {
        return Ok(true);
    }
    let read = pb::RangeRequest { key: key.clone(), keys_only: true, ..Default::default() };
    let until = ring.range(&read).await?.header.unwrap_or_default().revision;
    let revisions = ring.persist(async |node, _| revisions_of(ring, node, key, since, until).await).await?;
    for revision in revisions {
        if holds(ring, effect, revision).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn holds(ring: &Store, effect: &[Page], revision: i64) -> Result<bool, Status> {
    for Page { range, pairs } in effect {
        let (mut wanted, mut pages) = (&pairs[..], pin!(pages_at(ring, range.clone(), revision)));
        while let Some(page) = pages.try_next().await.map_err(|error| Status::aborted(error.to_string()))? {
            let Some(rest) = wanted.strip_prefix(&<Page>::from(page).pairs[..]) else { return Ok(false) };
            wanted = rest;
        }
        if !wanted.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those at which `key` was written or deleted.
async fn revisions_of(
    ring: &Store,
    node: &Node,
    key: &Bytes,
    since: i64,
    until: i64,
) -> Result<Vec<i64>, Status> {
    let create = pb::WatchCreateRequest { key: key.clone(), start_revision: since + 1, ..Default::default() };
    let progress = stream::repeat(()).then(|()| sleep(BETWEEN_REQUESTS_FOR_PROGRESS));
    let requests = stream::iter([RequestUnion::CreateRequest(create)])
        .chain(progress.map(|()| RequestUnion::ProgressRequest(Default::default())))
        .map(|request| pb::WatchRequest { request_union: Some(request) });
    let mut responses = node.watch().watch(requests).await?.into_inner();
    let mut revisions = Vec::new();
    while let Some(response) = responses.message().await? {
        ring.check_ring(node, response.header).await?;
        if response.compact_revision != 0 {
            return Err(Status::failed_precondition(
                "the answer to this write was lost, and the ring's history no longer shows whether it has run",
            ));
        }
        if response.canceled {
            return Err(Status::unavailable(response.cancel_reason));
        }
        revisions.extend(response.events.iter().flat_map(|event| &event.kv).map(|entry| entry.mod_revision));
        if !response.created && response.header.unwrap_or_default().revision >= until {
            return Ok(revisions);
        }
    }
    Err(Status::unavailable("the watch has ended"))
}
