//! Keys, and intervals of them.

use smallvec::SmallVec;
use torc_protocol::keys::Direction;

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

    pub fn single(key: &[u8]) -> Self {
        Self { start: Key::from_slice(key), end: Some(successor(key)) }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.reaches(key)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let end = self.end.iter().chain(&other.end).min().cloned();
        Self { start: (&self.start).max(&other.start).clone(), end }
    }

    /// What a walk covers before it comes to `other`, which overlaps this span, and after.
    pub fn around(&self, other: &Self, direction: Direction) -> (Option<Self>, Option<Self>) {
        let below = Some(Self::new(&self.start, Some(&other.start)));
        let above = other.end.as_ref().map(|end| Self::new(end, self.end.as_deref()));
        let [below, above] = [below, above].map(|part| part.filter(|part| !part.is_empty()));
        if direction == Direction::Ascending { (below, above) } else { (above, below) }
    }

    /// Adds it to spans that are in order and apart. None of them may start later.
    pub fn add_to(self, spans: &mut Vec<Self>) {
        match spans.last_mut() {
            Some(last) if last.reaches(&self.start) => {
                last.end = last.end.take().zip(self.end).map(|(one, other)| one.max(other));
            }
            _ => spans.push(self),
        }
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
