//! Remembers the newest version of recently used keys, without their values. Most of a replica's
//! work on a key is to say which version it has, and this spares the store that work.

use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::Version;
use super::versions::parse;
use crate::runtime::Context;
use crate::store::Table;

const FEWEST_SLOTS: usize = 1 << 6;
const MOST_SLOTS: usize = 1 << 17;

#[derive(Clone, Copy, Debug)]
struct Slot {
    /// Wide enough to stand for the key.
    hash: [u64; 2],
    newest: Option<Version>,
}

/// A direct-mapped cache, which grows for as long as its keys keep pushing each other out.
#[derive(Debug, Default)]
pub(crate) struct Heads {
    slots: Vec<Option<Slot>>,
    evictions: usize,
    salt: u64,
}

impl Heads {
    pub fn new(salt: u64) -> Self {
        Self { slots: vec![None; FEWEST_SLOTS], evictions: 0, salt }
    }

    pub fn newest(&mut self, cx: &Context, key: &[u8]) -> Option<Version> {
        self.cached(key).unwrap_or_else(|| {
            let newest = cx.disk.store().get(Table::Current, key).map(|record| parse(&record).0);
            self.remember(key, newest);
            newest
        })
    }

    /// Gives nothing if it does not know, and `Some(None)` if it knows that the key is absent.
    pub fn cached(&self, key: &[u8]) -> Option<Option<Version>> {
        let hash = self.hash(key);
        self.slots[self.index(hash)].filter(|slot| slot.hash == hash).map(|slot| slot.newest)
    }

    /// Every change to the newest version of a key must come through here.
    pub fn update(&mut self, key: &[u8], newest: Option<Version>) {
        if self.cached(key).is_some() {
            self.remember(key, newest);
        }
    }

    fn remember(&mut self, key: &[u8], newest: Option<Version>) {
        self.place(Slot { hash: self.hash(key), newest });
        if self.evictions > self.slots.len() / 4 && self.slots.len() < MOST_SLOTS {
            let doubled = vec![None; 2 * self.slots.len()];
            std::mem::replace(&mut self.slots, doubled)
                .into_iter()
                .flatten()
                .for_each(|slot| self.place(slot));
            self.evictions = 0;
        }
    }

    pub fn forget_all(&mut self) {
        self.slots.fill(None);
    }

    fn place(&mut self, slot: Slot) {
        let index = self.index(slot.hash);
        self.evictions +=
            usize::from(self.slots[index].replace(slot).is_some_and(|old| old.hash != slot.hash));
    }

    fn hash(&self, key: &[u8]) -> [u64; 2] {
        let hash = xxh3_128_with_seed(key, self.salt);
        [hash as u64, (hash >> 64) as u64]
    }

    fn index(&self, hash: [u64; 2]) -> usize {
        hash[0] as usize % self.slots.len()
    }
}
