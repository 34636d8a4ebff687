//! Splits and joins segments, so that a node's share is a handful of them and a hot spot has one to itself.

use super::profile::Profile;
use super::scale::Scale;
use crate::keys::Key;
use crate::ring::{Load, Ring};
use crate::runtime::Context;
use crate::segment::{Holding, Holdings, Joining, Standing};
use crate::time::Timestamp;
use crate::upkeep::change::Wish;
use crate::upkeep::desk::Desk;
use crate::upkeep::handoff::{Proposal, Reason};
use crate::upkeep::placement::fits;
use crate::upkeep::steward::Candidates;

/// In probe intervals: how long a segment keeps its view before it may join, and how long it then tries.
const JOIN_PATIENCE: u32 = 20;
/// In probe intervals: how long a split may take.
const SPLIT_PATIENCE: u32 = 4;
/// In parts of the most that a segment should have: two may join if they come to less than the first, and
/// one below the second is a crumb, which seeks its neighbour out.
const JOINABLE: f64 = 0.6;
const CRUMB: f64 = 0.125;
const QUICK_COPIES_PER_SECOND: u64 = 8;

impl Scale {
    /// Whether a copy that begins now is unlikely to be undone by a split. What has not been split in
    /// good time probably cannot be.
    pub(super) fn is_ripe(&self, cx: &Context, holding: &Holding, desk: &Desk) -> bool {
        self.is_below(holding.load(), 1.0)
            || self.is_known(holding) && cx.now - desk.opened > cx.tuning.probe_interval * SPLIT_PATIENCE
    }

    /// A few crumbs do less harm than moving them would.
    pub(in crate::upkeep) fn is_cluttered(&self, cx: &Context, holdings: &Holdings) -> bool {
        let crumbs = holdings.seats(cx).filter(|(seat, _)| self.is_below(seat.load(), CRUMB));
        4 * crumbs.count() > 3 * holdings.seats(cx).count()
    }

    fn is_below(&self, load: Load, part: f64) -> bool {
        (load.bytes as f64) < self.segment.bytes as f64 * part
            && (load.work as f64) < self.segment.work as f64 * part
    }

    /// Every reader of a log's end must visit all its segments, so one with a spot may grow as large as
    /// a whole share. Then the past is cut off in one piece.
    fn border(&self, cx: &Context, holding: &Holding) -> Option<Key> {
        let (load, by_bytes) = (holding.load(), || Profile::of_bytes(cx, holding));
        let spares_pages = |border: &Key| !holding.traffic.is_read_across(border);
        let spares_listing =
            |border: &Key| holding.traffic.listing.range().is_none_or(|range| !range.is_divided_by(border));
        match self.hot_spot(holding) {
            Some(spot) if load.bytes > self.share.bytes.min(cx.tuning.max_segment_bytes) => {
                let profile = by_bytes();
                let is_too_large = load.bytes > cx.tuning.max_segment_bytes;
                profile.border_beside(spot, 0.0).or_else(|| profile.middle().filter(|_| is_too_large))
            }
            Some(spot) => {
                let profile = Profile::of_work(holding);
                let beside = profile.border_beside(spot, holding.traffic.rate() / 5.0);
                (profile.border_of_listing(spot).filter(|_| self.has_tail(holding)))
                    .or(beside.filter(|border| holding.traffic.straddles(border)).filter(spares_pages))
                    .filter(spares_listing)
            }
            None if load.bytes > cx.tuning.max_segment_bytes => by_bytes().middle(),
            None if !self.is_known(holding) => None,
            None if load.bytes > self.segment.bytes => by_bytes().middle(),
            None if load.work > self.segment.work => {
                Profile::of_work(holding).middle().filter(spares_pages).filter(spares_listing)
            }
            None => None,
        }
    }

