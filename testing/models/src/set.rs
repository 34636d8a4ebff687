//! Sets of up to eight small numbers, which keep states cheap to copy and hash.

use std::fmt;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub const EMPTY: Set = Set(0);

    /// Every subset of `0..size`.
    pub fn all_within(size: u8) -> impl Iterator<Item = Set> {
        (0..1 << size).map(Set)
    }

    pub fn has(self, item: u8) -> bool {
        self.0 & 1 << item != 0
    }

    pub fn add(&mut self, item: u8) {
        self.0 |= 1 << item;
    }

    pub fn union(self, other: Set) -> Set {
        Set(self.0 | other.0)
    }

    pub fn count(self) -> u8 {
        self.0.count_ones() as u8
    }

    pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
        (0..8).filter(move |&item| self.has(item))
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(items: I) -> Self {
        Set(items.into_iter().fold(0, |bits, item| bits | 1 << item))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
