//! How far a large commit has been stored, ahead of its decision.

use crate::types::{KeyRange, Timestamp};
use crate::wire::{Decision, TxnId};

/// The keys whose versions of one commit are in the store.
#[derive(Debug, Default)]
pub(super) struct StoredAhead {
    commit: (TxnId, Timestamp),
    /// In order, and none overlaps another.
    ranges: Vec<KeyRange>,
}

impl StoredAhead {
    /// Commits in different segments may share a timestamp, so this has to come before [`has`](Self::has).
    pub fn tell_apart_from(&mut self, id: TxnId, decision: &Decision) {
        if self.commit.0 != id && self.has_timestamp_of(decision) {
            self.ranges.clear();
        }
    }

    fn has_timestamp_of(&self, decision: &Decision) -> bool {
        matches!(*decision, Decision::Commit { at, .. } if at == self.commit.1)
    }

    pub fn has(&self, decision: &Decision, key: &[u8]) -> bool {
        self.has_timestamp_of(decision)
            && (self.ranges.get(self.ranges.partition_point(|range| !range.end.is_above(key))))
                .is_some_and(|range| range.contains(key))
    }

    pub fn void(&mut self, wiped: &KeyRange) {
        self.ranges.retain(|range| !range.overlaps(wiped));
    }

    pub fn note(&mut self, commit: (TxnId, Timestamp), range: KeyRange) {
        if self.commit != commit || self.ranges.last().is_some_and(|last| last.end.is_above(&range.start)) {
            *self = Self { commit, ranges: Vec::new() };
        }
        self.ranges.push(range);
    }
}