    /// A tail's rows are small and many, and its dockets pile up for as long as a member is missing. So its
    /// past is cut off before a seat is handed on, and the end is whole again in a moment.
    pub(in crate::upkeep) fn border_before_copying(&self, cx: &Context, holding: &Holding) -> Option<Key> {
        let quickly_copied =
            (cx.tuning.copy_bandwidth / QUICK_COPIES_PER_SECOND).max(cx.tuning.min_segment_bytes);
        let is_due =
            self.has_tail(holding) && holding.bytes > quickly_copied && holding.view.joining == Joining::No;
        let tail = self.hot_spot(holding).filter(|_| is_due)?;
        Profile::of_bytes(cx, holding).border_beside(tail, quickly_copied as f64 / 2.0)
    }

    /// A join takes three changes of view, which busy keys are better off without.
    fn are_slight(&self, left: &Holding, right: &Holding) -> bool {
        self.is_below(left.load() + right.load(), JOINABLE)
            || self.is_below(right.load(), CRUMB) && self.is_below(left.load(), 1.0)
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
            Joining::No if desk.hears_of_an_offer(cx) && self.is_below(holding.load(), 2.0) => None,
            Joining::No if let Some(border) = self.border(cx, holding) => Some(Wish::Split(border)),
            Joining::No if let Some(left) = left.filter(|left| left.view.joining == Joining::Absorbing) => {
                Some(Wish::Mark(Joining::Pledged(left.view.epoch)))
            }
            Joining::No => {
                let right = right.filter(|right| right.view.joining == Joining::No)?;
                let is_ready = desk_of(&right.range.start)
                    .is_some_and(|theirs| is_settled(cx, theirs) && theirs.all_healthy(cx, &right.view));
                (is_ready && is_settled(cx, desk) && self.are_slight(holding, right))
                    .then_some(Wish::Mark(Joining::Absorbing))
            }
            Joining::Absorbing => {
                let right = right.filter(|right| right.view.joining == Joining::Pledged(holding.view.epoch));
                // Nothing less than everyone will do: a member that misses the join keeps its vote on the strength of this.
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

fn is_settled(cx: &Context, desk: &Desk) -> bool {
    cx.now - desk.opened > cx.tuning.probe_interval * JOIN_PATIENCE
}

/// Only segments with the same members can join, so a crumb's seats go one by one to those who hold the
/// segment below it. Where they are in each other's way, one steps aside.
pub(in crate::upkeep) fn gathering<'a>(
    cx: &mut Context,
    holding: &'a Holding,
    desk: &Desk,
    candidates: &Candidates,
    ring: &mut Ring,
) -> Option<Proposal<'a>> {
    let scale = &candidates.scale;
    if !scale.is_below(holding.load(), CRUMB) || !is_settled(cx, desk) {
        return None;
    }
    let proposal = |arc, to| Proposal { holding, arc, reason: Reason::Balance, ceiling: None, to };
    if let Some(offer) = desk.offer.filter(|offer| candidates.card_of(offer.candidate).is_some()) {
        return Some(proposal(offer.arc, offer.candidate));
    }
    // A crumb that cannot be gathered should cost little.
    if cx.rng.u8(..4) > 0 {
        return None;
    }
    cx.directory.look_up(cx.now, &holding.range.just_below()?);
    let below = cx.directory.view_below(&holding.range.start)?;
    let mut strays = Vec::new();
    for (arc, (ours, theirs)) in holding.view.peers().zip(below.peers()).enumerate() {
        let card = if theirs == cx.me.peer { Some(&ring.card) } else { candidates.card_of(theirs) }.cloned();
        ring.watch(theirs);
        strays.extend((ours != theirs).then_some((arc, card)));
    }
    let strays: Vec<_> = strays.into_iter().map(|(arc, card)| Some((arc, card?))).collect::<Option<_>>()?;
    if strays
        .iter()
        .any(|(_, card)| scale.is_pinned(card) || card.keeps_restarting || card.terms.room <= holding.bytes)
    {
        return None;
    }
    let direct = strays.iter().find(|(arc, card)| fits(holding, *arc, card));
    direct.map(|(arc, card)| proposal(*arc, card.peer)).or_else(|| {
        let &(arc, _) = cx.rng.choice(&strays)?;
        let others = candidates.steady().filter(|card| fits(holding, arc, card) && !scale.is_pinned(card));
        Some(proposal(arc, cx.rng.choice(others.collect::<Vec<_>>())?.peer))
    })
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
