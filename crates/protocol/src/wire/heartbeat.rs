//! What the members of a group tell each other about their copies.

use serde::{Deserialize, Serialize};

use super::view::ViewRef;
use crate::types::Timestamp;

/// How far a copy of a segment is known to be complete, and how much of its past may have been deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    /// The copy has every write that commits at or below this, except those that are already garbage. Anti-entropy
    /// raises it.
    pub resolved_ts: Timestamp,
    /// Superseded versions up to this may be gone, so the copy cannot be read at a lower timestamp.
    pub history_gc_ts: Timestamp,
    /// Every member's resolved timestamp has passed this, so tombstones and change index entries up to it may be
    /// gone.
    pub tombstone_gc_ts: Timestamp,
    /// Transactions anchored here with ids at or below this are finished or will never commit, so their records may
    /// be gone.
    pub txn_gc_ts: Timestamp,
}

/// What a member tells the others about its replica, once a tick unless the segment is quiescent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub segment: ViewRef,
    /// Whether it serves the segment as a voter.
    pub voting: bool,
    /// Whether its disk has caught up with its seat, in this run or an earlier one.
    pub complete: bool,
    /// It does not vote, and its copy has not advanced lately. Or it votes, but can fetch none of the writes that it misses.
    pub is_stalled: bool,
    /// Whether its copy is thin. Its resolved timestamp is then zero.
    pub is_thin: bool,
    pub watermarks: Watermarks,
    /// It has applied every write at or below this that it has voted for, and will vote for no other. Anti-entropy
    /// with a majority of such members resolves this timestamp.
    pub closed_ts: Timestamp,
    /// It has no open transaction record at or below this, and no coordinator can open one. The lowest of all the
    /// members' becomes the transaction GC timestamp.
    pub txn_resolved_ts: Timestamp,
    /// Only while a member is suspended: its clock when it had no intent or retained commit from earlier epochs left.
    pub settled_at: Option<Timestamp>,
    /// The newest write or transaction that it knows of. The watermarks have to rise only until they pass it.
    pub last_activity_ts: Timestamp,
    /// It is handing its seat over, and a split would make the copy start again.
    pub is_offering: bool,
    /// Unless something happens, its next heartbeat is several ticks away.
    pub is_quiescent: bool,
    /// The seats whose members have left its last few probes unanswered.
    pub silent_arcs: Vec<u8>,
}
