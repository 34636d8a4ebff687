//! The stamped commits that this run has itself accepted as a manager, until it has applied them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::types::Timestamp;
use crate::wire::{Decision, TxnId, View};

/// Each has the view in which it was accepted. An inherited acceptance is not here, since it would count one manager's twice.
#[derive(Debug, Default)]
pub(crate) struct OwnAcceptances(BTreeMap<TxnId, (Arc<View>, Decision)>);

impl OwnAcceptances {
    pub fn note(&mut self, view: &Arc<View>, id: TxnId, decision: Decision) {
        self.0.insert(id, (view.clone(), decision));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn forget(&mut self, id: TxnId) {
        self.0.remove(&id);
    }

    pub fn forget_below(&mut self, at: Timestamp) {
        self.0 = self.0.split_off(&TxnId { at, nonce: 0 });
    }

    pub fn in_view(&self, view: &View, id: TxnId) -> Option<&Decision> {
        let (accepted_in, decision) = self.0.get(&id)?;
        (accepted_in.id() == view.id() && accepted_in.range == view.range).then_some(decision)
    }
}
