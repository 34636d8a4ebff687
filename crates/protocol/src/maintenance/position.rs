//! Ties a node's seats to the ring, so that a lookup finds them.
//!
//! One seat gives the node its position, and lookups for that seat and those that directly follow it end here anyway.
//! The node announces each of its other seats to whoever owns that seat's position.

use super::state::Maintenance;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::ring::Ring;
use crate::wire::Position;

/// In ticks: how often a seat is announced. It is three times as long while the segment is quiescent.
const ANNOUNCE_EVERY: u64 = 8;
/// In probe intervals: how long a new view is announced at every tick.
const NEWS_FOR: u32 = 2;

impl Maintenance {
    /// A node keeps its position for as long as it can, since other nodes' pointers count on it.
    pub(super) fn update_position(&self, io: &mut Io, replicas: &Replicas, ring: &mut Ring) {
        let kept = ring.descriptor.position.as_ref().and_then(|position| replicas.seat_at(io, &position.key));
        let seat = kept.or_else(|| replicas.seats(io).max_by_key(|(seat, _)| seat.stats.bytes));
        let position = seat.map(|(seat, arc)| position_of(seat, arc));
        ring.update_descriptor(io, |descriptor| descriptor.position = position);
    }

    pub(super) fn update_load(&self, io: &mut Io, replicas: &Replicas, ring: &mut Ring) {
        let load = replicas.load_of_seats(io);
        ring.update_descriptor(io, |descriptor| descriptor.load = load);
    }

    pub(super) fn announce_seats(&self, cx: &mut Context, replicas: &Replicas, ring: &Ring) {
        let mut next_owned = ring.descriptor.position.clone();
        for (index, (seat, arc)) in replicas.seats(&cx.io).enumerate().collect::<Vec<_>>() {
            let reconciler = self.reconcilers.get(&seat.range.start);
            let is_news = reconciler.is_some_and(|reconciler| {
                cx.io.now - reconciler.opened < cx.io.tuning.probe_interval * NEWS_FOR
            });
            let every = ANNOUNCE_EVERY
                * if reconciler.is_some_and(|reconciler| reconciler.is_quiescent) { 3 } else { 1 };
            let is_owned = next_owned == Some(position_of(seat, arc));
            if is_owned {
                next_owned = seat.range.end.key().map(|end| Position { arc: arc as u8, key: end.clone() });
            }
            // The announcement of an owned seat leaves only if another node is in the same place, such as a rival.
            if is_news && !is_owned || (self.ticks + index as u64).is_multiple_of(every) {
                ring.announce(cx, seat.view.clone(), arc as u8);
            }
        }
    }
}

fn position_of(seat: &Replica, arc: usize) -> Position {
    Position { arc: arc as u8, key: seat.range.start.clone() }
}
