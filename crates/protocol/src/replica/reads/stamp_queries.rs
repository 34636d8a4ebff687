//! What a replica has yet to ask its readers' sequencers, and what it has applied on their word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::types::{Instant, KeyRange, Timestamp};
use crate::wire::{IntentKey, TxnId};

/// A replica asks no more often than this, however many readers it has.
const QUERY_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(crate) struct StampQueries {
    /// The stamped transactions that readers have begun to wait for since the last query.
    unasked: BTreeSet<TxnId>,
    next_query: Instant,
    /// The scopes of the intents that were applied on a sequencer's word. The coordinator still asks for a
    /// confirmation, and would otherwise have to send the writes again.
    applied: BTreeMap<IntentKey, KeyRange>,
}

impl StampQueries {
    pub fn plan<'a>(&mut self, ids: impl Iterator<Item = &'a TxnId>) {
        self.unasked.extend(ids);
    }

    pub fn next_due(&self) -> Instant {
        if self.unasked.is_empty() { Instant::NEVER } else { self.next_query }
    }

    /// The transactions to ask about now.
    pub fn take_due(&mut self, now: Instant) -> BTreeSet<TxnId> {
        if now < self.next_due() {
            return BTreeSet::new();
        }
        self.next_query = now + QUERY_INTERVAL;
        std::mem::take(&mut self.unasked)
    }

    pub fn note_applied(&mut self, id: TxnId, scopes: Vec<KeyRange>) {
        self.applied.extend(scopes.into_iter().map(|scope| ((id, scope.start.clone()), scope)));
    }

    /// Whether the writes of `id` in `scope` were applied on a sequencer's word. It says so only once.
    pub fn take_applied(&mut self, id: TxnId, scope: &KeyRange) -> bool {
        self.applied.remove(&(id, scope.start.clone())).is_some_and(|applied| applied.covers(scope))
    }

    pub fn forget_applied_below(&mut self, at: Timestamp) {
        self.applied.retain(|(id, _), _| id.at >= at);
    }
}
