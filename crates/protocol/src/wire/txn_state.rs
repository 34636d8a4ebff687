//! What replicas log about transactions. It travels when a learner catches up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::call::Ballot;
use super::epoch::Epoch;
use super::txn::{Decision, Proposal, Stamper, TxnId, TxnPart};
use crate::types::transitions::TxnName;
use crate::types::{Instant, Key, KeyRange, Peer, Timestamp};

/// A timestamp that changes for all who share it. It is atomic only so that a node can move between threads.
#[derive(Debug, Default)]
pub(crate) struct SharedTimestamp(Arc<AtomicU64>);

impl SharedTimestamp {
    pub fn get(&self) -> Timestamp {
        Timestamp(self.0.load(Relaxed))
    }

    pub fn set(&mut self, at: Timestamp) {
        self.0.store(at.0, Relaxed);
    }

    pub fn share(&self) -> Self {
        Self(self.0.clone())
    }
}

impl From<Timestamp> for SharedTimestamp {
    fn from(at: Timestamp) -> Self {
        Self(Arc::new(at.0.into()))
    }
}

/// A clone is not shared.
impl Clone for SharedTimestamp {
    fn clone(&self) -> Self {
        self.get().into()
    }
}

/// A prepared transaction's reads and writes in one segment. The replica holds their locks until it is decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub id: TxnId,
    /// The replicas of this key are the transaction's managers.
    pub anchor: Key,
    /// Unknown if the intent was inherited or read from disk.
    #[serde(skip)]
    pub coordinator: Option<Peer>,
    /// The epoch in which it was prepared.
    pub epoch: Epoch,
    pub part: TxnPart,
    /// The run from which the transaction takes its stamp, if any.
    pub stamper: Stamper,
    /// As in `Prepare::is_revocable`. Its record and a learner's page have this after the other fields.
    #[serde(skip)]
    pub is_revocable: bool,
    /// A reader at a lower timestamp need not wait for it here. This is the timestamp that this replica proposed, or
    /// a later one that the sequencer has named. It is zero if the intent was inherited or read from disk. Its locks
    /// share it, since each cut raises it for hundreds of intents.
    #[serde(skip)]
    pub earliest: SharedTimestamp,
    /// Its seniority, as in `Prepare::first_tried`. Zero when unknown, so that nobody waits for it.
    #[serde(skip)]
    pub first_tried: Timestamp,
    /// When this run of the node took the locks.
    #[serde(skip)]
    pub arrived: Instant,
    /// Another writer has met its locks, or a reader has waited for it.
    #[serde(skip)]
    pub has_blocked: bool,
    /// Its managers have deleted its record, so only anti-entropy can tell whether it committed.
    #[serde(skip)]
    pub expired: bool,
}

/// The transaction, and the start of the intent's scope. A node holds one intent for each of its segments that a
/// transaction touches.
pub(crate) type IntentKey = (TxnId, Key);

/// What one manager has promised and accepted in a transaction's Paxos instance.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AcceptorState {
    pub promised: Ballot,
    pub accepted: Option<Proposal>,
}

/// A manager's record of one transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TxnRecord {
    /// The outcome may still be undecided, or unknown to some segment.
    Open(AcceptorState),
    /// Nobody needs the acceptor's state any more. The record stays until the transaction GC timestamp passes it.
    Closed(Decision),
}

/// A transaction record, as it is stored and copied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TxnRecordRow {
    pub id: TxnId,
    pub anchor: Key,
    pub txn_record: TxnRecord,
}

/// A commit that some of its segments have not confirmed in good time. The managers keep it apart from their
/// transaction records, so that it does not hold up garbage collection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retained {
    pub id: TxnId,
    pub anchor: Key,
    pub decision: Decision,
    /// The ranges in which no majority has confirmed the writes yet.
    pub unconfirmed: Vec<KeyRange>,
}

impl TxnId {
    /// For the log.
    pub fn name(self, anchor: &Key) -> TxnName {
        TxnName { id: format!("{self:?}"), anchor: anchor.clone() }
    }
}
