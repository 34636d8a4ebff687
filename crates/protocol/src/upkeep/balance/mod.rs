//! Spreads bytes and work over the nodes, from local knowledge and gossip.
//!
//! Segments are kept to a fraction of a node's share, and a heavy node gives single seats straight to
//! light ones, like the virtual servers of Rao et al. (2003). So a byte is copied once, and a busy range
//! moves without the cold ones beside it. Each move is an ordinary change of view and never worsens
//! placement. `journal/balancing.md` has the reasons and the measurements.

mod choice;
mod profile;
mod scale;
mod shape;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use choice::{Choice, Giver, Motive, OVERFULL};
pub(super) use scale::Scale;
pub(super) use shape::gathering;

use super::desk::Desk;
use super::handoff::{INVITATION_LIFETIME, Proposal, Reason};
use super::placement::fits;
use super::steward::Candidates;
use crate::identity::{NodeId, Peer};
use crate::keys::{Key, KeyRange};
use crate::ring::{Card, Load, Terms};
use crate::runtime::{Context, Shed};
use crate::segment::{Holding, Holdings};
use crate::time::Instant;

/// So many seats may be on their way from one node at once: the more only while a few seconds copy them all.
const GIFTS: RangeInclusive<usize> = 3..=16;
/// In probe intervals: how long a gift waits for its segment to be calm, and how long after turning
/// requests away a node takes none.
const GIFT_PATIENCE: u32 = 16;
const CONVALESCENCE: u32 = 10;
/// What moving a seat costs, in seconds of light work: the change of view, and each second's worth of bandwidth.
const PRICE_OF_CHANGE: f64 = 1.0;
const PRICE_OF_COPYING: f64 = 250.0;
/// In shares of a disk's limit: balance fills it to the first, and from the second on it is emptied.
/// The rest is for growth and repairs.
const DISK_FILLED: f64 = 0.8;
const DISK_CROWDED: f64 = 0.9;

#[derive(Debug)]
struct Gift {
    range: KeyRange,
    taker: Peer,
    load: Load,
    ceiling: Load,
    last_offer: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Balancer {
    gifts: Vec<Gift>,
    /// The seats on their way here for whatever reason, by their first key, and when each was last offered.
    intakes: BTreeMap<Key, (Load, Instant)>,
    /// The work that it has done beyond its share and the slack, less that which it was spared. It pays for
    /// the moves for the sake of work, so these never cost much more than doing without them has.
    overwork: f64,
    strained_until: Instant,
}

impl Balancer {
    /// Once a beat: takes note of what has come and gone, and says what others need to know of this node.
    pub fn terms(&mut self, cx: &Context, holdings: &Holdings, candidates: &Candidates) -> Terms {
        if cx.pressure.shed() > Shed(0) {
            self.strained_until = cx.now + cx.tuning.probe_interval * CONVALESCENCE;
        }
        self.gifts.retain(|gift| {
            let is_due = |(seat, arc): (&Holding, usize)| {
                // One that has outgrown its promise may be a tail, which a copy never catches up with.
                seat.range == gift.range
                    && seat.load().is_within(gift.load + gift.load + candidates.scale.segment)
                    && candidates.card_of(gift.taker).is_some_and(|it| fits(seat, arc, it))
            };
            holdings.seat_at(cx, &gift.range.start).is_some_and(is_due)
                && cx.now - gift.last_offer < cx.tuning.probe_interval * GIFT_PATIENCE
        });
        self.intakes.retain(|_, (_, at)| cx.now - *at < cx.tuning.probe_interval * INVITATION_LIFETIME);
        Terms {
            prospect: self.prospect(cx, holdings),
            spot_work: spot_work(cx, holdings),
            room: self.room(cx, holdings),
        }
    }

