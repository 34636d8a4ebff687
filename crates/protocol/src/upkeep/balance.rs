//! Spreads the bytes over the nodes from local knowledge, in the manner of Karger and Ruhl (2004).
//!
//! Segments split and join so that a stretch is a handful of them. A heavy node gives the segment
//! at an end of its stretch to a spare or a lighter neighbour, and a light one gives all of its
//! own away, to become a spare for someone heavier.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::change::Wish;
use super::desk::Desk;
use super::handoff::Reason;
use super::placement::Shortfall;
use super::steward::{Candidates, neighbours_on_arc};
use crate::keys::Key;
use crate::replica::versions::scan_sample;
use crate::ring::Card;
use crate::runtime::Context;
use crate::segment::{Holding, Holdings, Joining, Standing};
use crate::time::Timestamp;

const SEGMENTS_PER_STRETCH: u64 = 4;
/// In probe intervals: how long a segment keeps its shape before it may join, and how long it then tries.
const JOIN_PATIENCE: u32 = 20;

/// The seats that this node holds, as runs of adjacent segments on one arc.
pub(super) struct Stretch<'a> {
    /// The heaviest run, which gives the node its position on the ring.
    pub home: Vec<&'a Holding>,
    pub arc: usize,
    /// The others, which it holds as a stand-in.
    pub away: Vec<(usize, &'a Holding)>,
}

impl<'a> Stretch<'a> {
    pub fn of(cx: &Context, holdings: &'a Holdings) -> Self {
        let seats =
            holdings.iter().filter_map(|holding| Some((holding.view.arc_of(cx.me.peer.id)?, holding)));
        let seats: Vec<(usize, &Holding)> = seats.collect();
        let mut runs: Vec<_> =
            seats.chunk_by(|a, b| a.0 == b.0 && a.1.range.end.key() == Some(&b.1.range.start)).collect();
        runs.sort_by_key(|run| {
            run.iter().map(|(_, holding)| holding.bytes + cx.tuning.min_segment_bytes).sum::<u64>()
        });
        let home = runs.pop().unwrap_or_default();
        let arc = home.first().map_or(0, |(arc, _)| *arc);
        Self { home: home.iter().map(|(_, holding)| *holding).collect(), arc, away: runs.concat() }
    }

    pub fn bytes(&self) -> u64 {
        self.home
            .iter()
            .chain(self.away.iter().map(|(_, holding)| holding))
            .map(|holding| holding.bytes)
            .sum()
    }

    /// Whether a seat would leave the stretch in one piece.
    pub fn could_grow_by(&self, holding: &Holding, arc: usize) -> bool {
        let (Some(first), Some(last)) = (self.home.first(), self.home.last()) else { return true };
        let touches = |a: &Holding, b: &Holding| a.range.end.key() == Some(&b.range.start);
        arc == self.arc && (touches(holding, first) || touches(last, holding))
    }
}

/// How the bytes are spread over the nodes that this one knows.
pub(super) struct Scale {
    mine: u64,
    mean: u64,
    heaviest: u64,
    /// The size above which a segment splits.
    segment: u64,
}

impl Scale {
    pub fn new(cx: &Context, mine: u64, candidates: &Candidates) -> Self {
        let loads = || candidates.live.iter().map(|card| card.load.bytes).chain([mine]);
        let mean = loads().fold(0, u64::saturating_add) / loads().count() as u64;
        let segment =
            (mean / SEGMENTS_PER_STRETCH).min(cx.tuning.max_segment_bytes).max(cx.tuning.min_segment_bytes);
        Self { mine, mean, heaviest: loads().max().unwrap_or(0), segment }
    }

