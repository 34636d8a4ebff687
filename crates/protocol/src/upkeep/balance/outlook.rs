//! What a node can see of the ring's load, and what it should give to whom.
//!
//! Every choice lowers the sum of the squared weights by a margin, so under steady load the moves end.

use super::gift::{Gift, Portion};
use super::scale::Scale;
use super::stretch::{Run, Side, Stretch};
use super::{Deal, MAX_GIFTS, Move, fits};
use crate::identity::NodeId;
use crate::ring::{Card, Load, Motion, NEIGHBOURS};
use crate::runtime::Context;
use crate::segment::Holding;
use crate::upkeep::steward::{Candidates, neighbours_on_arc};

/// A node changes its place only if it is worth this many times more at the new one.
const RELOCATION_MARGIN: f64 = 1.12;
/// How much of the step between two neighbours one shift moves. Less than all, or it could go back.
const LEAST_OF_STEP: f64 = 0.4;
const MOST_OF_STEP: f64 = 0.75;
/// From this multiple of the mean on, a load is nearer to two nodes' share than to one.
pub(super) const OVERFULL: f64 = 1.5;
/// In shares of a disk's limit: balance fills it to the first, and from the second on it is emptied.
/// The rest is for growth and repairs.
pub(super) const DISK_FILLED: f64 = 0.8;
const DISK_CROWDED: f64 = 0.9;

pub(in crate::upkeep) struct Outlook<'a> {
    pub stretch: Stretch<'a>,
    pub(super) scale: Scale,
    pub(super) me: &'a Card,
    candidates: &'a Candidates<'a>,
    /// On each side, the next few nodes on this arc, nearest first.
    flanks: [Vec<&'a Card>; 2],
}

impl<'a> Outlook<'a> {
    pub fn new(cx: &Context, me: &'a Card, candidates: &'a Candidates<'a>, stretch: Stretch<'a>) -> Self {
        let cards: Vec<&Card> = candidates.live.iter().map(|card| &***card).chain([me]).collect();
        let arc = |card: &Card| card.position.as_ref().map(|position| position.arc);
        let mut on_arc = cards.clone();
        on_arc.retain(|card| card.peer != me.peer && !card.is_spare() && arc(card) == arc(me));
        on_arc.sort_by(|a, b| a.place().cmp(&b.place()));
        let (below, above) = on_arc.split_at(on_arc.partition_point(|card| card.place() < me.place()));
        let flanks = [
            below.iter().rev().take(NEIGHBOURS).copied().collect(),
            above.iter().take(NEIGHBOURS).copied().collect(),
        ];
        Self { stretch, scale: Scale::new(&cx.tuning, &cards), me, candidates, flanks }
    }

