//! Ties a node's seats to the ring. One run of them is its home, and gives it its position. The others it
//! announces to whoever owns their positions, so that a lookup finds them there.

use super::Upkeep;
use crate::ring::{Position, Ring};
use crate::runtime::Context;
use crate::segment::{Holding, Holdings};

/// In probe intervals: how long a node lets pass between announcements, and for how long a view is news.
const ANNOUNCE_EVERY: u64 = 8;
const NEWS_FOR: u32 = 2;

impl Upkeep {
    /// A node keeps its position for as long as it can, since pointers count on it.
    pub(super) fn update_card(&self, cx: &mut Context, holdings: &Holdings, ring: &mut Ring) {
        let kept = ring.card.position.as_ref().and_then(|position| holdings.seat_at(cx, &position.key));
        let home = kept.or_else(|| holdings.seats(cx).max_by_key(|(seat, _)| seat.bytes));
        let (position, load) = (home.map(position_of), holdings.load_of_seats(cx));
        ring.update_card(cx, |card| (card.position, card.load) = (position, load));
    }

    pub(super) fn announce_seats(&self, cx: &mut Context, holdings: &Holdings, ring: &Ring) {
        let mut next_at_home = ring.card.position.clone();
        for (index, (seat, arc)) in holdings.seats(cx).enumerate().collect::<Vec<_>>() {
            let desk = self.desks.get(&seat.range.start);
            let is_news = desk.is_some_and(|desk| cx.now - desk.opened < cx.tuning.probe_interval * NEWS_FOR);
            let every = ANNOUNCE_EVERY * if desk.is_some_and(|desk| desk.is_resting) { 3 } else { 1 };
            if next_at_home == Some(position_of((seat, arc))) {
                next_at_home = seat.range.end.key().map(|end| Position { arc: arc as u8, key: end.clone() });
            } else if is_news || (self.beats + index as u64).is_multiple_of(every) {
                ring.announce(cx, seat.view.clone(), arc as u8, 0);
            }
        }
    }
}

fn position_of((seat, arc): (&Holding, usize)) -> Position {
    Position { arc: arc as u8, key: seat.range.start.clone() }
}
