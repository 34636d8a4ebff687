//! Spreads bytes and work over the nodes, from local knowledge and gossip.
//!
//! Segments are kept to a fraction of a node's share, and a heavy node gives single seats straight to
//! light ones, like the virtual servers of Rao et al. (2003). So a byte is copied once, and a busy range
//! moves without the cold ones beside it. Each move is an ordinary change of view and never worsens
//! placement. `journal/balancing.md` has the reasons and the measurements.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::choice::{Choice, Giver, Motive, OVERFULL};
use super::scale::Scale;
use crate::io::Io;
use crate::maintenance::placement::candidates::Candidates;
use crate::maintenance::placement::spread::fits;
use crate::maintenance::reconciler::Reconciler;
use crate::maintenance::transfer::handoff::{INVITATION_LIFETIME, SeatOffer};
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::types::{Instant, Key, KeyRange, NodeId, Peer};
use crate::wire::{BalanceHints, Load, NodeDescriptor, Reason, Shed};

/// So many seats may be on their way from one node at once: the more only while a few seconds copy them all.
const GIFTS: RangeInclusive<usize> = 3..=16;
/// In probe intervals: how long a gift waits for its segment to be calm, and how long after turning
/// requests away a node takes none.
const GIFT_TIMEOUT: u32 = 16;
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
pub(crate) struct Balancer {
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
    pub fn terms(&mut self, cx: &Context, replicas: &Replicas, candidates: &Candidates) -> BalanceHints {
        if cx.flow.load_shedder.shed() > Shed(0) {
            self.strained_until = cx.io.now + cx.io.tuning.probe_interval * CONVALESCENCE;
        }
        self.gifts.retain(|gift| {
            let is_due = |(seat, arc): (&Replica, usize)| {
                // One that has outgrown its promise may be a tail, which a copy never catches up with.
                seat.range == gift.range
                    && seat.load().is_within(gift.load + gift.load + candidates.scale.segment)
                    && candidates.descriptor_of(gift.taker).is_some_and(|it| fits(seat, arc, it))
            };
            replicas.seat_at(&cx.io, &gift.range.start).is_some_and(is_due)
                && cx.io.now - gift.last_offer < cx.io.tuning.probe_interval * GIFT_TIMEOUT
        });
        self.intakes.retain(|_, (_, at)| cx.io.now - *at < cx.io.tuning.probe_interval * INVITATION_LIFETIME);
        BalanceHints {
            prospect: self.prospect(&cx.io, replicas),
            spot_work: spot_work(&cx.io, replicas),
            room: self.room(&cx.io, replicas),
        }
    }

