//! Which seat a node should give away, and to whom.
//!
//! There are three motives, in order of rank. A move for one never gives anybody a higher one, and
//! leaves the taker better off than the giver was, so under steady load the moves end.

use super::scale::{Scale, Weight};
use crate::maintenance::placement::spread::fits;
use crate::replica::Replica;
use crate::wire::{Load, NodeDescriptor, Position};

/// In shares of bytes: no move fills a node beyond the first, and from the second on it is overfull.
const FULL: f64 = 1.6;
pub(super) const OVERFULL: f64 = 1.75;
/// In shares of bytes: beyond these a node is worth a copy, by which the fuller of the two must gain
/// the margin.
const LARGE: f64 = 1.25;
const SMALL: f64 = 0.7;
const BYTES_MARGIN: f64 = 0.08;
/// In shares: a seat with less is not worth a change of view, which costs as much as copying that much.
const SLIGHT: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Motive {
    /// The giver holds far too much, for the ring or for its own disk.
    Room,
    /// The busiest node sets the capacity of the whole ring.
    Work,
    Bytes,
}

pub(super) struct Choice<'a> {
    pub motive: Motive,
    pub seat: &'a Replica,
    pub taker: &'a NodeDescriptor,
    /// The most that the taker may have with the seat. Others may have had the same idea.
    pub ceiling: Load,
}

/// A node that has `load`, and whatever it could give: each seat with its arc.
pub(super) struct Giver<'a> {
    pub scale: Scale,
    pub home: Option<&'a Position>,
    pub load: Load,
    pub seats: Vec<(&'a Replica, usize)>,
    pub is_disk_crowded: bool,
    /// A spot needs all its time, so even idle seats are worth moving.
    pub sheds_all: bool,
}

impl<'a> Giver<'a> {
    /// The seat that helps most for what it costs, among those that one of the `takers` could have.
    /// Each of them comes with the load that it is heading for.
    pub fn choose(&self, motive: Motive, takers: &[(&'a NodeDescriptor, Load)]) -> Option<Choice<'a>> {
        let merits = self.seats.iter().filter_map(|seat| Some((self.merit(motive, seat.0)?, seat)));
        let mut seats: Vec<_> = merits.collect();
        // A node that gives its home away changes its place on the ring, which upsets many pointers.
        let is_home = |seat: &Replica| self.home.is_some_and(|home| seat.range.contains(&home.key));
        seats.sort_by(|(a, (x, _)), (b, (y, _))| is_home(x).cmp(&is_home(y)).then(b.total_cmp(a)));
        seats.into_iter().find_map(|(_, &(seat, arc))| {
            let offers = takers.iter().filter_map(|&(taker, load)| {
                let after = self.scale.weigh(load + seat.load());
                let ceiling = self.ceiling(motive, self.scale.weigh(load), after)?;
                let is_possible = seat.stats.bytes < taker.terms.room && fits(seat, arc, taker);
                let fullness = after.work.powi(2) + after.bytes.powi(2) / 2.0;
                is_possible
                    .then(|| (fullness, Choice { motive, seat, taker, ceiling: self.scale.load_of(ceiling) }))
            });
            offers.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, choice)| choice)
        })
    }

    /// What counts is the part of a seat that is in excess here. For work, small busy seats go first.
    fn merit(&self, motive: Motive, seat: &Replica) -> Option<f64> {
        let (mine, seat) = (self.scale.weigh(self.load), self.scale.weigh(seat.load()));
        let relief = |part: f64, whole: f64| part.min(2.0 * (whole - 1.0) - part);
        match motive {
            Motive::Work => (seat.work > SLIGHT || self.sheds_all)
                .then(|| relief(seat.work, mine.work) / (seat.bytes + 0.1)),
            Motive::Room | Motive::Bytes => (seat.bytes > 2.0 * SLIGHT)
                .then(|| relief(seat.bytes, mine.bytes) + relief(seat.work, mine.work.max(1.0)) / 2.0),
        }
    }

    /// Nothing, unless the move is a good one.
    fn ceiling(&self, motive: Motive, before: Weight, after: Weight) -> Option<Weight> {
        let (mine, slack) = (self.scale.weigh(self.load), self.scale.work_slack);
        let easy = Weight { bytes: LARGE, work: 1.0 + slack / 2.0 };
        let most = match motive {
            Motive::Room if self.is_disk_crowded => Weight { bytes: f64::INFINITY, work: f64::INFINITY },
            Motive::Room => Weight { bytes: FULL, work: f64::INFINITY },
            Motive::Work => Weight { bytes: FULL, work: easy.work.max(mine.work - slack / 2.0) },
            Motive::Bytes if mine.bytes > LARGE || before.bytes < SMALL && mine.bytes > 1.0 => {
                Weight { bytes: FULL.min(mine.bytes - BYTES_MARGIN), work: easy.work }
            }
            Motive::Bytes => return None,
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
