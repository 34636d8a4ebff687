//! Who holds each key. A reader of a hot range looks at hundreds of locks, so each carries all that
//! a reader needs to know of its holder.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::types::{Key, KeyRange, Sender, Timestamp};
use crate::wire::TxnId;

const MAX_AWAITED: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct Lock {
    pub id: TxnId,
    /// A reader at a lower timestamp need not wait for this lock. It is `Intent::earliest`, or the time in the id if
    /// that is later, as it is for an inherited intent.
    pub earliest: Timestamp,
    /// Neighbouring locks mostly share one allocation, which makes them quick to compare.
    pub stamper: Option<Arc<Sender>>,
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

    /// The same, but quicker if only `earliest` has changed.
    pub fn renew(&mut self, key: &Key, lock: &Lock) {
        if let Some(holders) = self.0.get_mut(key)
            && let Ok(place) = holders.binary_search_by_key(&lock.id, |holder| holder.id)
            && holders[place].stamper == lock.stamper
        {
            holders[place].earliest = lock.earliest;
        } else {
            self.take(key, lock);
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
