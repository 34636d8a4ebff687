//! Tells the driver which leases to watch over: those whose renewals lie in this node's segments.
//!
//! That spreads the work as the rows are spread, and gives each lease as many watchers as it has replicas. A node only
//! looks at its own disk, so a ring without leases sends nothing for them.

use std::ops::ControlFlow;

use super::state_machine::Node;
use crate::io::Output;
use crate::replica::Replica;
use crate::types::keys::prefix_range;
use crate::types::reserved::RENEWALS;
use crate::types::{Direction, KeyRange, Store, Table};

impl Node {
    pub(super) fn announce_renewals(&mut self) {
        let io = &self.cx.io;
        let all = prefix_range(RENEWALS);
        let replicas = &self.server.replicas;
        let is_seat = |replica: &Replica| replica.view.arc_of(io.me.peer.id).is_some();
        // A range that changes has its countdowns begin anew, so it outlasts the splits and merges of its segments.
        let mut renewals = self.renewals.clone();
        renewals.retain(|range| replicas.overlapping(range).all(is_seat));
        for seat in replicas.overlapping(&all).filter(|replica| is_seat(replica)) {
            let mut unwatched = vec![seat.range.intersect(&all)];
            for watched in renewals.iter().filter(|range| range.overlaps(&seat.range)) {
                unwatched = unwatched.iter().flat_map(|range| outside(range, watched)).collect();
            }
            renewals.extend(unwatched);
        }
        renewals.retain(|range| has_rows(io.disk.store(), range));
        if renewals != self.renewals {
            self.renewals = renewals.clone();
            self.notices.push(Output::Renewals(renewals));
        }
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