    /// The seats that this node would like to be rid of, each with a taker; the best move first.
    pub fn moves<'a, 'b>(
        &self,
        cx: &mut Context,
        stretch: &Stretch<'a>,
        candidates: &Candidates<'b>,
    ) -> Vec<(&'a Holding, usize, Reason, &'b Arc<Card>)> {
        // Spares are few and many may want them, so the heaviest ask the most often.
        let wants_spare = self.mine > self.mean + self.mean / 8
            && stretch.home.len() > 1
            && self.mine > cx.tuning.min_segment_bytes
            && cx.rng.f64() < (self.mine as f64 / self.heaviest as f64).powi(4);
        let is_needed_elsewhere = self.mine < self.mean / 2
            && self.heaviest > (self.mean * 2).max(4 * self.segment)
            && !candidates.willing.iter().any(|card| card.is_spare());
        let ends = [stretch.home.first(), stretch.home.last()].into_iter().flatten();
        let seats = stretch
            .away
            .iter()
            .map(|&(arc, holding)| (arc, holding, true))
            .chain(ends.map(|&end| (stretch.arc, end, false)));

        let mut moves = Vec::new();
        for (arc, holding, is_away) in seats {
            let view = &holding.view;
            let neighbours = neighbours_on_arc(cx, view, arc);
            let if_below_bytes = match (is_away, is_needed_elsewhere) {
                (true, _) => u64::MAX,
                (false, true) => (self.heaviest - self.heaviest / 8).saturating_sub(self.mine),
                (false, false) if stretch.home.len() == 1 => 0,
                (false, false) => self.mine.saturating_sub(holding.bytes + self.segment * 3 / 2),
            };
            let takes_it = |card: &&Arc<Card>| match card.is_spare() {
                true => is_away || wants_spare,
                false => neighbours.contains(&Some(card.peer.id)) && card.load.bytes < if_below_bytes,
            };
            let is_well_placed =
                |card: &&Arc<Card>| Shortfall::with(view, arc, &card.location) <= Shortfall::of_view(view);
            let takers = candidates.outside(view).filter(takes_it).filter(is_well_placed);
            moves.extend(takers.map(|card| (holding, arc, Reason::Balance { if_below_bytes }, card)));
        }
        cx.rng.shuffle(&mut moves);
        // A neighbour that is far lighter is as good as a spare, and spares are worth saving.
        moves.sort_by_key(|(.., card)| if card.is_spare() { self.mean / 2 } else { card.load.bytes });
        moves
    }

    /// The change of shape, if any, that the steward of a healthy segment should propose.
    pub fn reshaping<'a>(
        &self,
        cx: &Context,
        holdings: &Holdings,
        holding: &Holding,
        desk_of: impl Fn(&Key) -> Option<&'a Desk>,
    ) -> Option<Wish> {
        let desk = desk_of(&holding.range.start)?;
        let is_settled = |desk: &Desk| cx.now - desk.opened > cx.tuning.probe_interval * JOIN_PATIENCE;
        let is_twin = |other: &&Holding| {
            let runs = |holding: &Holding| {
                holding
                    .view
                    .members
                    .iter()
                    .map(|member| (member.peer, member.incarnation))
                    .collect::<Vec<_>>()
            };
            other.is_serving(cx.me) && runs(other) == runs(holding)
        };
        let left = holdings.below(&holding.range.start).filter(is_twin);
        let right = holding.range.end.key().and_then(|end| holdings.get(end)).filter(is_twin);
        match holding.view.joining {
            Joining::No if holding.bytes > self.segment => median_key(cx, holding).map(Wish::Split),
            Joining::No if let Some(left) = left.filter(|left| left.view.joining == Joining::Absorbing) => {
                Some(Wish::Mark(Joining::Pledged(left.view.epoch)))
            }
            Joining::No => {
                let right = right.filter(|right| right.view.joining == Joining::No)?;
                let is_ready = desk_of(&right.range.start)
                    .is_some_and(|theirs| is_settled(theirs) && theirs.all_healthy(cx, &right.view));
                (is_ready && is_settled(desk) && holding.bytes + right.bytes < self.segment / 2)
                    .then_some(Wish::Mark(Joining::Absorbing))
            }
            Joining::Absorbing => {
                let right = right.filter(|right| right.view.joining == Joining::Pledged(holding.view.epoch));
                let standings = |right: &Holding| {
                    Some(
                        [desk.everyone(&holding.view)?, desk_of(&right.range.start)?.everyone(&right.view)?]
                            .concat(),
                    )
                };
                match right.filter(|right| standings(right).is_some_and(|all| floors_hold_for_both(&all))) {
                    Some(right) => Some(Wish::Absorb(right.view.clone())),
                    None => (cx.now - desk.opened
                        > cx.tuning.probe_interval * JOIN_PATIENCE + cx.tuning.max_lateness)
                        .then_some(Wish::Mark(Joining::No)),
                }
            }
            Joining::Pledged(_) => Some(Wish::Mark(Joining::No)),
        }
    }
}

/// A joined segment has one set of floors, so each half must have passed the other's.
fn floors_hold_for_both(standings: &[&Standing]) -> bool {
    let highest = |floor: fn(&Standing) -> Timestamp| {
        standings.iter().map(|standing| floor(standing)).max().unwrap_or_default()
    };
    let (swept, forgotten) =
        (highest(|standing| standing.progress.swept), highest(|standing| standing.progress.forgotten));
    standings.iter().all(|standing| standing.progress.level >= swept && standing.settled >= forgotten)
}

/// The sampled key that cuts the bytes most nearly in half, if there are at least two.
fn median_key(cx: &Context, holding: &Holding) -> Option<Key> {
    let (mut below, mut border) = (0, None);
    scan_sample(cx.disk.store(), &holding.range, |key, bytes| {
        if below > 0 {
            border = Some(Key::copy_from_slice(key));
        }
        below += bytes;
        if border.is_some() && 2 * below > holding.bytes {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    border
}
