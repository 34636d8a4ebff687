//! What replicas log about transactions. It travels when a learner catches up.

use serde::{Deserialize, Serialize};

use super::call::Ballot;
use super::txn::{Decision, Proposal, Stamper, TxnId, TxnPart};
use super::view::Epoch;
use crate::types::{Instant, Key, KeyRange, Peer, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub id: TxnId,
    /// The replicas of this key are the transaction's managers.
    pub anchor: Key,
    #[serde(skip)]
    pub coordinator: Option<Peer>,
    /// The epoch in which it was prepared.
    pub epoch: Epoch,
    pub part: TxnPart,
    pub stamper: Stamper,
    /// The lowest timestamp at which it can commit with this vote. Its locks carry a copy.
    #[serde(skip)]
    pub earliest: Timestamp,
    /// Zero when unknown, so that nobody waits for it.
    #[serde(skip)]
    pub first_tried: Timestamp,
    #[serde(skip)]
    pub arrived: Instant,
    /// Another writer has met its locks.
    #[serde(skip)]
    pub has_blocked: bool,
    /// Its managers have forgotten it, so only levelling can tell whether it committed.
    #[serde(skip)]
    pub expired: bool,
}

/// A node holds one intent for each of its segments that a transaction touches.
pub(crate) type IntentKey = (TxnId, Key);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AcceptorState {
    pub promised: Ballot,
    pub accepted: Option<Proposal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TxnRecord {
    Open(AcceptorState),
    Closed(Decision),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TxnRecordRow {
    pub id: TxnId,
    pub anchor: Key,
    pub txn_record: TxnRecord,
}

/// A commit that some of its segments have not confirmed in good time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retained {
    pub id: TxnId,
    pub anchor: Key,
    pub decision: Decision,
    pub unconfirmed: Vec<KeyRange>,
}
