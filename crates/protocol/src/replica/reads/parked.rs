//! Reads that wait until some transactions are decided.

use std::sync::Arc;

use crate::types::{Instant, Key, Timestamp};
use crate::wire::{Caller, Intent, Query, ReadMode, Slice, TxnId, ViewRef};

/// A parked read is tried again early only after more commits than this.
const COMMITS_BEFORE_RETRY: usize = 16;

/// The reply that is due once the wait is over.
#[derive(Debug)]
pub(super) enum PendingReply {
    Fetch { key: Key, at: Timestamp, with_value: bool },
    Read { query: Arc<Query>, with_values: bool },
    Disturbed { query: Arc<Query>, is_new: bool },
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
    /// How many commits have added to its page since it was parked.
    pub(super) commits_since: usize,
}

impl ParkedRead {
    /// Counts a commit, and says whether to try the read again. Half a page of new rows may well have pushed the
    /// slowest awaited write off the page's end.
    pub(super) fn should_retry_after(&mut self, at: Timestamp, intents: &[Intent]) -> bool {
        let PendingReply::Read { query, .. } = &self.pending else { return false };
        let [Slice { range, limit: limit @ 1.., .. }] = &query.slices[..] else { return false };
        let adds_to_it = |intent: &Intent| intent.part.writes_in(std::slice::from_ref(range));
        self.commits_since += usize::from(at <= query.at && intents.iter().any(adds_to_it));
        query.mode != ReadMode::Latest && self.commits_since > (limit / 2).max(COMMITS_BEFORE_RETRY)
    }
}
