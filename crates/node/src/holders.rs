//! Who has lately asked this node for which holds, and which an operator has released. The holds themselves spread without names.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::time::Timestamp;

/// Only the oldest is ever shown.
const MOST_HOLDS: usize = 1024;

#[derive(Default)]
pub struct Holders {
    by_revision: Mutex<BTreeMap<Timestamp, (String, Instant)>>,
    released: Mutex<Option<Timestamp>>,
}

impl Holders {
    pub fn note(&self, at: Timestamp, holder: String) {
        let mut holders = self.by_revision.lock();
        holders.retain(|_, (_, asked)| asked.elapsed() < 2 * HOLD_LASTS);
        holders.insert(at, (holder, Instant::now()));
        if holders.len() > MOST_HOLDS {
            holders.pop_last();
        }
    }

    /// Gives the latest revision up to which holds are known to have been released.
    pub fn note_release(&self, up_to: Option<Timestamp>) -> Option<Timestamp> {
        let mut released = self.released.lock();
        *released = up_to.max(*released);
        *released
    }

    pub fn of(&self, at: Timestamp) -> Option<String> {
        self.by_revision.lock().get(&at).map(|(holder, _)| holder.clone())
    }
}
