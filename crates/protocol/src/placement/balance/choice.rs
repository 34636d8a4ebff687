//! Which seat a node that is far too full or too busy should give away, and to whom.
//!
//! The motives for such a move are listed from the most urgent down, and crowding comes after them. A move never gives its recipient a more
//! urgent motive, and leaves it better off than the giver was. So under a steady load the moves come to an end.

use super::scale::{Scale, Weight};
use crate::membership::fits;
use crate::replica::Replica;
use crate::wire::{Load, NodeDescriptor, Position};

/// In shares of bytes: no move fills a node beyond this.
const FULL: f64 = 1.6;
/// In shares of bytes: above this a node gives seats away before it considers its work.
pub(super) const OVERFULL: f64 = 1.75;
/// In shares of bytes: a recipient may be filled up to this, even if other givers have picked it too.
const EASY: f64 = 1.25;
/// In shares: a seat with less is not worth a change of view, which costs as much as copying that much.
const SLIGHT: f64 = 0.02;
/// A move for work must gain this part of the seat's own, or a very busy seat would follow the noise from node to node.
const NOISE: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Motive {
    /// The giver holds far too much, for the ring or for its own disk.
    Room,
    /// The busiest node sets the capacity of the whole ring.
    Work,
}

pub(super) struct Choice<'a> {
    pub motive: Motive,
    pub seat: &'a Replica,
    pub recipient: &'a NodeDescriptor,
    /// The most that the recipient may have with the seat. Other givers may have picked it too.
    pub ceiling: Load,
}

/// A node that has `load`, and whatever it could give: each seat with its arc.
pub(super) struct Giver<'a, 'b> {
    /// For itself, and for a node of full capacity.
    pub scale: Scale,
    pub full_scale: Scale,
    pub position: Option<&'a Position>,
    pub load: Load,
    pub seats: Vec<(&'a Replica, usize)>,
    pub is_disk_crowded: bool,
    /// A hot spot needs all of the node's time, so even idle seats are worth moving.
    pub sheds_all: bool,
    pub is_worth_moving: &'b dyn Fn(&Replica) -> bool,
}

impl<'a> Giver<'a, '_> {
    /// The seat that helps most for what it costs, among those that one of the `recipients` could have.
    /// Each of them comes with the load that it is heading for.
    pub fn choose(&self, motive: Motive, recipients: &[(&'a NodeDescriptor, Load)]) -> Option<Choice<'a>> {
        let merits = self.seats.iter().filter_map(|seat| Some((self.merit(motive, seat.0)?, seat)));
        let mut seats: Vec<_> = merits.collect();
        // The seat that gives the node its position goes last, since a new position upsets many pointers.
        let gives_position =
            |seat: &Replica| self.position.is_some_and(|position| seat.range.contains(&position.key));
        seats.sort_by(|(a, (x, _)), (b, (y, _))| {
            gives_position(x).cmp(&gives_position(y)).then(b.total_cmp(a))
        });
        seats.into_iter().find_map(|(_, &(seat, arc))| {
            let offers = recipients.iter().filter_map(|&(recipient, load)| {
                let scale = self.full_scale.for_node(recipient);
                let after = scale.weigh(load + seat.load());
                let ceiling = self.ceiling(motive, seat, after)?;
                let is_possible = recipient.terms.welcomes(seat.load())
                    && fits(seat, arc, recipient)
                    && !(recipient.is_weak() && scale.has_tail(seat));
                let fullness = after.work.powi(2) + after.bytes.powi(2) / 2.0;
                is_possible
                    .then(|| (fullness, Choice { motive, seat, recipient, ceiling: scale.load_of(ceiling) }))
            });
            offers.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, choice)| choice)
        })
    }

    /// How much moving the seat would help, if at all. Only the part of its load that is in excess here counts.
    /// For work, small busy seats come first.
    fn merit(&self, motive: Motive, seat: &Replica) -> Option<f64> {
        let mine = self.scale.weigh(self.load);
        let is_worth_moving = (self.is_worth_moving)(seat);
        let cost = seat.load().size() as f64 / self.scale.share.bytes as f64;
        let seat = self.scale.weigh(seat.load());
        let relief = |part: f64, whole: f64| part.min(2.0 * (whole - 1.0) - part);
        match motive {
            Motive::Work => {
                (seat.work > SLIGHT || self.sheds_all).then(|| relief(seat.work, mine.work) / (cost + 0.1))
            }
            Motive::Room => is_worth_moving
                .then(|| relief(seat.bytes, mine.bytes) + relief(seat.work, mine.work.max(1.0)) / 2.0),
        }
    }

    /// The most that a recipient may end up with, given its load `after` the move. Returns nothing if the
    /// move is not a good one.
    fn ceiling(&self, motive: Motive, seat: &Replica, after: Weight) -> Option<Weight> {
        let mine = self.scale.weigh(self.load);
        let slack = self.scale.work_slack;
        let easy = Weight { bytes: EASY, work: 1.0 + slack / 2.0 };
        let margin = (slack / 2.0).max(NOISE * self.scale.weigh(seat.load()).work);
        let most = match motive {
            Motive::Room if self.is_disk_crowded => Weight { bytes: f64::INFINITY, work: f64::INFINITY },
            Motive::Room => Weight { bytes: FULL, work: f64::INFINITY },
            Motive::Work => Weight { bytes: FULL, work: easy.work.max(mine.work - margin) },
        };
        let allowed = |after: f64, easy: f64, most: f64| {
            (after <= most).then_some((after + slack / 2.0).max(easy).min(most))
        };
        Some(Weight {
            bytes: allowed(after.bytes, easy.bytes, most.bytes)?,
            work: allowed(after.work, easy.work, most.work)?,
        })
    }
}
