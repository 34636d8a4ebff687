//! What a reader asks of a replica, and what it is told.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::page::PackedPage;
use super::range_write::RangeTombstone;
use super::row::Version;
use super::txn::{Heat, Stamper};
use crate::types::{Direction, Key, KeyRange, NodeId, Peer, Timestamp, Value};

/// One round of a read, as far as it concerns one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub mode: ReadMode,
    /// No write in the slices may commit at or below this from now on.
    pub at: Timestamp,
    pub slices: Vec<Slice>,
}

impl Query {
    pub fn is_at_cut(&self) -> bool {
        matches!(self.mode, ReadMode::Quiet { but_for: Some(_) })
    }
}

/// Which versions a query wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadMode {
    /// The newest versions, whatever their timestamps.
    Latest,
    /// The same, without waiting for the writers that hold locks.
    Committed,
    /// The versions as of the query's timestamp.
    Past,
    /// Like `Past`, but only if nothing has been written since the read began, except by transactions that `but_for`
    /// stamps. The first round of a snapshot names nobody, and the round at a cut names who gave the cut.
    Quiet { but_for: Stamper },
}

impl ReadMode {
    pub fn wants_newest(&self) -> bool {
        matches!(self, Self::Latest | Self::Committed)
    }
}

/// The part of one range read that lies in one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub range: KeyRange,
    pub direction: Direction,
    /// How many live rows are wanted. With zero, the slice only takes part in the snapshot.
    pub limit: usize,
    /// Whether the client wants values, or only keys.
    pub values: bool,
    /// Whether to list tombstones. Otherwise a page gives only a bound on their timestamps.
    pub tombstones: bool,
}

/// A replica's answer to a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Readout {
    /// The query's timestamp.
    pub at: Timestamp,
    /// One for each slice with a limit, as far as the reply had room.
    pub pages: Vec<SliceAnswer>,
    /// A key that is missing here, although it was written at or below this, has been deleted.
    pub tombstone_gc_ts: Timestamp,
    /// The replica has every write up to this.
    pub resolved_ts: Timestamp,
    /// Those above `resolved_ts`. They may hide keys that only other replicas have.
    pub range_tombstones: Box<[RangeTombstone]>,
    pub heat: Option<Heat>,
}

/// What one replica says about one slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SliceAnswer {
    Page {
        committed: PackedPage,
        /// The undecided rows among the same keys whose votes the replica has itself accepted in this view, at ballot 0.
        accepted: Option<Box<PackedPage>>,
    },
    /// Nothing here was written above this, so a replica with that resolved timestamp has it all. Most keys have not
    /// been written lately, and this way only the replica that sends the values has to look them up.
    NothingAbove(Timestamp),
}

/// The newest version of one key at one replica, with the watermarks by which the reader judges it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub version: Option<Version>,
    /// It is empty if `digest` names it.
    pub value: Value,
    pub digest: Option<ValueDigest>,
    pub tombstone_gc_ts: Timestamp,
    pub resolved_ts: Timestamp,
    pub heat: Option<Heat>,
}

impl Newest {
    pub fn value_length(&self) -> usize {
        self.version.map_or(0, |version| version.length_of(&self.value))
    }

    /// The answer is complete up to this timestamp: no write of the key until then is newer than the one shown.
    pub fn reach(&self) -> Timestamp {
        self.version.map_or(self.tombstone_gc_ts, |version| version.at).max(self.resolved_ts)
    }
}

/// Names a value by its bytes, as they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ValueDigest {
    pub hash: [u8; 16],
    pub length: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ValueQuery {
    pub digest: ValueDigest,
    pub key: Key,
    /// The asker's.
    pub site: Arc<str>,
    /// A node that has let the asker down, and whose place in the tree it may take.
    pub failed: Option<NodeId>,
}

/// Drawn by the reader for each attempt and segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceId(pub u64);

/// Names one setting of a fence at one replica. A fence that is set again gets another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceToken(pub u64);

/// The writers that have kept a replica from confirming a snapshot's timestamp, in the order of how long they are likely to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Disturbers {
    /// All take stamps, but not from one sequencer.
    Handover,
    /// A few take none.
    Stragglers,
    /// Many writers without stamps hold locks there even now.
    Crowd,
}

/// Who collects a gateway's callers of a popular page in the replica's place. That may be the gateway itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Referral {
    pub collector: Peer,
    /// How many do so at its site.
    pub collectors: u8,
}
