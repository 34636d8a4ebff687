//! Counts how often each member has lost its seat to a thin one, only to come back and lose it again.
//!
//! Such a member is never away for long enough to be replaced. It does not restart, and may not know that it is unwell.

use std::collections::BTreeMap;

use crate::io::Io;
use crate::types::{Instant, NodeId};
use crate::wire::View;

const TOO_MANY: u32 = 5;

#[derive(Clone, Debug)]
struct Record {
    evictions: u32,
    /// When the node stopped being a holder.
    back_since: Option<Instant>,
}

/// A node's record is wiped once it has been back for `Tuning::steady_after`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Evictions(BTreeMap<NodeId, Record>);

impl Evictions {
    pub fn note_view(&mut self, io: &Io, view: &View) {
        self.0.retain(|_, record| {
            record.back_since.is_none_or(|since| io.now - since < io.tuning.steady_after)
        });
        for holder in view.holders() {
            let record = self.0.entry(holder.id).or_insert(Record { evictions: 1, back_since: None });
            if record.back_since.take().is_some() {
                record.evictions += 1;
            }
        }
        for (&node, record) in &mut self.0 {
            if !view.is_holder(node) {
                record.back_since.get_or_insert(io.now);
            }
        }
    }

    pub fn keeps_vanishing(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|record| record.evictions >= TOO_MANY)
    }
}