    /// Once a beat: the seats to offer, or to go on offering.
    pub fn proposals<'a>(
        &mut self,
        cx: &mut Context,
        replicas: &'a Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        (me, candidates): (&NodeDescriptor, &Candidates),
    ) -> Vec<SeatOffer<'a>> {
        let scale = &candidates.scale;
        let excess = self.prospect(&cx.io, replicas).work as f64 - scale.most_work();
        // Readers avoid an overloaded node, so the others are then busy with work that is not theirs.
        let is_heartbeat_in = cx.peers.detector.knows_of_overload(cx.io.now)
            && cx.io.now >= self.strained_until
            && !scale.is_pinned(me);
        let excess = if is_heartbeat_in { excess.min(0.0) } else { excess };
        let dearest = price(&cx.io, scale, u64::MAX);
        self.overwork =
            (self.overwork + excess * cx.io.tuning.probe_interval.as_secs_f64()).clamp(0.0, dearest);
        let mut takers: Vec<&NodeDescriptor> = candidates.steady().map(|descriptor| &**descriptor).collect();
        takers.retain(|descriptor| !scale.is_pinned(descriptor));
        // Among equals, givers should not all pick the same.
        cx.io.rng.shuffle(&mut takers);
        while self.may_give_more(&cx.io)
            && let Some(Choice { motive, seat, taker, ceiling }) =
                self.next_gift(cx, replicas, reconcilers, scale, (me, &takers))
        {
            if motive == Motive::Work {
                self.overwork -= price(&cx.io, scale, seat.stats.bytes);
            }
            let (range, load) = (seat.range.clone(), seat.load());
            self.gifts.push(Gift { range, taker: taker.peer, load, ceiling, last_offer: cx.io.now });
        }
        let proposals = self.gifts.iter_mut().filter_map(|gift| {
            let (replica, arc) = replicas.seat_at(&cx.io, &gift.range.start)?;
            reconcilers.get(&gift.range.start).filter(|reconciler| reconciler.is_calm(cx, &replica.view))?;
            gift.last_offer = cx.io.now;
            Some(SeatOffer {
                replica,
                arc,
                reason: Reason::Balance,
                ceiling: Some(gift.ceiling),
                to: gift.taker,
            })
        });
        proposals.collect()
    }

    fn may_give_more(&self, io: &Io) -> bool {
        let is_quick =
            self.gifts.iter().map(|gift| gift.load.bytes).sum::<u64>() / 3 < io.tuning.copy_bandwidth;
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
        replicas: &'a Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        scale: &Scale,
        (me, takers): (&'a NodeDescriptor, &[&'a NodeDescriptor]),
    ) -> Option<Choice<'a>> {
        let kept = || self.kept(&cx.io, replicas);
        let load = self.prospect(&cx.io, replicas);
        let (weight, is_disk_crowded) =
            (scale.weigh(load), load.bytes as f64 > cx.io.tuning.max_bytes as f64 * DISK_CROWDED);
        let motives = [
            (Motive::Room, is_disk_crowded || weight.bytes > OVERFULL),
            (Motive::Work, load.work as f64 > scale.most_work()),
            (Motive::Bytes, weight.bytes > 1.0),
        ];
        // A tail is as much work anywhere else, and a copy may never catch up with it. Only two are parted.
        let has_two_tails = kept().filter(|(seat, _)| scale.has_tail(seat)).count() > 1;
        let is_movable = |seat: &Replica| {
            let is_ready = |reconciler: &Reconciler| {
                reconciler.is_calm(cx, &seat.view) && scale.is_ripe(&cx.io, seat, reconciler)
            };
            reconcilers.get(&seat.range.start).is_some_and(is_ready)
                && (has_two_tails || !scale.has_tail(seat))
        };
        let seats = kept().filter(|(seat, _)| is_movable(seat)).collect();
        let sheds_all = scale.is_swamped_by(spot_work(&cx.io, replicas));
        let giver =
            Giver { scale: *scale, home: me.position.as_ref(), load, seats, is_disk_crowded, sheds_all };
        let heading_for = |descriptor: &NodeDescriptor| {
            let gifts = self.gifts.iter().filter(|gift| gift.taker == descriptor.peer);
            // Its card shows the gifts that it has taken up, but may be older than they are.
            let promised = descriptor.load + gifts.map(|gift| gift.load).sum();
            let prospect = descriptor.terms.prospect;
            Load { bytes: promised.bytes.max(prospect.bytes), work: promised.work.max(prospect.work) }
        };
        let takers: Vec<_> = takers.iter().map(|&descriptor| (descriptor, heading_for(descriptor))).collect();
        motives
            .into_iter()
            .filter(|(_, is_felt)| *is_felt)
            .find_map(|(motive, _)| giver.choose(motive, &takers))
            .filter(|choice| {
                choice.motive != Motive::Work
                    || self.overwork >= price(&cx.io, scale, choice.seat.stats.bytes)
            })
    }

    /// Whether to take a seat, or go on taking it. Only balance names a `ceiling`.
    pub fn welcomes(
        &self,
        io: &Io,
        replicas: &Replicas,
        key: &Key,
        load: Load,
        ceiling: Option<Load>,
    ) -> bool {
        self.intakes.contains_key(key)
            || (self.committed(io, replicas) + load).bytes <= io.tuning.max_bytes
                && ceiling.is_none_or(|ceiling| {
                    (self.prospect(io, replicas) + load).is_within(ceiling)
                        && load.bytes < self.room(io, replicas)
                })
    }

    /// Notes that a seat which was welcomed is on its way.
    pub fn expect(&mut self, io: &Io, key: Key, load: Load) {
        self.intakes.insert(key, (load, io.now));
    }

    fn kept<'a>(&self, io: &Io, replicas: &'a Replicas) -> impl Iterator<Item = (&'a Replica, usize)> {
        replicas.seats(io).filter(|(seat, _)| !self.is_giving(&seat.range))
    }

    fn awaited(&self, io: &Io, replicas: &Replicas) -> Load {
        let awaited = self.intakes.iter().filter(|(key, _)| replicas.seat_at(io, key).is_none());
        awaited.map(|(_, (load, _))| *load).sum()
    }

    fn prospect(&self, io: &Io, replicas: &Replicas) -> Load {
        self.kept(io, replicas).map(|(seat, _)| seat.load()).sum::<Load>() + self.awaited(io, replicas)
    }

    /// What the disk has to hold if every seat arrives before any leaves.
    fn committed(&self, io: &Io, replicas: &Replicas) -> Load {
        replicas.load_of_seats(io) + self.awaited(io, replicas)
    }

    /// The bytes that balance may still bring to this node. An overloaded one takes none: in a ring that is
    /// overloaded everywhere, measured work means little and copying only adds to it.
    fn room(&self, io: &Io, replicas: &Replicas) -> u64 {
        let limit = if io.now < self.strained_until { 0.0 } else { io.tuning.max_bytes as f64 * DISK_FILLED };
        (limit as u64).saturating_sub(self.committed(io, replicas).bytes)
    }
}

fn spot_work(io: &Io, replicas: &Replicas) -> u64 {
    let spots = replicas.seats(io).filter_map(|(seat, _)| seat.stats.traffic.spot());
    spots.map(|(_, work)| work as u64).max().unwrap_or(0)
}

/// In work. None is dearer than a whole share, which is also as much as can be saved up.
fn price(io: &Io, scale: &Scale, bytes: u64) -> f64 {
    let copying = bytes.min(scale.share.bytes) as f64 / io.tuning.copy_bandwidth.max(1) as f64;
    io.tuning.light_work as f64 * (PRICE_OF_CHANGE + PRICE_OF_COPYING * copying)
}
