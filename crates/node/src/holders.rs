//! Who has lately asked this node for which holds. The holds themselves spread without names.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::time::Timestamp;

/// Only the oldest is ever shown.
const MOST_HOLDS: usize = 1024;

#[derive(Default)]
pub struct Holders(Mutex<BTreeMap<Timestamp, (String, Instant)>>);

impl Holders {
    pub fn note(&self, at: Timestamp, holder: String) {
        let mut holders = self.0.lock();
        holders.retain(|_, (_, asked)| asked.elapsed() < 2 * HOLD_LASTS);
        holders.insert(at, (holder, Instant::now()));
        if holders.len() > MOST_HOLDS {
            holders.pop_last();
        }
    }

    pub fn of(&self, at: Timestamp) -> Option<String> {
        self.0.lock().get(&at).map(|(holder, _)| holder.clone())
    }
}
