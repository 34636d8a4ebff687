//! Splits and joins segments, so that a stretch is a handful of them and a hot spot has one to itself.

use super::outlook::Outlook;
use super::profile::Profile;
use crate::identity::Peer;
use crate::keys::Key;
use crate::ring::Motion;
use crate::runtime::Context;
use crate::segment::{Holding, Holdings, Joining, Standing};
use crate::time::Timestamp;
use crate::upkeep::change::Wish;
use crate::upkeep::desk::Desk;

const SEGMENTS_PER_STRETCH: u64 = 4;
/// In probe intervals: how long a segment keeps its shape before it may join, and how long it then tries.
const JOIN_PATIENCE: u32 = 20;

impl Outlook<'_> {
    /// The size above which a segment splits. One that is copied within a second may be a whole stretch.
    fn segment_bytes(&self, cx: &Context, per_stretch: u64) -> u64 {
        let (mean, tuning) = (self.scale.mean_bytes, &cx.tuning);
        (mean / per_stretch)
            .max(mean.min(tuning.copy_bandwidth))
            .min(tuning.max_segment_bytes)
            .max(tuning.min_segment_bytes)
    }

    /// Every reader of a log's end must visit all its segments, so one with a spot may grow as large as
    /// a whole stretch. Then the past is cut off in one piece.
    fn border(&self, cx: &Context, holding: &Holding) -> Option<Key> {
        let by_bytes = || Profile::of(cx, holding, &self.scale.bytes_only());
        let is_above = |per_stretch| holding.bytes > self.segment_bytes(cx, per_stretch);
        match self.scale.hot_spot(holding) {
            Some(spot) if is_above(1) => by_bytes().border_beside(spot, 0.0),
            Some(spot) => Profile::of(cx, holding, &self.scale.work_only())
                .border_beside(spot, holding.traffic.rate() / 5.0)
                .filter(|border| holding.traffic.straddles(border)),
            None if holding.bytes > cx.tuning.max_segment_bytes => by_bytes().middle(),
            None if is_above(SEGMENTS_PER_STRETCH) && self.scale.is_known(holding) => by_bytes().middle(),
            None => None,
        }
    }

    /// A join takes three changes of view, which busy keys and moving nodes are better off without.
    fn are_slight(&self, cx: &Context, left: &Holding, right: &Holding) -> bool {
        let is_still = |peer: Peer| self.card_of(peer.id).unwrap_or(self.me).terms.motion == Motion::Still;
        left.view.peers().all(is_still)
            && left.bytes + right.bytes < self.segment_bytes(cx, SEGMENTS_PER_STRETCH) / 4 * 3
            && left.traffic.rate() + right.traffic.rate() < self.scale.share / SEGMENTS_PER_STRETCH as f64
    }

    /// The change of shape, if any, that the steward of a healthy segment should propose.
    pub(in crate::upkeep) fn reshaping<'a>(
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
            Joining::No if let Some(border) = self.border(cx, holding) => Some(Wish::Split(border)),
            Joining::No if let Some(left) = left.filter(|left| left.view.joining == Joining::Absorbing) => {
                Some(Wish::Mark(Joining::Pledged(left.view.epoch)))
            }
            Joining::No => {
                let right = right.filter(|right| right.view.joining == Joining::No)?;
                let is_ready = desk_of(&right.range.start)
                    .is_some_and(|theirs| is_settled(theirs) && theirs.all_healthy(cx, &right.view));
                (is_ready && is_settled(desk) && self.are_slight(cx, holding, right))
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
