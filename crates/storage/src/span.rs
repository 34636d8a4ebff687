//! Keys, and intervals of them.

use smallvec::SmallVec;

/// Most keys are stored inline, so that a search of the cache follows no pointers.
pub type Key = SmallVec<[u8; 56]>;

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Debug)]
pub struct Span {
    pub start: Key,
    pub end: Option<Key>,
}

impl Span {
    pub fn new(start: &[u8], end: Option<&[u8]>) -> Self {
        Self { start: Key::from_slice(start), end: end.map(Key::from_slice) }
    }

    pub fn is_empty(&self) -> bool {
        !self.reaches(&self.start)
    }

    pub fn reaches(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| key < &end[..])
    }
}

pub fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}
