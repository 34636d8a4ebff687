//! Keys are byte strings in lexicographic order. Nothing is ever hashed.

use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub type Key = Bytes;
pub type Value = Bytes;

/// The smallest key that is greater than `key`.
pub fn successor(key: &[u8]) -> Key {
    [key, &[0]].concat().into()
}

/// The exclusive upper end of a range.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum End {
    Before(Key),
    Open,
}

impl End {
    pub fn is_above(&self, key: &[u8]) -> bool {
        self.key().is_none_or(|end| key < &end[..])
    }

    pub fn key(&self) -> Option<&Key> {
        match self {
            End::Before(key) => Some(key),
            End::Open => None,
        }
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: End,
}

impl KeyRange {
    pub const ALL: KeyRange = KeyRange { start: Bytes::new(), end: End::Open };

    pub fn new(start: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { start: start.into(), end: End::Before(end.into()) }
    }

    pub fn single(key: &[u8]) -> Self {
        let end = successor(key);
        Self { start: end.slice(..key.len()), end: End::Before(end) }
    }

    /// The only key in the range, if it can hold just one.
    pub fn only_key(&self) -> Option<&Key> {
        let (last, rest) = self.end.key()?.split_last()?;
        (*last == 0 && rest == &self.start[..]).then_some(&self.start)
    }

    pub fn is_empty(&self) -> bool {
        !self.end.is_above(&self.start)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.is_above(key)
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(&self, other: &KeyRange) -> bool {
        let start = (&self.start).max(&other.start);
        self.end.is_above(start) && other.end.is_above(start)
    }

    /// The keys in both ranges; there may be none.
    pub fn intersect(&self, other: &KeyRange) -> KeyRange {
        KeyRange { start: (&self.start).max(&other.start).clone(), end: (&self.end).min(&other.end).clone() }
    }

    /// For `BTreeMap::range`, which panics if the end lies below the start.
    pub fn bounds(&self) -> (Bound<&Key>, Bound<&Key>) {
        let end = self.end.key().map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(&self.start)));
        (Bound::Included(&self.start), end)
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}..", self.start.escape_ascii())?;
        if let Some(end) = self.end.key() {
            write!(f, "{}", end.escape_ascii())?;
        }
        write!(f, ")")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    Ascending,
    Descending,
}
