//! Plans a load for clients that have announced none.
//!
//! Bulk writes that queue for one segment show where the bytes are going to fall. So it is split among their keys, and the
//! parts are spread while they are still cheap to move.

use crate::types::presplit::{Phase, PlannedSegment, Presplit};
use crate::types::{Key, KeyRange, Tuning};

/// Each member has its share of the queue, so a part gets several times as many.
const WRITES_PER_PART: usize = 4;
const FEWEST_PARTS: usize = 4;
const MOST_PARTS: usize = 32;

/// `waiting` has a key of each write that has been queued here for a while, in order.
pub(crate) fn plan_for_backlog(tuning: &Tuning, waiting: &[&Key]) -> Option<Presplit> {
    let parts = (waiting.len() / WRITES_PER_PART).min(MOST_PARTS);
    let border = |part: usize| waiting[part * (waiting.len() - 1) / parts].clone();
    // Nobody knows how much is to come. A high guess spreads the parts, however the nodes are filled at present.
    let bytes = tuning.max_segment_bytes / 2;
    let planned = |part| PlannedSegment { range: KeyRange::new(border(part), border(part + 1)), bytes };
    (parts >= FEWEST_PARTS)
        .then(|| Presplit { segments: (0..parts).map(planned).collect(), phase: Phase::Spread })
}
