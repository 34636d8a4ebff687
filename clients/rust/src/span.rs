//! Ranges of keys.

use std::ops::Range;

use crate::pb;

/// A key has 1 to 4,096 bytes, so these two enclose all.
pub const FIRST: &[u8] = b"\0";
const BEYOND_ALL: &[u8] = &[0xff; 4097];

/// The range of all keys that begin so.
pub fn prefix(start: impl AsRef<[u8]>) -> Range<Vec<u8>> {
    let start = start.as_ref();
    let end = match start.iter().rposition(|&byte| byte != 0xff) {
        Some(last) => [&start[..last], &[start[last] + 1]].concat(),
        None => BEYOND_ALL.to_vec(),
    };
    start.to_vec()..end
}

/// The keys from `start` up to, but without, `end`.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl Span {
    pub fn between(range: Range<impl AsRef<[u8]>>) -> Self {
        Self { start: range.start.as_ref().max(FIRST).into(), end: range.end.as_ref().into() }
    }

    pub fn of(key: &[u8]) -> Self {
        Self { start: key.into(), end: [key, FIRST].concat() }
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn is_one_key(&self) -> bool {
        self.end.strip_suffix(FIRST) == Some(&self.start)
    }

    pub fn has(&self, key: &[u8]) -> bool {
        &*self.start <= key && key < &*self.end
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        (&self.start).max(&other.start) < (&self.end).min(&other.end)
    }

    /// What a reader has seen once it has got to `key`, and what is left.
    pub fn split_after(self, key: &[u8], reverse: bool) -> (Self, Self) {
        let border = if reverse { key.to_vec() } else { Self::of(key).end };
        let (lower, upper) =
            (Self { start: self.start, end: border.clone() }, Self { start: border, end: self.end });
        if reverse { (upper, lower) } else { (lower, upper) }
    }

    /// A request's `key` and `range_end`. A transaction may name far more single keys than ranges.
    pub fn bounds(&self) -> (Vec<u8>, Vec<u8>) {
        (self.start.clone(), if self.is_one_key() { Vec::new() } else { self.end.clone() })
    }

    pub fn read(&self) -> pb::RangeRequest {
        let (key, range_end) = self.bounds();
        pb::RangeRequest { key, range_end, ..Default::default() }
    }
}