    /// Once a beat: the seats to offer, or to go on offering.
    pub fn proposals<'a>(
        &mut self,
        cx: &mut Context,
        holdings: &'a Holdings,
        desks: &BTreeMap<Key, Desk>,
        (me, candidates): (&Card, &Candidates),
    ) -> Vec<Proposal<'a>> {
        let scale = &candidates.scale;
        let excess = self.prospect(cx, holdings).work as f64 - scale.most_work();
        // Readers avoid an overloaded node, so the others are then busy with work that is not theirs.
        let is_standing_in =
            cx.detector.knows_of_overload(cx.now) && cx.now >= self.strained_until && !scale.is_pinned(me);
        let excess = if is_standing_in { excess.min(0.0) } else { excess };
        let dearest = price(cx, scale, u64::MAX);
        self.overwork = (self.overwork + excess * cx.tuning.probe_interval.as_secs_f64()).clamp(0.0, dearest);
        let mut takers: Vec<&Card> = candidates.steady().map(|card| &**card).collect();
        takers.retain(|card| !scale.is_pinned(card));
        // Among equals, givers should not all pick the same.
        cx.rng.shuffle(&mut takers);
        while self.may_give_more(cx)
            && let Some(Choice { motive, seat, taker, ceiling }) =
                self.next_gift(cx, holdings, desks, scale, (me, &takers))
        {
            if motive == Motive::Work {
                self.overwork -= price(cx, scale, seat.bytes);
            }
            let (range, load) = (seat.range.clone(), seat.load());
            self.gifts.push(Gift { range, taker: taker.peer, load, ceiling, last_offer: cx.now });
        }
        let proposals = self.gifts.iter_mut().filter_map(|gift| {
            let (holding, arc) = holdings.seat_at(cx, &gift.range.start)?;
            desks.get(&gift.range.start).filter(|desk| desk.is_calm(cx, &holding.view))?;
            gift.last_offer = cx.now;
            Some(Proposal {
                holding,
                arc,
                reason: Reason::Balance,
                ceiling: Some(gift.ceiling),
                to: gift.taker,
            })
        });
        proposals.collect()
    }

    fn may_give_more(&self, cx: &Context) -> bool {
        let is_quick =
            self.gifts.iter().map(|gift| gift.load.bytes).sum::<u64>() / 3 < cx.tuning.copy_bandwidth;
        self.gifts.len() < *if is_quick { GIFTS.end() } else { GIFTS.start() }
    }

    pub fn withdraw(&mut self, key: &Key, taker: NodeId) {
        self.gifts.retain(|gift| (&gift.range.start, gift.taker.id) != (key, taker));
    }

    pub fn is_giving(&self, range: &KeyRange) -> bool {
        self.gifts.iter().any(|gift| gift.range == *range)
    }

    fn next_gift<'a>(
        &self,
        cx: &Context,
        holdings: &'a Holdings,
        desks: &BTreeMap<Key, Desk>,
        scale: &Scale,
        (me, takers): (&'a Card, &[&'a Card]),
    ) -> Option<Choice<'a>> {
        let kept = || self.kept(cx, holdings);
        let load = self.prospect(cx, holdings);
        let (weight, is_disk_crowded) =
            (scale.weigh(load), load.bytes as f64 > cx.tuning.max_bytes as f64 * DISK_CROWDED);
        let motives = [
            (Motive::Room, is_disk_crowded || weight.bytes > OVERFULL),
            (Motive::Work, load.work as f64 > scale.most_work()),
            (Motive::Bytes, weight.bytes > 1.0),
        ];
        // A tail is as much work anywhere else, and a copy may never catch up with it. Only two are parted.
        let has_two_tails = kept().filter(|(seat, _)| scale.has_tail(seat)).count() > 1;
        let is_movable = |seat: &Holding| {
            let is_ready = |desk: &Desk| desk.is_calm(cx, &seat.view) && scale.is_ripe(cx, seat, desk);
            desks.get(&seat.range.start).is_some_and(is_ready) && (has_two_tails || !scale.has_tail(seat))
        };
        let seats = kept().filter(|(seat, _)| is_movable(seat)).collect();
        let sheds_all = scale.is_swamped_by(spot_work(cx, holdings));
        let giver =
            Giver { scale: *scale, home: me.position.as_ref(), load, seats, is_disk_crowded, sheds_all };
        let heading_for = |card: &Card| {
            let gifts = self.gifts.iter().filter(|gift| gift.taker == card.peer);
            // Its card shows the gifts that it has taken up, but may be older than they are.
            let promised = card.load + gifts.map(|gift| gift.load).sum();
            let prospect = card.terms.prospect;
            Load { bytes: promised.bytes.max(prospect.bytes), work: promised.work.max(prospect.work) }
        };
        let takers: Vec<_> = takers.iter().map(|&card| (card, heading_for(card))).collect();
        motives
            .into_iter()
            .filter(|(_, is_felt)| *is_felt)
            .find_map(|(motive, _)| giver.choose(motive, &takers))
            .filter(|choice| {
                choice.motive != Motive::Work || self.overwork >= price(cx, scale, choice.seat.bytes)
            })
    }

    /// Whether to take a seat, or go on taking it. Only balance names a `ceiling`.
    pub fn welcomes(
        &self,
        cx: &Context,
        holdings: &Holdings,
        key: &Key,
        load: Load,
        ceiling: Option<Load>,
    ) -> bool {
        self.intakes.contains_key(key)
            || (self.committed(cx, holdings) + load).bytes <= cx.tuning.max_bytes
                && ceiling.is_none_or(|ceiling| {
                    (self.prospect(cx, holdings) + load).is_within(ceiling)
                        && load.bytes < self.room(cx, holdings)
                })
    }

    /// Notes that a seat which was welcomed is on its way.
    pub fn expect(&mut self, cx: &Context, key: Key, load: Load) {
        self.intakes.insert(key, (load, cx.now));
    }

    fn kept<'a>(&self, cx: &Context, holdings: &'a Holdings) -> impl Iterator<Item = (&'a Holding, usize)> {
        holdings.seats(cx).filter(|(seat, _)| !self.is_giving(&seat.range))
    }

    fn awaited(&self, cx: &Context, holdings: &Holdings) -> Load {
        let awaited = self.intakes.iter().filter(|(key, _)| holdings.seat_at(cx, key).is_none());
        awaited.map(|(_, (load, _))| *load).sum()
    }

    fn prospect(&self, cx: &Context, holdings: &Holdings) -> Load {
        self.kept(cx, holdings).map(|(seat, _)| seat.load()).sum::<Load>() + self.awaited(cx, holdings)
    }

    /// What the disk has to hold if every seat arrives before any leaves.
    fn committed(&self, cx: &Context, holdings: &Holdings) -> Load {
        holdings.load_of_seats(cx) + self.awaited(cx, holdings)
    }

    /// The bytes that balance may still bring to this node. An overloaded one takes none: in a ring that is
    /// overloaded everywhere, measured work means little and copying only adds to it.
    fn room(&self, cx: &Context, holdings: &Holdings) -> u64 {
        let limit = if cx.now < self.strained_until { 0.0 } else { cx.tuning.max_bytes as f64 * DISK_FILLED };
        (limit as u64).saturating_sub(self.committed(cx, holdings).bytes)
    }
}

fn spot_work(cx: &Context, holdings: &Holdings) -> u64 {
    let spots = holdings.seats(cx).filter_map(|(seat, _)| seat.traffic.spot());
    spots.map(|(_, work)| work as u64).max().unwrap_or(0)
}

/// In work. None is dearer than a whole share, which is also as much as can be saved up.
fn price(cx: &Context, scale: &Scale, bytes: u64) -> f64 {
    let copying = bytes.min(scale.share.bytes) as f64 / cx.tuning.copy_bandwidth.max(1) as f64;
    cx.tuning.light_work as f64 * (PRICE_OF_CHANGE + PRICE_OF_COPYING * copying)
}
