//! What a node and its witnesses say to each other, and what that is worth in a roll call.

use serde::{Deserialize, Serialize};

use crate::types::Incarnation;

/// A point in the life of one disk. The count rises from each to the next, through all the disk's runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    pub run: Incarnation,
    pub count: u64,
}

impl Milestone {
    /// Whether a witness that has `held` is to remember this one in its place. An old copy of a disk can count as high as
    /// it likes, so it may replace another run's milestone only after it has `seen` that one.
    pub fn replaces(self, held: Milestone, seen: Option<Milestone>) -> bool {
        self.count > held.count && (self.run == held.run || Some(held) == seen)
    }
}

/// Why a node cannot get a milestone onto a witness's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obstacle {
    Silence,
    SlowDisk,
}

/// Whether a member's disk can be relied on to know of its view's end, if there has been one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It is continuous, or its witnesses know of nothing later than its disk.
    Vouched,
    /// Too few of its witnesses have answered so far.
    Unconfirmed,
    /// Its disk is known to be an old copy.
    Refuted,
}
