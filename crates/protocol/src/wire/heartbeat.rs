//! What the members of a group tell each other about their copies.

use serde::{Deserialize, Serialize};

use super::view::SegmentRef;
use crate::types::Timestamp;

/// How far a copy of a segment is known to be right, and how much of its past it has let go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    /// It has every write that commits at or below this, or knows that write to be garbage.
    pub resolved_ts: Timestamp,
    /// It cannot be read below this.
    pub history_gc_ts: Timestamp,
    /// Every member's level has passed this, so tombstones and journal entries up to it may be gone.
    pub tombstone_gc_ts: Timestamp,
    /// Transactions managed here at or below this are finished, or will never commit.
    pub txn_gc_ts: Timestamp,
}

/// What members tell each other about a segment at every probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub segment: SegmentRef,
    pub voting: bool,
    pub complete: bool,
    pub watermarks: Watermarks,
    /// It has applied every write that it has voted for, or ever will, at or below this.
    pub closed_ts: Timestamp,
    /// It has no open docket at or below this, and ballot 0 will open none.
    pub txn_resolved_ts: Timestamp,
    pub last_activity_ts: Timestamp,
    /// It is giving its seat away, and a split would make the copy start again.
    pub is_offering: bool,
    /// Its node holds all that the donor allows.
    pub is_full: bool,
    /// Unless something happens, its next heartbeat is several ticks away.
    pub is_quiescent: bool,
}
