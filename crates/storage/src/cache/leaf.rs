//! A run of slots in key order. Slots are seldom in the processor's cache, so a search goes by four bytes of each key,
//! which lie together, and then touches only the slot that it has found.

use std::ops::{Deref, DerefMut};

use super::Slot;

pub const LEAF_SLOTS: usize = 32;

/// Its slots may be changed in place, except for their keys.
pub(super) struct Leaf {
    slots: Vec<Slot>,
    /// All the keys begin with the same so many bytes.
    shared: usize,
    /// The bytes of each key that follow those.
    heads: [u32; LEAF_SLOTS],
}

impl Leaf {
    pub fn new(slots: Vec<Slot>) -> Self {
        let mut leaf = Self { slots, shared: 0, heads: [0; _] };
        leaf.find_heads();
        leaf
    }

    /// The last slot at or below `key`, which is not below the first.
    pub fn floor(&self, key: &[u8]) -> usize {
        let wanted = head(key, self.shared);
        let heads = &self.heads[..self.slots.len()];
        let below = heads.iter().filter(|&&head| head < wanted).count();
        let reached = heads.iter().filter(|&&head| head <= wanted).count();
        if !key.starts_with(&self.slots[reached.saturating_sub(1)].key[..self.shared]) {
            return self.slots.len() - 1;
        }
        below + self.slots[below..reached].partition_point(|slot| slot.key[..] <= *key) - 1
    }

    /// It must not become the first.
    pub fn insert(&mut self, index: usize, slot: Slot) {
        let count = self.slots.len();
        // Doubling could give it twice the room that a leaf ever needs.
        if count == self.slots.capacity() {
            self.slots.reserve_exact(count.min(LEAF_SLOTS - count));
        }
        let is_alike = slot.key.starts_with(&self.slots[index - 1].key[..self.shared]);
        self.heads.copy_within(index..count, index + 1);
        self.heads[index] = head(&slot.key, self.shared);
        self.slots.insert(index, slot);
        if !is_alike {
            self.find_heads();
        }
    }

    pub fn remove(&mut self, index: usize) -> Slot {
        self.heads.copy_within(index + 1.., index);
        let slot = self.slots.remove(index);
        // Only slots are counted, so the room of those that have gone must go too.
        if self.slots.capacity() > 4 * self.slots.len() {
            self.slots.shrink_to_fit();
        }
        slot
    }

    /// For adding many slots at once, or for removing them. At least one must stay.
    pub fn rearrange<T>(&mut self, change: impl FnOnce(&mut Vec<Slot>) -> T) -> T {
        let count = self.slots.len();
        let outcome = change(&mut self.slots);
        if self.slots.len() != count {
            self.find_heads();
        }
        outcome
    }

    pub fn into_slots(self) -> Vec<Slot> {
        self.slots
    }

    fn find_heads(&mut self) {
        let [first, last] = [0, self.slots.len() - 1].map(|index| &self.slots[index].key);
        self.shared = first.iter().zip(last).take_while(|(one, other)| one == other).count();
        for (place, slot) in self.heads.iter_mut().zip(&self.slots) {
            *place = head(&slot.key, self.shared);
        }
    }
}

/// A short key is padded with zeros, so among keys that share their beginning a lower one never has a higher head.
fn head(key: &[u8], shared: usize) -> u32 {
    let rest = key.get(shared..).unwrap_or_default();
    let bytes = rest.first_chunk().copied();
    u32::from_be_bytes(bytes.unwrap_or_else(|| std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0))))
}

impl Deref for Leaf {
    type Target = [Slot];

    fn deref(&self) -> &[Slot] {
        &self.slots
    }
}

impl DerefMut for Leaf {
    fn deref_mut(&mut self) -> &mut [Slot] {
        &mut self.slots
    }
}
