//! The progress of reading one range, page by page.

use super::facts::{Need, Seen};
use crate::types::{Detail, Key, KeyRange, Timestamp};
use crate::wire::{Row, Slice};

const WIDEST: usize = 32;
/// A scan that needs no more rows than this guesses from each page how many more segments it will take.
const SHORT_PAGE: usize = 256;

/// The true rows of a slice, as far as the replies show them.
pub(super) struct Rows {
    pub rows: Vec<Row>,
    pub end: PageEnd,
}

#[derive(PartialEq, Eq)]
pub(super) enum PageEnd {
    Whole,
    After(Key),
    /// Just before this key, which one replica has alive and another may have a later tombstone for, or whose writer
    /// may have committed.
    InDoubtOf(Key),
}

#[derive(Debug)]
pub(super) struct Scan {
    pub need: Need,
    pub unread: KeyRange,
    /// How many segments to ask for rows at once. It grows while they keep fitting in one reply each.
    pub width: usize,
    /// The replicas differ on the first unread key, and only its tombstones can tell who is right.
    is_in_doubt: bool,
    seen: Seen,
}

impl Scan {
    pub fn new(need: Need) -> Self {
        let seen = Seen {
            covered: need.range.clone(),
            rows: Vec::new(),
            live: 0,
            newest: Timestamp::ZERO,
            bytes: 0,
        };
        Self { unread: need.range.clone(), need, width: 1, is_in_doubt: false, seen }
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty() || self.seen.live >= self.need.limit
    }

    /// What to ask of `range`. Only the segments that come next are asked for rows.
    pub fn slice(&self, range: KeyRange, rank: usize) -> Slice {
        let limit = if rank < self.width { self.need.limit - self.seen.live } else { 0 };
        let values = self.need.detail == Detail::Values;
        let tombstones = self.is_in_doubt && rank == 0;
        Slice { range, direction: self.need.direction, limit, values, tombstones }
    }

    /// Whether the slice's rows are the ones that it needs next.
    pub fn goes_on_with(&self, slice: &Slice) -> bool {
        !self.is_done() && self.unread.begins_with(&slice.range, slice.direction)
    }

    /// Adds a slice's page to the scan, if that is what comes next. Returns how many bytes that added.
    pub fn extend(
        &mut self,
        slice: &Slice,
        Rows { mut rows, mut end }: Rows,
        tombstone_gc_ts: Timestamp,
    ) -> usize {
        if !self.goes_on_with(slice) {
            return 0;
        }
        // A popular listing may lie in many small segments, and a short page should not take a round for every few.
        let missing = self.need.limit - self.seen.live;
        let likely = if missing <= SHORT_PAGE { 2 * missing / (rows.len() + 1) } else { 0 };
        self.width = if end != PageEnd::Whole { 1 } else { WIDEST.min(likely.max(self.width + 2)) };
        let seen = &mut self.seen;
        // A missing key may have been deleted as late as this, which can be above the read's timestamp.
        seen.newest = seen.newest.max(tombstone_gc_ts);
        for (index, row) in rows.iter().enumerate() {
            seen.live += usize::from(row.version.is_live());
            seen.newest = seen.newest.max(row.version.at);
            if seen.live >= self.need.limit {
                end = PageEnd::After(row.key.clone());
                rows.truncate(index + 1);
                break;
            }
        }
        self.is_in_doubt = matches!(end, PageEnd::InDoubtOf(_));
        self.unread = match end {
            PageEnd::Whole => self.unread.without(&slice.range).next().unwrap_or(KeyRange::NONE),
            PageEnd::After(key) => self.unread.split_after(&key, slice.direction).1,
            PageEnd::InDoubtOf(key) => self.unread.split_after(&key, slice.direction.reversed()).0,
        };
        if self.need.detail == Detail::Count {
            return 0;
        }
        let bytes = rows.iter().map(|row| row.weight() + size_of_val(row)).sum();
        seen.bytes += bytes;
        if seen.rows.is_empty() {
            seen.rows = rows
        } else {
            seen.rows.append(&mut rows)
        }
        bytes
    }

    pub fn finish(mut self) -> (Need, Seen) {
        if !self.unread.is_empty() {
            self.seen.covered = self.need.range.without(&self.unread).next().unwrap_or(self.seen.covered);
        }
        (self.need, self.seen)
    }
}
