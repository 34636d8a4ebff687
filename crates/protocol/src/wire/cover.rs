//! A cover lets one key stand for a whole range, so that a snapshot of the range need not ask all of its segments.
//!
//! Whoever writes in the range also takes an intention lock on that key, the cover's root.
//! `docs/design/reads.md` has the rules and the argument.

use serde::{Deserialize, Serialize};

use super::epoch::Epoch;
use crate::types::{Key, KeyRange, Timestamp};

/// A cover that has been closed never opens again. Another for the same range has a later `since`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cover {
    pub range: KeyRange,
    /// It lies in the range. Nothing has to be stored there.
    pub root: Key,
    /// The epoch of the first view of the root that listed it.
    pub since: Epoch,
    /// How many segments the range had then, which says how much the cover is worth.
    pub segments: u32,
}

/// What one view says about the covers that overlap its range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Covers {
    /// Whoever writes in one of these must lock its root.
    pub listed: Vec<Cover>,
    /// Those that have their root here, and that readers may rely on.
    pub open: Vec<Cover>,
    /// The members mark this when they adopt the view.
    pub clock_floor: Timestamp,
}

impl Covers {
    /// The roots that a transaction must lock in order to write `key`.
    pub fn roots_over<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Key> {
        self.listed.iter().filter(|cover| cover.range.contains(key)).map(|cover| &cover.root)
    }

    /// The same for all the keys of a range.
    pub fn roots_over_any<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Key> {
        self.listed.iter().filter(|cover| cover.range.overlaps(range)).map(|cover| &cover.root)
    }
}

/// How many first pages of one listing a coordinator has begun, by their direction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageCounts {
    pub ascending: u32,
    pub descending: u32,
}

/// What one replica knows of its part of a range for which a cover is being considered. It is only a hint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RangeActivity {
    pub writers_per_minute: u32,
    /// When its lowest and its highest key were created. Zero if there is none, or only a tombstone.
    pub lowest_created: Timestamp,
    pub highest_created: Timestamp,
}
