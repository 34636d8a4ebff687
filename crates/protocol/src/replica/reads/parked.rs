//! Reads that wait until some transactions are decided.

use std::sync::Arc;

use crate::types::{Instant, Key, Timestamp};
use crate::wire::{Caller, Query, TxnId, ViewRef};

/// The reply that is due once the wait is over.
#[derive(Debug)]
pub(super) enum PendingReply {
    Fetch { key: Key, at: Timestamp, with_value: bool },
    Read { query: Arc<Query>, with_values: bool },
    Disturbed { query: Arc<Query>, is_new: bool, has_met_unstamped: bool },
    Settled,
}

/// A reply that waits until some transactions are decided.
#[derive(Debug)]
pub(crate) struct ParkedRead {
    pub(super) caller: Caller,
    pub segment: ViewRef,
    pub(super) pending: PendingReply,
    /// The transactions that it waits for, sorted.
    pub(super) awaited: Vec<TxnId>,
    pub(super) since: Instant,
    /// A reading of this node's clock, which shows whether a sequencer was asked after the reader had come.
    pub(super) arrived_at: Timestamp,
}
