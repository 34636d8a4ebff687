//! Keeps clients from taking keys out of a closed lease while one node deletes them all.
//!
//! That deletion may take seconds to arrive, and would begin again after each such write. No answer rests on a shield.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, Key, KeyRange, LeaseId, NodeId};
use crate::wire::Prepare;

/// Its owner raises it again and again while it works.
const LASTS: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Shield {
    rows: KeyRange,
    owner: NodeId,
    until: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Shields(BTreeMap<LeaseId, Shield>);

impl Shields {
    pub fn set(&mut self, now: Instant, owner: NodeId, lease: LeaseId, rows: Option<&KeyRange>) {
        self.0.retain(|&id, shield| now < shield.until && (id, shield.owner) != (lease, owner));
        self.0.extend(rows.map(|rows| (lease, Shield { rows: rows.clone(), owner, until: now + LASTS })));
    }

    /// A row that the prepare may not write yet.
    pub fn row_in_the_way(&self, now: Instant, from: NodeId, prepare: &Prepare) -> Option<Key> {
        self.0.values().filter(|shield| now < shield.until).find_map(|Shield { rows, owner, .. }| {
            let row = prepare.part.changed_key_in(rows)?;
            // A client's write is in a batch, or has read its key to learn of the lease but has not read the row.
            let compares_rows = prepare.is_blind && !prepare.is_batch
                || prepare.part.reads.iter().any(|it| it.range.overlaps(rows));
            (from != *owner || !compares_rows).then(|| row.clone())
        })
    }
}
