//! Empties ranges of a ring without naming their keys.
//!
//! A range is dropped on condition that nothing in it has been written since it was looked at, so a copy of the call that
//! arrives late deletes nothing. One that clients keep writing is halved, until the keys in use are few enough to go one by one.

use std::cell::{Cell, RefCell};
use std::mem;
use std::pin::pin;

use anyhow::{Result, anyhow, bail};
use futures_util::TryStreamExt;
use tonic::Code;
use torc_etcd_api::pb::range_request::SortOrder;
use torc_etcd_api::pb::{self, request_op::Request};
use torc_protocol::keys::{Key, KeyRange};

use super::changes::is_unchanged;
use super::names::Names;
use super::pager::{is_too_large, present_pages, request_for};
use super::selection::quote;
use super::store::Store;
use super::{Page, effects};

const FEW_KEYS: usize = 256;
/// What a row takes at least, besides its key and value.
const ROW_BYTES: usize = 32;

pub struct Dropper<'a> {
    ring: &'a Store,
    names: &'a Names<'a>,
    /// Whether to count even a range with more than a few keys.
    counts: bool,
    /// How many keys the ranges had when they were first looked at, unless some were not counted.
    keys: Cell<Option<u64>>,
    busy: RefCell<Vec<KeyRange>>,
}

impl<'a> Dropper<'a> {
    pub fn new(ring: &'a Store, names: &'a Names<'a>, counts: bool) -> Self {
        Self { ring, names, counts, keys: Cell::new(Some(0)), busy: RefCell::default() }
    }

    /// Gives the number of keys if that is known, and the small ranges that are left because they are in use.
    pub fn finish(self) -> (Option<u64>, Vec<KeyRange>) {
        (self.keys.get(), self.busy.into_inner())
    }

    /// For a range of any size. It reads the rows, and drops them whenever they have come to so many bytes. The values count
    /// too, since a watch may ask for them, and no answer gives their lengths alone.
    pub async fn delete_in_steps(&self, range: &KeyRange, step_bytes: usize) -> Result<()> {
        let mut pages = pin!(present_pages(self.ring, range.clone(), 0, false));
        let (mut rest, mut bytes) = (range.clone(), 0);
        while let Some(Page { pairs, .. }) = pages.try_next().await? {
            for entry in pairs {
                if bytes >= step_bytes {
                    let start = mem::replace(&mut rest.start, entry.key.clone().into());
                    self.delete(&KeyRange::new(start, rest.start.clone())).await?;
                    bytes = 0;
                }
                bytes += ROW_BYTES + entry.key.len() + entry.value.len();
            }
        }
        self.delete(&rest).await
    }

    pub async fn delete(&self, range: &KeyRange) -> Result<()> {
        let counted = if self.counts { Some(count(self.ring, range).await?) } else { None };
        let page = first_keys(self.ring, range, FEW_KEYS).await?;
        let keys = if page.more { counted } else { Some(page.kvs.len() as u64) };
        self.keys.set(self.keys.get().zip(keys).map(|(sum, keys)| sum + keys));
        let mut left = self.drop_or_halve(range, page).await?;
        while let Some(half) = left.pop() {
            let page = first_keys(self.ring, &half, FEW_KEYS).await?;
            left.extend(self.drop_or_halve(&half, page).await?);
        }
        Ok(())
    }

    /// `page` has the range's first keys. Gives what is left to do.
    async fn drop_or_halve(&self, range: &KeyRange, page: pb::RangeResponse) -> Result<Vec<KeyRange>> {
        let Some(first) = page.kvs.first() else { return Ok(Vec::new()) };
        // A daily purge would otherwise pile its tombstones on those of the last.
        let range = KeyRange { start: first.key.clone().into(), end: range.end.clone() };
        let since = page.header.unwrap_or_default().revision;
        let emptied = [Page { range: range.clone(), pairs: Vec::new() }];
        let has_run = async || effects::has_had(self.ring, &emptied, &first.key, since).await;
        match self.names.run(&drop_of(&range, first, since), has_run).await {
            Ok(answer) if answer.succeeded => return Ok(Vec::new()),
            Ok(_) => {}
            Err(failure) if failure.code() == Code::FailedPrecondition || is_too_large(&failure) => {}
            Err(failure) => bail!("cannot delete from the key {}: {}", quote(&first.key), failure.message()),
        }
        if !page.more {
            self.busy.borrow_mut().push(range);
            return Ok(Vec::new());
        }
        let backwards = pb::RangeRequest { sort_order: SortOrder::Descend.into(), ..keys_of(&range, 1) };
        let Some(last) = read(self.ring, backwards).await?.kvs.pop() else { return Ok(Vec::new()) };
        if last.key == first.key {
            return Ok(vec![range]);
        }
        let middle = between(&first.key, &last.key);
        Ok(vec![KeyRange { start: middle.clone(), end: range.end }, KeyRange::new(range.start, middle)])
    }
}

/// The compare keeps it from running in another ring, to whose node an address may have passed.
fn drop_of(range: &KeyRange, first: &pb::KeyValue, unchanged_since: i64) -> pb::TxnRequest {
    let pb::RangeRequest { key, range_end, .. } = request_for(range);
    let delete = pb::DeleteRangeRequest { key, range_end, prev_kv: false, unchanged_since };
    pb::TxnRequest {
        compare: vec![is_unchanged(&first.key, first.mod_revision)],
        success: vec![pb::RequestOp { request: Some(Request::RequestDeleteRange(delete)) }],
        ..Default::default()
    }
}

pub async fn count(ring: &Store, range: &KeyRange) -> Result<u64> {
    Ok(read(ring, pb::RangeRequest { count_only: true, ..request_for(range) }).await?.count.cast_unsigned())
}

pub async fn first_keys(ring: &Store, range: &KeyRange, limit: usize) -> Result<pb::RangeResponse> {
    read(ring, keys_of(range, limit)).await
}

fn keys_of(range: &KeyRange, limit: usize) -> pb::RangeRequest {
    pb::RangeRequest { limit: limit as i64, keys_only: true, ..request_for(range) }
}

async fn read(ring: &Store, request: pb::RangeRequest) -> Result<pb::RangeResponse> {
    let answer = ring.range(&request).await;
    answer
        .map_err(|failure| anyhow!("cannot read from the key {}: {}", quote(&request.key), failure.message()))
}

/// A key above `low` and not above `high`, which must be higher. It halves the first byte in which they differ.
fn between(low: &[u8], high: &[u8]) -> Key {
    let common = low.iter().zip(high).take_while(|(low, high)| low == high).count();
    let gap = high[common] - low.get(common).copied().unwrap_or(high[common]);
    [&high[..common], &[high[common] - gap / 2]].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halving_leaves_a_key_on_each_side() {
        let keys: [&[u8]; 9] = [b"\0", b"\0\0", b"a", b"a\0", b"a\xff", b"b", b"z", b"\xff", b"\xff\xff"];
        for (index, low) in keys.iter().enumerate() {
            for high in &keys[index + 1..] {
                let middle = between(low, high);
                assert!(**low < middle[..] && middle[..] <= **high, "{middle:?} of {low:?} and {high:?}");
            }
        }
    }
}
