//! Who holds each key. A reader of a hot range looks at hundreds of locks, so each carries all that
//! a reader needs to know of its holder.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::types::{Key, KeyRange, Sender, Timestamp};
use crate::wire::{Intent, SharedTimestamp, TxnId};

const MAX_AWAITED: usize = 256;

#[derive(Debug)]
pub(crate) struct Lock {
    pub id: TxnId,
    earliest: SharedTimestamp,
    /// Neighbouring locks mostly share one allocation, which makes them quick to compare.
    pub stamper: Option<Arc<Sender>>,
}

impl Lock {
    pub(super) fn of(intent: &Intent, last_stamper: &mut Option<Arc<Sender>>) -> Self {
        let stamper = intent.stamper.as_ref().map(|stamper| {
            last_stamper.take_if(|last| **last != *stamper);
            last_stamper.get_or_insert_with(|| Arc::new(*stamper)).clone()
        });
        Self { id: intent.id, earliest: intent.earliest.share(), stamper }
    }

    /// A reader at a lower timestamp need not wait for this lock. An inherited one does not know what was proposed for it, but no
    /// transaction commits below its own id. Without that, a wide watch would stand still for as long as seats keep moving.
    pub fn earliest(&self) -> Timestamp {
        self.earliest.get().max(self.id.at)
    }
}

impl Clone for Lock {
    fn clone(&self) -> Self {
        Self { id: self.id, earliest: self.earliest.share(), stamper: self.stamper.clone() }
    }
}

/// Inherited intents may conflict with each other, so even a write lock can have several holders. The root of a busy
/// cover has hundreds, so they are kept in the order of their ids.
#[derive(Debug, Default)]
pub(super) struct Locks(BTreeMap<Key, SmallVec<[Lock; 1]>>);

impl Locks {
    pub fn on(&self, key: &Key) -> &[Lock] {
        self.0.get(key).map_or(&[], |holders| holders)
    }

    pub fn within<'a>(&'a self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &'a Lock> + use<'a> {
        self.with_keys(range).map(|(_, lock)| lock)
    }

    pub fn with_keys<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a Lock)> + use<'a> {
        let held = self.0.range::<Key, _>(range.bounds());
        held.flat_map(|(key, holders)| holders.iter().map(move |lock| (key, lock)))
    }

    /// Takes the place of the same transaction's lock, if there is one.
    pub fn take(&mut self, key: &Key, lock: &Lock) {
        let holders = self.0.entry(key.clone()).or_default();
        match holders.binary_search_by_key(&lock.id, |holder| holder.id) {
            Ok(place) => holders[place] = lock.clone(),
            Err(place) => holders.insert(place, lock.clone()),
        }
    }

    pub fn release(&mut self, key: &Key, id: TxnId) {
        if let btree_map::Entry::Occupied(mut holders) = self.0.entry(key.clone())
            && let Ok(place) = holders.get().binary_search_by_key(&id, |holder| holder.id)
        {
            holders.get_mut().remove(place);
            if holders.get().is_empty() {
                holders.remove();
            }
        }
    }
}

/// The ids of the locks' holders, sorted and without duplicates.
pub(crate) fn ids<'a>(locks: impl Iterator<Item = &'a Lock>) -> Vec<TxnId> {
    let mut ids: Vec<TxnId> = locks.map(|lock| lock.id).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// The same for only the last few, which in a listing that grows are the youngest, and so the last to be decided. When
/// commits stall, thousands of locks and of readers pile up. A replica that even looked at every pair would never catch up.
pub(crate) fn last_ids<'a>(locks: impl DoubleEndedIterator<Item = &'a Lock>) -> Vec<TxnId> {
    ids(locks.rev().take(MAX_AWAITED))
}
