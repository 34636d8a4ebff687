//! Keys are byte strings in lexicographic order. Nothing is ever hashed.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use super::key::Key;

pub type Value = Bytes;

pub const MAX_KEY_BYTES: usize = 4 << 10;
pub const MAX_VALUE_BYTES: usize = 4 << 20;

/// The smallest key that is greater than `key`.
pub fn successor(key: &[u8]) -> Key {
    Key::joined(key, &[0])
}

/// All the keys that begin with `prefix`.
pub fn prefix_range(prefix: &[u8]) -> KeyRange {
    let end = match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) => End::Before([&prefix[..last], &[prefix[last] + 1]].concat().into()),
        None => End::Open,
    };
    KeyRange { start: Key::copy_from_slice(prefix), end }
}

const HIGH_BYTES: &[u8] = &[u8::MAX; 8];

fn just_below(key: &[u8]) -> Option<Key> {
    Some(match key.split_last()? {
        (0, stem) => Key::copy_from_slice(stem),
        (last, stem) => [stem, &[last - 1], HIGH_BYTES].concat().into(),
    })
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
    pub const ALL: KeyRange = KeyRange { start: Key::new(), end: End::Open };
    pub const NONE: KeyRange = KeyRange { start: Key::new(), end: End::Before(Key::new()) };

    pub fn new(start: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { start: start.into(), end: End::Before(end.into()) }
    }

    pub fn single(key: &[u8]) -> Self {
        Self { start: Key::copy_from_slice(key), end: End::Before(successor(key)) }
    }

    /// The only key in the range, if it can hold just one.
    pub fn only_key(&self) -> Option<&Key> {
        let (last, rest) = self.end.key()?.split_last()?;
        (*last == 0 && rest == &self.start[..]).then_some(&self.start)
    }

    pub fn is_empty(&self) -> bool {
        !self.end.is_above(&self.start)
    }

    /// A key so little below the range that a border hardly ever lies in between.
    pub(crate) fn just_below(&self) -> Option<Key> {
        just_below(&self.start)
    }

    /// A key of the range at which a walk in `direction` begins. Walking down there is no first key, so this is one
    /// that hardly ever has a border above it.
    pub(crate) fn front(&self, direction: Direction) -> Key {
        let near_the_end = match (direction, &self.end) {
            (Direction::Ascending, _) => return self.start.clone(),
            (Direction::Descending, End::Before(end)) => just_below(end).unwrap_or_default(),
            (Direction::Descending, End::Open) => Key::from_static(HIGH_BYTES),
        };
        near_the_end.max(self.start.clone())
    }

    /// Whether a walk in `direction` begins both ranges at the same place.
    pub(crate) fn begins_with(&self, other: &KeyRange, direction: Direction) -> bool {
        match direction {
            Direction::Ascending => self.start == other.start,
            Direction::Descending => self.end == other.end,
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.is_above(key)
    }

    /// The items that it contains, of a list in key order.
    pub(crate) fn slice_of<'a, T>(&self, sorted: &'a [T], key_of: impl Fn(&T) -> &Key) -> &'a [T] {
        let rest = &sorted[sorted.partition_point(|item| *key_of(item) < self.start)..];
        &rest[..rest.partition_point(|item| self.end.is_above(key_of(item)))]
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Whether some of it would lie on either side.
    pub fn is_divided_by(&self, border: &Key) -> bool {
        self.start < *border && self.contains(border)
    }

    pub fn overlaps(&self, other: &KeyRange) -> bool {
        let start = (&self.start).max(&other.start);
        self.end.is_above(start) && other.end.is_above(start)
    }

    /// The keys in both ranges; there may be none.
    pub fn intersect(&self, other: &KeyRange) -> KeyRange {
        KeyRange { start: (&self.start).max(&other.start).clone(), end: (&self.end).min(&other.end).clone() }
    }

    /// What is left of this range below and above `other`, which overlaps it.
    pub fn without(&self, other: &KeyRange) -> impl Iterator<Item = KeyRange> + use<> {
        let (below, above) = self.around(other, Direction::Ascending);
        [below, above].into_iter().filter(|rest| !rest.is_empty())
    }

    /// The smallest range that covers both.
    pub fn hull(&self, other: &KeyRange) -> KeyRange {
        KeyRange { start: (&self.start).min(&other.start).clone(), end: (&self.end).max(&other.end).clone() }
    }

    /// Cuts the range into the part that a walk has covered once it has visited `key`, and the rest.
    pub fn split_after(&self, key: &Key, direction: Direction) -> (KeyRange, KeyRange) {
        let at = |border: Key| {
            (
                KeyRange::new(self.start.clone(), border.clone()),
                KeyRange { start: border, end: self.end.clone() },
            )
        };
        match direction {
            Direction::Ascending => at(successor(key)),
            Direction::Descending => {
                let (below, above) = at(key.clone());
                (above, below)
            }
        }
    }

    /// What a walk covers before it comes to `other`, which overlaps this range, and after. Either may be empty.
    pub(crate) fn around(&self, other: &KeyRange, direction: Direction) -> (KeyRange, KeyRange) {
        let below = KeyRange::new(self.start.clone(), other.start.clone());
        let above =
            other.end.key().map_or(Self::NONE, |end| KeyRange { start: end.clone(), end: self.end.clone() });
        if direction == Direction::Ascending { (below, above) } else { (above, below) }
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

impl Direction {
    pub fn reversed(self) -> Self {
        if self == Direction::Ascending { Direction::Descending } else { Direction::Ascending }
    }

    /// Which of two keys a walk in this direction meets first.
    pub fn order(self, a: &[u8], b: &[u8]) -> Ordering {
        match self {
            Direction::Ascending => a.cmp(b),
            Direction::Descending => b.cmp(a),
        }
    }
}
