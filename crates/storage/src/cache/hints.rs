//! Remembers where keys were last found. A write looks its key up for the dry run, the lock, the old version and the new one, and
//! only the first of those need search.
//!
//! A hint is never kept up to date. Whoever uses one checks it against the slots that are there now.

use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64;

use super::index::LeafId;

/// A leaf, and a slot in it.
pub type Place = (LeafId, usize);

#[derive(Clone, Copy, Default)]
struct Hint {
    branch: u32,
    leaf: u8,
    slot: u8,
    /// More bits of the key's hash, since a look at the wrong slot would wait for memory.
    tag: u16,
}

pub struct Hints(Vec<Cell<Hint>>);

impl Hints {
    pub fn new(count: usize) -> Self {
        Self(vec![Cell::default(); count.next_power_of_two()])
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn find(
        &self,
        key: &[u8],
        is_right: impl FnOnce(Place) -> bool,
        search: impl FnOnce() -> Place,
    ) -> Place {
        let hash = xxh3_64(key);
        let (cell, tag) = (&self.0[hash as usize & (self.0.len() - 1)], (hash >> 48) as u16);
        let hint = cell.get();
        let hinted = ((hint.branch as usize, hint.leaf.into()), hint.slot.into());
        if hint.tag == tag && is_right(hinted) {
            return hinted;
        }
        let found @ ((branch, leaf), slot) = search();
        cell.set(Hint { branch: branch as u32, leaf: leaf as u8, slot: slot as u8, tag });
        found
    }
}
