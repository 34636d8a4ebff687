//! Keeps apart the revisions of all transactions that create a key with a lease or write one of Kubernetes', in whichever segments they write.
//!
//! The queue of a lock, or a resource, may lie in several segments, and replicas lock residues only within one. So each such attempt also
//! writes the row that stands for its residue, which locks that for the whole ring.

use crate::types::reserved::RESIDUES;
use crate::types::{Key, LeaseId, Timestamp};
use crate::wire::{Residue, TxnPart, Write};

/// So many such transactions can commit at once. All the nodes of a ring must use the same number.
const ROWS: u16 = 1024;
const LEAST_ROWS_TO_CHOOSE_FROM: u64 = 128;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ResidueRow(u16);

impl ResidueRow {
    /// A random choice lets a retry get past a row that a commit in doubt has locked. It is that of a moment in the middle of
    /// the commit, so that the raised timestamp is likely to have come by its end.
    pub fn draw(rng: &mut fastrand::Rng, now: Timestamp, commit_micros: usize) -> Self {
        let third = (commit_micros as u64 / 3).max(LEAST_ROWS_TO_CHOOSE_FROM * 2);
        // Rows stand for the odd microseconds.
        Self(((now.0 + third + rng.u64(..third)) / 2 % u64::from(ROWS)) as u16)
    }

    /// Adds a tombstone in this row to the writes.
    pub fn added_to(self, part: &TxnPart) -> TxnPart {
        let (mut part, key) = (part.clone(), Key::joined(RESIDUES, &self.0.to_be_bytes()));
        let place = part.writes.partition_point(|write| write.key < key);
        part.writes.insert(place, Write::new(key, LeaseId::NONE, None));
        part
    }

    pub fn residue(self) -> Residue {
        Residue::unstamped(self.0, 2 * ROWS)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_quick_commit_does_not_wait_for_its_timestamp_and_a_slow_one_may_take_any_row() {
        let rng = &mut fastrand::Rng::with_seed(0);
        for now in (1_800_000_000_000_000..).step_by(7).take(1000).map(Timestamp) {
            let proposal = now + Duration::from_micros(200);
            assert!(
                ResidueRow::draw(rng, now, 900).residue().raise(proposal) < now + Duration::from_micros(900)
            );
        }
        let rows = BTreeSet::from_iter((0..20_000).map(|_| ResidueRow::draw(rng, Timestamp(0), 20_000).0));
        assert_eq!(rows.len(), usize::from(ROWS));
    }
}
