//! Keeps one copy of the unsent responses that are alike, as those for the watchers of one range mostly are.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

/// Each distinct response, with the number of its holders and what has been paid for it.
pub(crate) struct Alike<Paid>(Arc<Mutex<BTreeMap<Bytes, (usize, Paid)>>>);

/// The response and its payment are dropped with the last of these.
pub(crate) struct Holder<Paid>(Bytes, Alike<Paid>);

impl<Paid> Alike<Paid> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Calls `pay` only if nobody holds such a response yet.
    pub fn hold(&self, response: Bytes, pay: impl FnOnce() -> Paid) -> Holder<Paid> {
        let mut responses = self.responses();
        let entry = responses.entry(response);
        let kept = entry.key().clone();
        entry.or_insert_with(|| (0, pay())).0 += 1;
        Holder(kept, Self(self.0.clone()))
    }

    fn responses(&self) -> MutexGuard<'_, BTreeMap<Bytes, (usize, Paid)>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl<Paid> AsRef<[u8]> for Holder<Paid> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl<Paid> Drop for Holder<Paid> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.1.responses().entry(std::mem::take(&mut self.0)) {
            entry.get_mut().0 -= 1;
            if entry.get().0 == 0 {
                entry.remove();
            }
        }
    }
}
