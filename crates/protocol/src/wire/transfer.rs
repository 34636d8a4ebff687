//! What is said to change a view, to offer a seat, and to copy a segment.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::call::Ballot;
use super::heartbeat::Watermarks;
use super::load::Load;
use super::row::Row;
use super::txn_state::{Intent, IntentKey, Retained, TxnRecordRow};
use super::view::View;
use crate::types::{Key, Location, ReplicaId, Sender, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewPromise {
    pub voter: bool,
    pub complete: bool,
    /// A restart may have changed it.
    pub location: Location,
    pub accepted: Option<(Ballot, Vec<Arc<View>>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub view: Arc<View>,
    pub arc: u8,
    pub reason: Reason,
    pub load: Load,
    /// Only for balance: the seat is to be declined if it would bring the newcomer's load above this.
    pub ceiling: Option<Load>,
    /// A voter to copy from.
    pub source: Sender,
}

/// Why a seat is on offer, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reason {
    Repair { healthy: u8 },
    Leave,
    Placement,
    Balance,
}

/// What a possible source says about its copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceStatus {
    pub voter: bool,
    pub caught_up_this_run: bool,
    pub replica_id: Option<ReplicaId>,
    pub whole: bool,
    pub watermarks: Watermarks,
    pub floor: Timestamp,
    /// Above every mark and floor of its own, those of earlier runs too.
    pub clock: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TxnStateCursor {
    Intents(IntentKey),
    TxnRecords(Vec<u8>),
}

/// Part of a source's ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TxnStatePage {
    pub intents: Vec<Intent>,
    pub txn_records: Vec<TxnRecordRow>,
    pub retained: Vec<Retained>,
    pub txn_gc_ts: Timestamp,
    pub next: Option<TxnStateCursor>,
}

pub(crate) const MAX_SCALE: u8 = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PullPosition {
    ChangeIndex(Vec<u8>),
    /// At this key, the versions at or below this timestamp.
    Keys(Key, Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PullCursor {
    pub from: PullPosition,
    /// The puller has, or will have, everything up to here. The source must not sweep beyond it.
    pub after: Timestamp,
    pub until: Timestamp,
    /// Hashes of the puller's own journal entries, from `from` up to `listed_to`.
    pub have: Vec<u64>,
    pub listed_to: Option<Vec<u8>>,
    /// How many chunks to send in one, so that a distant source can fill the bandwidth too.
    pub scale: u8,
    pub is_leisurely: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub rows: Vec<Row>,
    pub next: Option<PullPosition>,
    pub watermarks: Watermarks,
    /// Above the timestamp of every transaction whose locks the source has let go.
    pub clock: Timestamp,
    /// How long to leave the source alone, for the sake of its own bandwidth.
    pub pause: Duration,
}
