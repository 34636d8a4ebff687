//! The seats that a node holds, as runs of adjacent segments on one arc.

use serde::{Deserialize, Serialize};

use crate::keys::KeyRange;
use crate::ring::{Load, Position};
use crate::runtime::Context;
use crate::segment::Holding;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Below,
    Above,
}

impl Side {
    pub const BOTH: [Side; 2] = [Side::Below, Side::Above];

    pub fn opposite(self) -> Side {
        Self::BOTH[1 - self as usize]
    }
}

/// A place on the ring by which a run is known again after its ends have moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Anchor {
    pub arc: usize,
    pub range: KeyRange,
}

impl Anchor {
    pub fn reaches(&self, other: &Anchor) -> bool {
        let (a, b) = (&self.range, &other.range);
        self.arc == other.arc && (a.overlaps(b) || touches(a, b) || touches(b, a))
    }
}

#[derive(Default)]
pub(in crate::upkeep) struct Run<'a> {
    pub arc: usize,
    pub seats: Vec<&'a Holding>,
}

impl<'a> Run<'a> {
    pub(super) fn of(arc: usize, seats: impl IntoIterator<Item = &'a Holding>) -> Self {
        let mut seats: Vec<_> = seats.into_iter().collect();
        seats.sort_by_key(|holding| &holding.range.start);
        Self { arc, seats }
    }

    pub fn load(&self) -> Load {
        self.seats.iter().map(|holding| holding.load()).sum()
    }

    pub fn position(&self) -> Option<Position> {
        self.seats.first().map(|first| Position { arc: self.arc as u8, key: first.range.start.clone() })
    }

    pub(super) fn anchor(&self) -> Option<Anchor> {
        Some(Anchor { arc: self.arc, range: self.seats.first()?.range.hull(&self.seats.last()?.range) })
    }

    /// The seats from one end inwards.
    pub(super) fn inwards(&self, side: Side) -> impl Iterator<Item = &'a Holding> {
        let last = self.seats.len().saturating_sub(1);
        (0..self.seats.len()).map(move |n| self.seats[if side == Side::Below { n } else { last - n }])
    }

    /// Whether the run would be in one piece with this place added.
    pub(super) fn reaches(&self, place: &Anchor) -> bool {
        self.anchor().is_none_or(|anchor| anchor.reaches(place))
    }

    /// The end at which the run grows by a place that it reaches.
    pub(super) fn side_of(&self, place: &Anchor) -> Side {
        let is_above = self.seats.first().is_some_and(|first| first.range.start < place.range.start);
        if is_above { Side::Above } else { Side::Below }
    }

    pub(super) fn is_at(&self, place: &Anchor) -> bool {
        place.arc == self.arc && self.seats.iter().any(|seat| seat.range.overlaps(&place.range))
    }
}

pub(in crate::upkeep) struct Stretch<'a> {
    /// The run that gives the node its position on the ring. A spare's is empty.
    pub home: Run<'a>,
    /// The others, which it holds as a stand-in.
    pub away: Vec<Run<'a>>,
}

impl<'a> Stretch<'a> {
    /// Home is the run at the first of the `anchors` that has one, or else the largest.
    pub(super) fn of(
        cx: &Context,
        holdings: impl Iterator<Item = &'a Holding>,
        anchors: &[Option<&Anchor>],
    ) -> Self {
        let seats: Vec<(usize, &Holding)> =
            holdings.filter_map(|holding| Some((holding.view.arc_of(cx.me.peer.id)?, holding))).collect();
        let mut runs: Vec<Run> = seats
            .chunk_by(|a, b| a.0 == b.0 && touches(&a.1.range, &b.1.range))
            .map(|run| Run::of(run[0].0, run.iter().map(|(_, holding)| *holding)))
            .collect();
        runs.sort_by_cached_key(|run| {
            let anchored: Vec<bool> =
                anchors.iter().map(|anchor| anchor.is_some_and(|anchor| run.is_at(anchor))).collect();
            (anchored, run.load().bytes, run.seats.len())
        });
        Self { home: runs.pop().unwrap_or_default(), away: runs }
    }

    pub fn load(&self) -> Load {
        self.away.iter().chain([&self.home]).map(Run::load).sum()
    }
}

fn touches(lower: &KeyRange, upper: &KeyRange) -> bool {
    lower.end.key() == Some(&upper.start)
}
