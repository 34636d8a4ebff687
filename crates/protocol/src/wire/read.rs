//! What a reader asks of a replica, and what it is told.

use serde::{Deserialize, Serialize};

use super::page::PackedPage;
use super::row::Version;
use super::txn::Stamper;
use crate::types::{Direction, KeyRange, Timestamp, Value};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub mode: ReadMode,
    /// No write in the slices may commit at or below this from now on.
    pub at: Timestamp,
    pub slices: Vec<Slice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadMode {
    /// The newest versions, whatever their timestamps.
    Latest,
    /// The versions at `at`.
    Past,
    /// The same, but only if nothing has been written since the read began, other than under this stamp.
    Quiet { but_for: Stamper },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub range: KeyRange,
    pub direction: Direction,
    /// Live rows wanted. With none, the slice only takes part in the snapshot.
    pub limit: usize,
    pub values: bool,
    /// Whether to list them. Otherwise a page only says how late they may be.
    pub tombstones: bool,
}

/// One page for each slice with a limit, as far as the reply had room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Readout {
    pub pages: Vec<SliceAnswer>,
    pub with_values: bool,
    /// A key that is missing here, and was written at or below this, has been deleted.
    pub tombstone_gc_ts: Timestamp,
    pub resolved_ts: Timestamp,
    pub frontier: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SliceAnswer {
    Page(PackedPage),
    /// Nothing here was written above this, so a replica with that level has it all. Most keys are
    /// not written lately, and this way only the replica that sends their values has to look them up.
    NothingAbove(Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub version: Option<Version>,
    pub value: Value,
    pub tombstone_gc_ts: Timestamp,
    pub resolved_ts: Timestamp,
}

impl Newest {
    /// No write of the key up to this timestamp is newer than what it shows.
    pub fn reach(&self) -> Timestamp {
        self.version.map_or(self.tombstone_gc_ts, |version| version.at).max(self.resolved_ts)
    }
}

/// Drawn by the reader for each attempt and segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceId(pub u64);

/// Names one setting of a fence at one replica. A fence that is set again gets another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceToken(pub u64);
