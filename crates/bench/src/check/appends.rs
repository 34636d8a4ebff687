//! Entries that are put into recent changes by themselves, with no article and no compare.

use std::collections::btree_map::Entry;
use std::time::Instant;

use torc_workload::{Listing, Record, Stamp};

use super::versions::Commit;
use super::{Anomaly, Flaw, Oracle};

impl Oracle {
    /// Stamps an append. It names an `article` only to belong to this share.
    pub fn begin_append(&self, article: u32) -> Record {
        let stamp = Stamp::appended(article, self.next_edit());
        self.open_appends.lock().insert(stamp, Instant::now());
        Record { listing: Listing::Recent, stamp }
    }

    pub fn append_done(&self, record: Record, revision: i64) -> Result<(), Anomaly> {
        self.appended(record.stamp, revision, true).map_err(|flaw| flaw.at(&self.site.key(record)))
    }

    /// Takes evidence that an append was written at `revision`. If it is `ours`, we must have sent it.
    pub(super) fn appended(&self, stamp: Stamp, revision: i64, ours: bool) -> Result<(), Flaw> {
        if stamp.is_past() {
            return Ok(());
        }
        let agrees = |known: &Commit| {
            (known.stamp == stamp && known.revision == revision).then_some(()).ok_or(Flaw::WrongMetadata)
        };
        if let Some(known) = self.commits.read().get(&stamp.edit) {
            return agrees(known);
        }
        match self.commits.write().entry(stamp.edit) {
            Entry::Occupied(known) => agrees(known.get()),
            Entry::Vacant(place) => {
                let sent = self.open_appends.lock().remove(&stamp);
                if ours && sent.is_none() {
                    return Err(Flaw::Phantom);
                }
                place.insert(Commit::known_now(stamp, revision, sent));
                Ok(())
            }
        }
    }
}
