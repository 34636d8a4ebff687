//! `Range`. The ring orders and limits by key; any other order, and any filter, is applied here to the
//! whole range.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use torc_protocol::api::{Detail, Operation, Page, Pinning, Read};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::time::Timestamp;

use super::{Effects, Step, key_range, key_values};
use crate::error::Invalid;
use crate::pb;
use crate::pb::range_request::{SortOrder, SortTarget};

impl Step for pb::RangeRequest {
    type Response = pb::RangeResponse;
    const METHOD: &str = "Range";

    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid> {
        let range = key_range(&self.key, &self.range_end)?;
        if SortOrder::try_from(self.sort_order).is_err() || SortTarget::try_from(self.sort_target).is_err() {
            return Err(Invalid::Sort);
        }
        let direction = match (self.sort_target(), self.sort_order()) {
            (SortTarget::Key, SortOrder::Descend) => Direction::Descending,
            _ => Direction::Ascending,
        };
        let at = (self.revision > 0).then_some(Timestamp(self.revision.cast_unsigned()));
        branch.push(Operation::Read(Read {
            range,
            direction,
            limit: self.read_limit(),
            detail: self.detail(),
            at,
        }));
        Ok(())
    }

    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> pb::RangeResponse {
        let Page { entries, mut more, count } = effects.page();
        let mut kvs = key_values(entries);
        if self.has_filter() {
            kvs.retain(|kv| self.admits(kv));
        }
        if self.sort_target() != SortTarget::Key {
            kvs.sort_by(|a, b| self.order(a, b));
        }
        if let Some(limit) = self.page_size() {
            more |= kvs.len() > limit;
            kvs.truncate(limit);
        }
        if self.keys_only {
            kvs.iter_mut().for_each(|kv| kv.value.clear());
        }
        pb::RangeResponse { header: Some(header), kvs, more, count: count.cast_signed() }
    }

    fn only_key<'a>(&self, response: &'a pb::RangeResponse) -> Option<&'a pb::KeyValue> {
        response
            .kvs
            .first()
            .filter(|_| self.revision <= 0 && (self.range_end.is_empty() || self.is_for_first()))
    }
}

impl pb::RangeRequest {
    fn is_for_first(&self) -> bool {
        self.limit == 1 && self.sort_target() == SortTarget::Create && self.sort_order() != SortOrder::Descend
    }

    /// Whether it shows no key but the first to have been created of those that it reads, in the present.
    pub(super) fn shows_front_of_queue(&self) -> bool {
        self.is_for_first() && self.revision <= 0 && !self.range_end.is_empty()
    }

    pub(super) fn pinning(&self, writable: Vec<KeyRange>) -> Pinning {
        Pinning { created: self.created(), modified: self.modified(), writable }
    }

    fn page_size(&self) -> Option<usize> {
        usize::try_from(self.limit).ok().filter(|&limit| limit > 0 && !self.count_only)
    }

    fn read_limit(&self) -> Option<usize> {
        let page_size = self.page_size().filter(|_| !self.has_filter())?;
        match (self.sort_target(), self.sort_order()) {
            (SortTarget::Key, _) => Some(page_size),
            // Given a target but no order, etcd sorts only the first keys, one more than the limit.
            (_, SortOrder::None) => Some(page_size.saturating_add(1)),
            _ => None,
        }
    }

    fn detail(&self) -> Detail {
        if self.count_only {
            Detail::Count
        } else if self.keys_only && self.sort_target() != SortTarget::Value {
            Detail::Keys
        } else {
            Detail::Values
        }
    }

    fn has_filter(&self) -> bool {
        [self.min_mod_revision, self.max_mod_revision, self.min_create_revision, self.max_create_revision]
            != [0; 4]
    }

    fn admits(&self, kv: &pb::KeyValue) -> bool {
        self.modified().contains(&kv.mod_revision) && self.created().contains(&kv.create_revision)
    }

    fn created(&self) -> RangeInclusive<i64> {
        bounds(self.min_create_revision, self.max_create_revision)
    }

    fn modified(&self) -> RangeInclusive<i64> {
        bounds(self.min_mod_revision, self.max_mod_revision)
    }

    fn order(&self, a: &pb::KeyValue, b: &pb::KeyValue) -> Ordering {
        let ascending = match self.sort_target() {
            SortTarget::Key => a.key.cmp(&b.key),
            SortTarget::Version => a.version.cmp(&b.version),
            SortTarget::Create => a.create_revision.cmp(&b.create_revision),
            SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
            SortTarget::Value => a.value.cmp(&b.value),
        };
        if self.sort_order() == SortOrder::Descend { ascending.reverse() } else { ascending }
    }
}

fn bounds(min: i64, max: i64) -> RangeInclusive<i64> {
    min..=if max == 0 { i64::MAX } else { max }
}
