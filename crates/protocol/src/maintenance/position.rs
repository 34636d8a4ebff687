//! Ties a node's seats to the ring. One run of them is its home, and gives it its position. The others it
//! announces to whoever owns their positions, so that a lookup finds them there.

use super::state::Maintenance;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::ring::Ring;
use crate::wire::Position;

/// In probe intervals: how long a node lets pass between announcements, and for how long a view is news.
const ANNOUNCE_EVERY: u64 = 8;
const NEWS_FOR: u32 = 2;

impl Maintenance {
    /// A node keeps its position for as long as it can, since pointers count on it.
    pub(super) fn update_descriptor(&self, io: &mut Io, replicas: &Replicas, ring: &mut Ring) {
        let kept = ring.descriptor.position.as_ref().and_then(|position| replicas.seat_at(io, &position.key));
        let home = kept.or_else(|| replicas.seats(io).max_by_key(|(seat, _)| seat.stats.bytes));
        let (position, load) = (home.map(position_of), replicas.load_of_seats(io));
        ring.update_descriptor(io, |descriptor| (descriptor.position, descriptor.load) = (position, load));
    }

    pub(super) fn announce_seats(&self, cx: &mut Context, replicas: &Replicas, ring: &Ring) {
        let mut next_at_home = ring.descriptor.position.clone();
        for (index, (seat, arc)) in replicas.seats(&cx.io).enumerate().collect::<Vec<_>>() {
            let reconciler = self.reconcilers.get(&seat.range.start);
            let is_news = reconciler.is_some_and(|reconciler| {
                cx.io.now - reconciler.opened < cx.io.tuning.probe_interval * NEWS_FOR
            });
            let every = ANNOUNCE_EVERY
                * if reconciler.is_some_and(|reconciler| reconciler.is_quiescent) { 3 } else { 1 };
            if next_at_home == Some(position_of((seat, arc))) {
                next_at_home = seat.range.end.key().map(|end| Position { arc: arc as u8, key: end.clone() });
            } else if is_news || (self.ticks + index as u64).is_multiple_of(every) {
                ring.announce(cx, seat.view.clone(), arc as u8, 0);
            }
        }
    }
}

fn position_of((seat, arc): (&Replica, usize)) -> Position {
    Position { arc: arc as u8, key: seat.range.start.clone() }
}
