//! Tells the driver which leases to watch over: those whose renewals lie in this node's segments.
//!
//! That spreads the work as the rows are spread, and gives each lease as many watchers as it has replicas. A node only
//! looks at its own disk, so a ring without leases sends nothing for them. The exception is the first of those segments after a recovery,
//! since its watchers have to search for the keys of lost leases, even if no lease is left.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use crate::io::{Io, Output};
use crate::replica::{Replica, Replicas};
use crate::types::keys::prefix_range;
use crate::types::reserved::RENEWALS;
use crate::types::{Direction, Instant, KeyRange, Store, Table};

/// Longer than any lease goes without a checkpoint at its end. A node that loses a seat in a range goes on counting there for
/// twice as long. Half way it begins to count anew in the parts that it has kept.
const HANDOVER: Duration = Duration::from_secs(90);

/// The ranges in which this node counts. A range that changes has its countdowns begin anew, so it outlasts the splits, merges
/// and moves of its segments.
#[derive(Debug, Default)]
pub(super) struct Renewals {
    /// Each with the instant at which the node lost a seat there, if it has.
    ranges: BTreeMap<KeyRange, Option<Instant>>,
}

impl Renewals {
    /// Returns a notice for the driver if the ranges have changed.
    pub fn update(&mut self, io: &Io, replicas: &Replicas, has_recovered: bool) -> Option<Output> {
        let all = prefix_range(RENEWALS);
        let is_seat = |replica: &Replica| replica.view.arc_of(io.me.peer.id).is_some();
        let mut ranges = self.ranges.clone();
        for (range, lost_at) in &mut ranges {
            if !replicas.overlapping(range).all(is_seat) {
                lost_at.get_or_insert(io.now);
            }
        }
        for seat in replicas.overlapping(&all).filter(|replica| is_seat(replica)) {
            let mut unwatched = vec![seat.range.intersect(&all)];
            let lasting =
                ranges.iter().filter(|(_, lost_at)| lost_at.is_none_or(|at| io.now - at < HANDOVER));
            for (watched, _) in lasting.filter(|(range, _)| range.overlaps(&seat.range)) {
                unwatched = unwatched.iter().flat_map(|range| outside(range, watched)).collect();
            }
            ranges.extend(unwatched.into_iter().map(|range| (range, None)));
        }
        ranges.retain(|range, lost_at| match *lost_at {
            Some(at) => io.now - at < 2 * HANDOVER,
            None => has_recovered && range.contains(&all.start) || has_rows(io.disk.store(), range),
        });
        let has_changed = !ranges.keys().eq(self.ranges.keys());
        self.ranges = ranges;
        has_changed.then(|| Output::Renewals(self.ranges.keys().cloned().collect()))
    }
}

fn outside(range: &KeyRange, other: &KeyRange) -> Vec<KeyRange> {
    if range.overlaps(other) { range.without(other).collect() } else { vec![range.clone()] }
}

/// Tombstones count too, since there may be a great many to walk over.
fn has_rows(store: &dyn Store, range: &KeyRange) -> bool {
    let mut is_found = false;
    let end = range.end.key().map(|end| &end[..]);
    store.scan_heads(Table::Current, &range.start, end, Direction::Ascending, &mut |_, _| {
        is_found = true;
        ControlFlow::Break(())
    });
    is_found
}
