//! Reads that wait until some transactions are decided.

use std::sync::Arc;

use crate::types::{Instant, Key, Timestamp};
use crate::wire::{Caller, Intent, Query, ReadMode, SegmentRef, Slice, TxnId};

/// In commits.
const FEWEST_BETWEEN_LOOKS: usize = 16;

#[derive(Debug)]
pub(super) enum Owed {
    Fetch { key: Key, at: Timestamp, with_value: bool },
    Read { query: Arc<Query>, with_values: bool },
    Disturbed { query: Arc<Query> },
    Settled,
}

/// A reply that waits until some transactions are decided.
#[derive(Debug)]
pub(crate) struct Parked {
    pub(super) caller: Caller,
    pub segment: SegmentRef,
    pub(super) owed: Owed,
    /// In order.
    pub(super) awaited: Vec<TxnId>,
    pub(super) since: Instant,
    /// How many commits have added to its page meanwhile.
    pub(super) landed: usize,
}

impl Parked {
    /// Half a page of new rows may well have pushed the slowest of the awaited off its end.
    pub(super) fn is_worth_another_look(&mut self, at: Timestamp, intents: &[Intent]) -> bool {
        let Owed::Read { query, .. } = &self.owed else { return false };
        let [Slice { range, limit: limit @ 1.., .. }] = &query.slices[..] else { return false };
        let adds_to_it = |intent: &Intent| intent.part.writes_in(std::slice::from_ref(range));
        self.landed += usize::from(at <= query.at && intents.iter().any(adds_to_it));
        query.mode != ReadMode::Latest && self.landed > (limit / 2).max(FEWEST_BETWEEN_LOOKS)
    }
}
