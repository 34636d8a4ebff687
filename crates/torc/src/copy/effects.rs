//! Finds out from the ring's history whether a write has run, when no receipt is left that could say so.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures_util::TryStreamExt;
use tonic::Status;
use torc_etcd_api::pb;
use torc_node::backup_calls::{CHANGES, Changes, Edit, Effect, LONGEST_WAIT, Query};
use torc_protocol::keys::KeyRange;

use super::Page;
use super::fetch::{Connection, at_level};
use super::pager::pages_at;
use super::store::Store;

const PRESENT: i64 = 0;
const FASTEST_COMPRESSION: u8 = 1;

/// Whether the ring holds all of `effect`, or some revision after `since` has had that effect. The write changes `key`, and can
/// no longer run.
pub async fn has_had(ring: &Store, effect: &[Page], key: &Bytes, since: i64) -> Result<bool, Status> {
    if holds(ring, effect).await? {
        return Ok(true);
    }
    let read = pb::RangeRequest { key: key.clone(), keys_only: true, ..Default::default() };
    let until = ring.range(&read).await?.header.unwrap_or_default().revision;
    let wanted = effect.iter().flat_map(|page| &page.pairs).find(|pair| pair.key == key);
    let is_as_wanted = |edit: &Edit| value_of(edit) == wanted.map(|pair| &pair.value);
    let keys = effect.iter().fold(KeyRange::single(key), |keys, page| keys.hull(&page.range));
    let candidate = |edit: Edit| is_as_wanted(&edit).then_some(edit.revision);
    for revision in edits_in(ring, &KeyRange::single(key), since, until, candidate).await? {
        if amount_to(&edits_in(ring, &keys, revision - 1, revision, Some).await?, effect) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn holds(ring: &Store, effect: &[Page]) -> Result<bool, Status> {
    for Page { range, pairs } in effect {
        let (mut wanted, mut pages) = (&pairs[..], pin!(pages_at(ring, range.clone(), PRESENT)));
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

/// Whether the edits put each page's pairs, and delete the range of each page that has none.
fn amount_to(edits: &[Edit], effect: &[Page]) -> bool {
    let values = BTreeMap::from_iter(edits.iter().filter_map(|edit| Some((&edit.key, value_of(edit)?))));
    let deleted = Vec::from_iter(edits.iter().filter(|edit| value_of(edit).is_none()).map(Edit::range));
    effect.iter().all(|Page { range, pairs }| match &pairs[..] {
        [] => deleted.iter().any(|deleted| deleted.covers(range)),
        pairs => pairs.iter().all(|pair| values.get(&pair.key) == Some(&&pair.value)),
    })
}

fn value_of(edit: &Edit) -> Option<&Bytes> {
    match &edit.effect {
        Effect::Put(value) => Some(value),
        Effect::Delete | Effect::DeleteUpTo(_) => None,
    }
}

/// What `pick` makes of the edits above `after` and up to `until`.
async fn edits_in<T>(
    ring: &Store,
    range: &KeyRange,
    after: i64,
    until: i64,
    pick: impl Fn(Edit) -> Option<T>,
) -> Result<Vec<T>, Status> {
    let caller = ring.caller().expect("only a ring is written to");
    let read = async |node: &str| -> Result<_> {
        let query = Query {
            ring: ring.ring_id(),
            term: ring.term(),
            ranges: vec![range.clone()],
            after,
            until,
            keeps_leased: true,
            ignores_compactions: true,
            level: FASTEST_COMPRESSION,
            timeout: LONGEST_WAIT,
        };
        let mut connection = Connection::open(&caller.0, node, CHANGES, &query, 2 * LONGEST_WAIT).await?;
        let (mut picked, mut reached) = (Vec::new(), after);
        while reached < until {
            let Changes::Batch { until, edits } = connection.next().await? else { return Ok(None) };
            if let Some(edits) = edits {
                let edits = at_level::<Edit>(edits, FASTEST_COMPRESSION)?.unpack()?;
                picked.extend(edits.into_iter().filter_map(&pick));
            }
            reached = until;
        }
        Ok(Some(picked))
    };
    let picked =
        ring.at_any_node(async |node| read(node).await.map_err(|it| Status::unavailable(format!("{it:#}"))));
    picked.await?.ok_or_else(|| {
        Status::failed_precondition(
            "the answer to this write was lost, and the ring's history no longer shows whether it has run",
        )
    })
}
