//! `Range`. Replicas order and limit by key. For any other order, and any filter, the whole range is read.

use std::ops::RangeInclusive;

use torc_protocol::api::{
    Detail, Entry, MAX_ANSWER_BYTES, Operation, Page, Pinning, Read, Selection, SortField,
};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::time::Timestamp;

use super::{Effects, Step, key_range, key_values};
use crate::error::Invalid;
use crate::pb;
use crate::pb::range_request::{SortOrder, SortTarget};

/// Each page that is too large wastes a read of the largest answer, so the steps are long. See journal/decisions/kubernetes.md.
const SHORTER_BY: usize = 8;
/// No answer has more, whatever its limit.
const MOST_ROWS: usize = MAX_ANSWER_BYTES / size_of::<Entry>();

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
            selection: self.selection().map(Box::new),
        }));
        Ok(())
    }

    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> pb::RangeResponse {
        let mut page = effects.page();
        if let Some(selection) = self.selection() {
            selection.apply(&mut page);
        }
        let Page { entries, more, count } = page;
        let mut kvs = key_values(entries);
        if self.keys_only {
            kvs.iter_mut().for_each(|kv| kv.value.clear());
        }
        pb::RangeResponse { header: Some(header), kvs, more, count: count.cast_signed() }
    }

    fn shorter_page(&self) -> Option<Self> {
        let size = self.page_size().filter(|&size| size > 1 && self.selection().is_none())?;
        Some(Self { limit: size.min(MOST_ROWS).div_ceil(SHORTER_BY) as i64, ..self.clone() })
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

    fn created(&self) -> RangeInclusive<i64> {
        bounds(self.min_create_revision, self.max_create_revision)
    }

    fn modified(&self) -> RangeInclusive<i64> {
        bounds(self.min_mod_revision, self.max_mod_revision)
    }

    fn selection(&self) -> Option<Selection> {
        let field = match self.sort_target() {
            SortTarget::Key if !self.has_filter() => return None,
            SortTarget::Key => None,
            SortTarget::Version => Some(SortField::Generation),
            SortTarget::Create => Some(SortField::Created),
            SortTarget::Mod => Some(SortField::Modified),
            SortTarget::Value => Some(SortField::Value),
        };
        let direction = if self.sort_order() == SortOrder::Descend {
            Direction::Descending
        } else {
            Direction::Ascending
        };
        let order = field.map(|field| (field, direction));
        Some(Selection { created: self.created(), modified: self.modified(), order, limit: self.page_size() })
    }
}

fn bounds(min: i64, max: i64) -> RangeInclusive<i64> {
    min..=if max == 0 { i64::MAX } else { max }
}
