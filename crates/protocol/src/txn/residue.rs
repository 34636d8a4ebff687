//! Keeps apart the revisions of all transactions that create a key with a lease, in whichever segments they write.
//!
//! The queue of a lock may lie in several segments, and replicas lock residues only within one. So each such attempt also
//! writes the row that stands for its residue, which locks that for the whole ring.

use crate::types::reserved::RESIDUES;
use crate::types::{Key, LeaseId};
use crate::wire::{Residue, Write};

/// So many leased keys can be in the making at once. All the nodes of a ring must use the same number.
const ROWS: u16 = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ResidueRow(u16);

impl ResidueRow {
    /// A random choice lets a retry get past a row that a commit in doubt has locked.
    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        Self(rng.u16(..ROWS))
    }

    /// Adds the tombstone in this row to `writes`, which are in key order.
    pub fn claim(self, writes: &mut Vec<Write>) {
        let key = Key::joined(RESIDUES, &self.0.to_be_bytes());
        let place = writes.partition_point(|write| write.key < key);
        writes.insert(place, Write::new(key, LeaseId::NONE, None));
    }

    pub fn residue(self) -> Residue {
        Residue::unstamped(self.0, 2 * ROWS)
    }
}