    pub(super) fn willing(&self) -> impl Iterator<Item = &'a Card> {
        self.candidates.willing.iter().map(|card| &***card)
    }

    pub(super) fn card_of(&self, node: NodeId) -> Option<&'a Card> {
        self.willing().find(|card| card.peer.id == node)
    }

    fn weight_of(&self, card: &Card) -> f64 {
        self.scale.weigh(card.terms.prospect)
    }

    /// The nodes on one side that load could flow to or from.
    fn open_flank(&self, side: Side) -> impl Iterator<Item = &'a Card> {
        let (home, flank) = (&self.stretch.home, &self.flanks[side as usize]);
        let is_open = (home.inwards(side).next().zip(flank.first()))
            .is_some_and(|(end, next)| fits(end, home.arc, next));
        flank.iter().copied().take_while(move |card| is_open && !card.leaving && !self.scale.is_pinned(card))
    }

    fn neighbourhood(&self) -> impl Iterator<Item = &'a Card> {
        self.open_flank(Side::Below).chain(self.open_flank(Side::Above))
    }

    /// Whether the two neighbours could take the whole home run between them.
    pub(super) fn could_vacate(&self) -> bool {
        let home = &self.stretch.home;
        let reach = |side| {
            let Some(heir) = self.open_flank(side).next() else { return 0 };
            let mut bytes = 0;
            let takes = home.inwards(side).take_while(|holding| {
                bytes += holding.bytes;
                fits(holding, home.arc, heir) && bytes <= heir.terms.room
            });
            takes.count()
        };
        reach(Side::Below) + reach(Side::Above) >= home.seats.len()
    }

    /// What this node is worth where it is, unless it cannot go. When `n` nodes share a load `s` evenly,
    /// losing one adds `s² / n(n-1)` to the sum of squares; this is the root of that.
    pub(super) fn worth(&self) -> Option<Load> {
        if self.stretch.home.seats.is_empty() {
            return Some(Load::default());
        }
        let others = self.neighbourhood().count() as f64;
        // Whoever is taking seats may be inheriting a whole stretch.
        let taking = self.neighbourhood().filter(|card| card.terms.motion == Motion::Taking);
        let load: Load = self
            .neighbourhood()
            .chain(taking)
            .map(|card| card.terms.prospect)
            .chain([self.stretch.home.load()])
            .sum();
        let has_tail = self.stretch.home.seats.iter().any(|seat| self.scale.has_tail(seat));
        let is_free = self.stretch.away.is_empty() && !has_tail && self.could_vacate();
        is_free.then(|| load.times(1.0 / (others * (others + 1.0)).sqrt()))
    }

    /// What one more node would be worth here, by the same measure.
    fn need(&self, mine: f64) -> f64 {
        let coming = self.neighbourhood().filter(|card| card.terms.motion == Motion::Recruiting).count();
        let nodes = (1 + self.neighbourhood().count() + coming) as f64;
        (mine + self.neighbourhood().map(|card| self.weight_of(card)).sum::<f64>())
            / (nodes * (nodes + 1.0)).sqrt()
    }

    /// What to give away next, besides the `gifts` that are on their way out and those `awaited`.
    pub(super) fn next_portion(
        &self,
        cx: &mut Context,
        gifts: &[&Gift],
        awaited: &[&Deal],
    ) -> Option<Portion<'a>> {
        let mine = self.scale.weigh(self.stretch.home.load());
        let busy_sides = || {
            gifts
                .iter()
                .map(|gift| gift.side)
                .chain(awaited.iter().map(|deal| self.stretch.home.side_of(&deal.place)))
        };
        let free_sides: Vec<Side> =
            Side::BOTH.into_iter().filter(|&side| busy_sides().all(|busy| busy != side)).collect();
        if !awaited.is_empty() {
            // Passing load on while more arrives lets a whole chain of borders move at once.
            return self.shift(self.weight_of(self.me), &free_sides);
        }
        if let Some(portion) = gifts.is_empty().then(|| self.make_room(cx)).flatten() {
            return Some(portion);
        }
        let Some(portion) = self.recruit(cx, mine, gifts) else { return self.shift(mine, &free_sides) };
        // Free nodes are few and many may want them, so those who need them most ask the most often.
        let rivals = self.willing().filter(|card| !self.scale.is_pinned(card));
        let heaviest = rivals.map(|card| self.weight_of(card)).fold(mine, f64::max);
        let is_urgent = mine > OVERFULL * self.scale.mean;
        (is_urgent || cx.rng.f64() < (mine / heaviest).powi(8)).then_some(portion)
    }

    /// A part of the load for a node that is worth less where it is, as a spare always is.
    fn recruit(&self, cx: &mut Context, mine: f64, gifts: &[&Gift]) -> Option<Portion<'a>> {
        let Self { scale, stretch: Stretch { home, .. }, .. } = self;
        let is_lighter = |card: &Card| self.weight_of(card) <= mine && card.terms.motion == Motion::Still;
        let is_peak = mine >= scale.mean && gifts.is_empty() && self.neighbourhood().all(is_lighter);
        if !is_peak && mine <= OVERFULL * scale.mean {
            return None;
        }
        // Each recruit gets whole shares, so that most bytes go straight to where they will stay.
        let shares = (mine / scale.mean).round().max(2.0);
        let amount = mine / shares * (shares / (MAX_GIFTS + 1 - gifts.len()) as f64).floor().max(1.0);
        let (need, is_pinned) = (self.need(mine), scale.is_pinned(self.me));
        let free = self.willing().filter(|card| gifts.iter().all(|gift| gift.taker != card.peer));
        let offers = free.flat_map(|card| Side::BOTH.map(|side| (card, side))).filter_map(|(card, side)| {
            let worth = scale.weigh(card.terms.worth?);
            let portion = Portion::new(home, side, *scale, amount, card, Move::Recruit);
            // Beside a spot there is only as much to give as there is, however heavy the spot.
            let gain = if is_pinned { portion.weight * 2f64.sqrt() } else { need.min(4.0 * portion.weight) };
            let pays = gain > worth * RELOCATION_MARGIN && (card.is_spare() || scale.is_heavy(mine));
            // Neighbours at one site can always shift their border, so the own site is worth a lot.
            let elsewhere = f64::from(card.location.site != self.me.location.site);
            let copied =
                portion.bytes.saturating_add(card.load.bytes) as f64 / scale.mean_bytes.max(1) as f64;
            let miss = (1.0 - portion.weight / amount).abs();
            let cost =
                worth / scale.share + miss + elsewhere / 2.0 + copied.min(4.0) / 8.0 + cx.rng.f64() / 4.0;
            (pays && portion.weight > scale.slack).then_some((cost, portion))
        });
        offers.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, portion)| portion)
    }

    /// Load for a lighter neighbour, if that relieves this node or makes room for a heavy one behind it.
    fn shift(&self, mine: f64, sides: &[Side]) -> Option<Portion<'a>> {
        let scale = &self.scale;
        let towards = |side: Side| {
            let taker = self.card_of(self.open_flank(side).next()?.peer.id)?;
            let weights = |side| self.open_flank(side).map(|card| self.weight_of(card));
            let behind: Vec<f64> = weights(side.opposite()).chain([mine]).collect();
            let ahead: Vec<f64> = weights(side).collect();
            let sum = |weights: &[f64]| weights.iter().sum::<f64>();
            let level = (sum(&behind) + sum(&ahead)) / (behind.len() + ahead.len()) as f64;
            // What must cross this border in the end. Going beyond half of the step gets there sooner.
            let (flow, step) = (sum(&behind) - level * behind.len() as f64, mine - self.weight_of(taker));
            let amount = if scale.is_pinned(self.me) {
                step / 2.0
            } else {
                flow.min(step * MOST_OF_STEP).max(step * LEAST_OF_STEP)
            };
            let portion = Portion::new(&self.stretch.home, side, *scale, amount, taker, Move::Shift);
            let is_worthwhile = step > scale.slack / 2.0 && portion.weight > scale.slack / 4.0;
            let is_needed = behind.iter().any(|&weight| scale.is_heavy(weight));
            let is_free = taker.terms.motion != Motion::Taking;
            (is_needed && is_worthwhile && is_free).then_some(portion)
        };
        sides.iter().copied().filter_map(towards).max_by(|a, b| a.weight.total_cmp(&b.weight))
    }

    /// As much of a stand-in's run as its lighter neighbour should have; failing that, all for a spare.
    pub(super) fn way_back(&self, cx: &Context, run: &Run, gifts: &[Gift]) -> Option<Gift> {
        let could_have =
            |holding: &Holding, card: &Card| fits(holding, run.arc, card) && holding.bytes <= card.terms.room;
        let taker_on = |side: Side| {
            let end = run.inwards(side).next()?;
            let card = self.card_of(neighbours_on_arc(cx, &end.view, run.arc)[side as usize]?.id)?;
            let is_on_arc =
                card.position.as_ref().is_some_and(|position| usize::from(position.arc) == run.arc);
            (is_on_arc && could_have(end, card)).then_some((side, card))
        };
        let mut takers: Vec<_> = Side::BOTH.into_iter().filter_map(taker_on).collect();
        takers.sort_by(|a, b| self.weight_of(a.1).total_cmp(&self.weight_of(b.1)));
        // The rest of a run that is partly promised waits for its turn.
        let is_whole = gifts.iter().all(|gift| !run.reaches(&gift.deal.place));
        let is_spare = |card: &&Card| {
            is_whole && card.is_spare() && card.terms.worth.is_some() && could_have(run.seats[0], card)
        };
        let (side, taker) =
            takers.first().copied().or_else(|| Some((Side::Below, self.willing().find(is_spare)?)))?;
        let mut weight = takers.get(1).map_or(f64::INFINITY, |(_, other)| {
            (self.weight_of(other) + self.scale.weigh(run.load()) - self.weight_of(taker)) / 2.0
        });
        let mut room = taker.terms.room;
        let seats = run.inwards(side).take_while(|holding| {
            let is_taken = weight >= 0.0 && holding.bytes <= room && fits(holding, run.arc, taker);
            (weight, room) = (weight - self.scale.weigh(holding.load()), room.saturating_sub(holding.bytes));
            is_taken
        });
        let gift = Gift::new(cx.now, &Run::of(run.arc, seats), side, taker, Move::Return);
        gift.filter(|_| gifts.iter().all(|gift| gift.taker != taker.peer))
    }

    /// A disk near its limit sheds bytes to whoever has room, however heavy they are.
    fn make_room(&self, cx: &Context) -> Option<Portion<'a>> {
        let (bytes, limit) = (self.stretch.home.load().bytes, cx.tuning.max_bytes as f64);
        if bytes as f64 <= limit * DISK_CROWDED {
            return None;
        }
        let (scale, excess) = (self.scale.bytes_only(), bytes - (limit * DISK_FILLED) as u64);
        let shifts = Side::BOTH.into_iter().filter_map(|side| {
            Some((self.card_of(self.flanks[side as usize].first()?.peer.id)?, Move::Shift, side, excess))
        });
        let free = self.willing().filter(|card| card.terms.worth.is_some());
        let recruits = free.flat_map(|card| Side::BOTH.map(|side| (card, Move::Recruit, side, bytes / 2)));
        let possible = shifts.chain(recruits).filter_map(|(card, kind, side, bytes)| {
            let amount = scale.weigh_bytes(bytes.min(card.terms.room / 4 * 3));
            let portion = Portion::new(&self.stretch.home, side, scale, amount, card, kind);
            (portion.bytes > excess / 4)
                .then_some(((!card.is_spare(), kind, self.weight_of(card) as u64), portion))
        });
        possible.min_by_key(|(cost, _)| *cost).map(|(_, portion)| portion)
    }
}
