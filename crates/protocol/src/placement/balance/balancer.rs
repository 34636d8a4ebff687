//! Spreads bytes and work over the nodes, from local knowledge and gossip.
//!
//! Segments are kept to a fraction of a node's share, and a heavy node gives single seats straight to
//! light ones, like the virtual servers of Rao et al. (2003). So a byte is copied once, and a busy range
//! moves without the cold ones beside it. Each move is an ordinary change of view and never worsens
//! placement. `journal/balancing.md` has the reasons and the measurements.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use super::choice::{Choice, Giver, Motive, OVERFULL};
use super::expectations::Expectations;
use super::scale::Scale;
use super::spreading::{DISK_FILLED, Outlook, Spreading};
use crate::io::Io;
use crate::membership::fits;
use crate::placement::candidates::Candidates;
use crate::quorum::Context;
use crate::reconciler::{Reconciler, SeatOffer};
use crate::replica::{Replica, Replicas};
use crate::transfer::invitation_lifetime;
use crate::types::transitions::OfferCause;
use crate::types::{Event, Instant, Key, KeyRange, NodeId, Peer, Space};
use crate::wire::{
    BalanceHints, Expected, Headroom, Invitation, Load, Merging, NodeDescriptor, Reason, Reply,
};

/// How many seats may be on their way from one node. The higher limit holds while all can be copied in a few seconds,
/// and the node keeps up with its ticks.
const MOVES_AT_ONCE: RangeInclusive<usize> = 3..=16;
/// In probe intervals: how long a move waits for its segment to be calm.
const MOVE_TIMEOUT: u32 = 16;
/// In probe intervals: how long after an overload a node takes no seats for balance. It differs from node to node,
/// or the moves that an overloaded ring has put off would all begin together, and overload it again.
const COOL_DOWN: Range<u64> = 10..70;
/// In seconds of light work: what a move costs for its change of view, which costs every other node a stale request, and for each
/// second of copying.
const PRICE_OF_CHANGE: f64 = 8.0;
const PRICE_OF_COPYING: f64 = 250.0;
/// In probe intervals.
const STAMPING_MEMORY: f64 = 8.0;
/// In units of the smallest segment: such a seat is worth moving, however large a share is.
const LARGE_SEAT: u64 = 32;
/// In probe intervals: a smaller seat moves once its view is so old, and only while it is idle. Hundreds of new views would hold
/// up wide reads.
const SMALL_SEAT_RESTS: u32 = 60;
/// How many empty seats may be on their way from one node before a bulk load.
const SPREAD_AT_ONCE: usize = 64;
/// A node cuts a planned range into at least so many parts before it gives any away. Their recipients cut them further, so
/// that no node has to make all the segments, or to pass all the seats on.
const FAN_OUT: u64 = 32;
/// In probe intervals: a node that has found nothing to spread for so long has heard from those that declined, and is done.
const SPREAD_SETTLES_IN: u32 = 6;
/// In probe intervals: how long the members have to offer a part of a planned range, before it is cut further.
const OFFERS_ARE_HEARD_IN: u32 = 3;
/// Above this fraction of its limit, the node gives seats away whatever its share.
const DISK_CROWDED: f64 = 0.9;

/// A seat that this node has decided to give away.
#[derive(Debug)]
struct Move {
    range: KeyRange,
    recipient: Peer,
    load: Load,
    /// Zero unless it moves for a bulk load.
    bytes_to_come: u64,
    ceiling: Load,
    last_offer: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Balancer {
    moves: Vec<Move>,
    /// The seats on their way here for whatever reason, by their first key, and when each was last offered.
    incoming: BTreeMap<Key, (Load, Instant)>,
    /// A running balance of the work that this node has done above its share and the slack. Moves for the sake of
    /// work are paid from it, so that they never cost much more than the imbalance already has.
    overwork: f64,
    strained_until: Instant,
    /// The stamps a second that this node gives as the sequencer. Each counts as one read, so that it sheds busy seats.
    stamping: f64,
    stamps_seen: u64,
    pub expectations: Expectations,
    spreading_until: Instant,
}

impl Balancer {
    /// Runs at every tick. Forgets the moves that are over, and returns what others need to know of this node.
    pub fn terms(&mut self, cx: &mut Context, replicas: &Replicas, candidates: &Candidates) -> BalanceHints {
        // On a crowded machine even idle nodes lag, and nothing would ever be moved to them.
        let has_work =
            replicas.load_of_seats(&cx.io).work > cx.io.tuning.light_work || cx.flow.open_requests.len() > 0;
        // A load takes all that there is, for as long as it lasts. It gives way to copies, and cannot do without them.
        let is_loading = cx.flow.bulk_limiter.is_in_use(cx.io.now) || cx.flow.open_requests.has_bulk();
        if cx.health().is_overloaded() && has_work && !is_loading {
            let ticks = COOL_DOWN.start + cx.io.me.peer.id.0 % (COOL_DOWN.end - COOL_DOWN.start);
            self.strained_until = cx.io.now + cx.io.tuning.probe_interval * ticks as u32;
        }
        let stamps = cx.io.events.get(Event::StampGiven);
        let rate = (stamps - std::mem::replace(&mut self.stamps_seen, stamps)) as f64
            / cx.io.tuning.probe_interval.as_secs_f64();
        self.stamping += (rate - self.stamping) / STAMPING_MEMORY;
        self.moves.retain(|planned| {
            let is_due = |(seat, arc): (&Replica, usize)| {
                // A segment that has grown far beyond what was offered may be a tail, which a copy never catches up with.
                seat.range == planned.range
                    && !(planned.bytes_to_come > 0 && self.expectations.is_loading(seat))
                    && seat.load().is_within(planned.load + planned.load + candidates.scale.segment)
                    && candidates.descriptor_of(planned.recipient).is_some_and(|it| fits(seat, arc, it))
            };
            replicas.seat_at(&cx.io, &planned.range.start).is_some_and(is_due)
                && cx.io.now - planned.last_offer < cx.io.tuning.probe_interval * MOVE_TIMEOUT
        });
        self.incoming.retain(|_, (_, at)| cx.io.now - *at < invitation_lifetime(&cx.io));
        self.expectations.review(&mut cx.io, replicas, |key| self.incoming.contains_key(key));
        BalanceHints {
            prospect: self.prospect(&cx.io, replicas),
            spot_work: spot_work(&cx.io, replicas),
            room: self.room(&cx.io, replicas),
            bytes_to_come: self.bytes_to_come(&cx.io, replicas),
            limit: capacity(&cx.io, replicas),
        }
    }

    /// Runs at every tick. Returns the seats to offer, or to go on offering.
    pub fn offers<'a>(
        &mut self,
        cx: &mut Context,
        replicas: &'a Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        me: &NodeDescriptor,
        candidates: &Candidates,
    ) -> Vec<SeatOffer<'a>> {
        // This node is a source of the leaver's copies, which need all its bandwidth.
        let has_leaver = |seat: &Replica| seat.view.peers().any(|peer| candidates.leaving.contains(&peer.id));
        if replicas.seats(&cx.io).any(|(seat, _)| has_leaver(seat)) {
            return Vec::new();
        }
        let scale = &candidates.scale;
        let excess = self.prospect(&cx.io, replicas).work as f64 - scale.for_node(me).most_work();
        // Readers avoid an overloaded node, so the others are then busy with work that is not theirs.
        let is_standing_in = cx.peers.detector.knows_of_overload(cx.io.now)
            && cx.io.now >= self.strained_until
            && !scale.is_saturated(me);
        let excess = if is_standing_in { excess.min(0.0) } else { excess };
        let highest_price = price(&cx.io, scale, u64::MAX);
        self.overwork =
            (self.overwork + excess * cx.io.tuning.probe_interval.as_secs_f64()).clamp(0.0, highest_price);
        let mut recipients: Vec<&NodeDescriptor> =
            candidates.steady().map(|descriptor| &**descriptor).collect();
        recipients.retain(|descriptor| !scale.is_saturated(descriptor));
        // Heavy nodes should not all pick the same one among equally good recipients.
        cx.io.rng.shuffle(&mut recipients);
        if me.terms.bytes_to_come > 0 {
            self.spread(cx, replicas, reconcilers, me, &recipients);
        }
        // Balance can wait for a queue to drain.
        recipients.retain(|descriptor| cx.backlog_of(descriptor.peer.id).is_zero());
        while self.may_move_more(cx)
            && let Some(Choice { motive, seat, recipient, ceiling }) =
                self.next_move(cx, replicas, reconcilers, scale, me, &recipients)
        {
            if motive == Motive::Work {
                self.overwork -= price(&cx.io, scale, seat.load().size());
            }
            let range = seat.range.clone();
            let load = seat.load();
            self.moves.push(Move {
                range,
                recipient: recipient.peer,
                load,
                bytes_to_come: 0,
                ceiling,
                last_offer: cx.io.now,
            });
        }
        let offers = self.moves.iter_mut().filter_map(|planned| {
            let (replica, arc) = replicas.seat_at(&cx.io, &planned.range.start)?;
            if !reconcilers.get(&planned.range.start)?.is_calm(cx, &replica.view) {
                return None;
            }
            planned.last_offer = cx.io.now;
            Some(SeatOffer {
                replica,
                arc,
                reason: Reason::Balance,
                cause: OfferCause::Balance,
                ceiling: Some(planned.ceiling),
                to: planned.recipient,
            })
        });
        offers.collect()
    }

    /// Gives away the empty seats that would make this node hold more than others after a bulk load.
    fn spread(
        &mut self,
        cx: &mut Context,
        replicas: &Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        me: &NodeDescriptor,
        recipients: &[&NodeDescriptor],
    ) {
        let heading_for = |node: &NodeDescriptor| {
            let moves = self.moves.iter().filter(|planned| planned.recipient == node.peer);
            let mut outlook = Outlook::of(node);
            outlook.bytes += moves.map(|planned| planned.bytes_to_come as f64).sum::<f64>();
            outlook
        };
        let recipients = recipients.iter().map(|&node| (node, heading_for(node))).collect();
        let mut spreading = Spreading::new(Outlook::of(me), recipients);
        let is_ripe = |(seat, _): &(&Replica, usize)| self.is_ripe_for_spreading(&cx.io, seat, me);
        let mut seats = Vec::from_iter(self.kept(&cx.io, replicas).filter(is_ripe));
        // The members of a group should not all pick the same seats, since its changes of view take turns.
        cx.io.rng.shuffle(&mut seats);
        seats.sort_by_cached_key(|(seat, _)| {
            let is_calm = reconcilers.get(&seat.range.start).is_some_and(|it| it.is_calm(cx, &seat.view));
            (me.position.as_ref().is_some_and(|position| seat.range.contains(&position.key)), !is_calm)
        });
        for (seat, arc) in seats {
            let bytes_to_come = self.expectations.bytes_to_come(seat);
            if self.moves.len() < SPREAD_AT_ONCE
                && let Some((recipient, bytes)) = spreading.give(seat, arc, bytes_to_come + seat.stats.bytes)
            {
                self.moves.push(Move {
                    range: seat.range.clone(),
                    recipient: recipient.peer,
                    load: seat.load(),
                    bytes_to_come,
                    ceiling: Load { bytes, history: 0, work: u64::MAX },
                    last_offer: cx.io.now,
                });
            }
        }
        if self.moves.iter().any(|planned| planned.bytes_to_come > 0) {
            self.note_spreading(&cx.io);
        }
    }

    fn is_ripe_for_spreading(&self, io: &Io, seat: &Replica, me: &NodeDescriptor) -> bool {
        let expectations = &self.expectations;
        expectations.is_spreadable(seat)
            && (expectations.bytes_to_come(seat) <= me.terms.bytes_to_come / FAN_OUT
                || expectations.border(io, seat).is_none())
    }

    /// Where the segment's steward should now split it for a bulk load.
    pub fn planned_split(
        &self,
        cx: &Context,
        replica: &Replica,
        reconciler: &Reconciler,
        me: &NodeDescriptor,
    ) -> Option<Key> {
        let border = self.expectations.border(&cx.io, replica)?;
        let is_new = cx.io.now - reconciler.opened < cx.io.tuning.probe_interval * OFFERS_ARE_HEARD_IN;
        let waits = replica.view.merging != Merging::No
            || self.expectations.is_spreadable(replica) && reconciler.hears_of_an_offer(cx)
            || is_new
                && (self.is_ripe_for_spreading(&cx.io, replica, me)
                    || !reconciler.all_healthy(cx, &replica.view));
        (!waits).then_some(border)
    }

    /// Takes in a tool's plan for the segment, and says how far this member has got with it.
    pub fn on_expect(
        &mut self,
        cx: &Context,
        me: &NodeDescriptor,
        seat: &Replica,
        news: &[Expected],
    ) -> Reply {
        let (io, before) = (&cx.io, self.expectations.bytes_to_come(seat));
        self.expectations.note(news);
        if self.expectations.bytes_to_come(seat) > before {
            self.note_spreading(io);
        }
        let may_move = self.expectations.is_spreadable(seat)
            && (io.now < self.spreading_until || self.is_moving(&seat.range));
        let fullness =
            (me.terms.prospect.bytes as f64 + me.terms.bytes_to_come as f64) / me.terms.limit.max(1) as f64;
        Reply::Expecting {
            is_settled: !may_move && self.expectations.border(io, seat).is_none(),
            fullness_percent: (100.0 * fullness) as u32,
            has_clients: cx.flow.has_clients(io.now),
        }
    }

    /// What the planned loads will add to this node, once the moves under way are over.
    fn bytes_to_come(&self, io: &Io, replicas: &Replicas) -> u64 {
        let awaited = self.incoming.keys().filter(|key| replicas.seat_at(io, key).is_none());
        let seats =
            self.kept(io, replicas).map(|(seat, _)| seat).chain(awaited.filter_map(|key| replicas.get(key)));
        seats.map(|seat| self.expectations.bytes_to_come(seat)).fold(0, u64::saturating_add)
    }

    fn may_move_more(&self, cx: &Context) -> bool {
        let is_quick = self.moves.iter().map(|planned| planned.load.size()).sum::<u64>() / 3
            < cx.io.tuning.copy_bandwidth;
        let limit = if is_quick && cx.flow.tick_overrun.is_zero() {
            MOVES_AT_ONCE.end()
        } else {
            MOVES_AT_ONCE.start()
        };
        self.moves.len() < *limit
    }

    pub fn withdraw(&mut self, key: &Key, recipient: NodeId) {
        self.moves.retain(|planned| planned.range.start != key || planned.recipient.id != recipient);
    }

    pub fn is_moving(&self, range: &KeyRange) -> bool {
        self.moves.iter().any(|planned| planned.range == *range)
    }

    fn next_move<'a>(
        &self,
        cx: &Context,
        replicas: &'a Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        scale: &Scale,
        me: &'a NodeDescriptor,
        recipients: &[&'a NodeDescriptor],
    ) -> Option<Choice<'a>> {
        let kept = || self.kept(&cx.io, replicas);
        let load = self.prospect(&cx.io, replicas);
        let own_scale = scale.for_node(me);
        let weight = own_scale.weigh(load);
        // The copies that thin seats are waiting for will fill the light nodes anyway.
        let awaits_repair = kept().any(|(seat, _)| seat.view.has_thin_seat());
        let is_disk_crowded = load.bytes as f64 > capacity(&cx.io, replicas) as f64 * DISK_CROWDED;
        // While a load comes in, what nodes hold says only whose turn came first.
        let is_complete = me.terms.bytes_to_come == 0;
        let motives = [
            (Motive::Room, is_disk_crowded || is_complete && weight.bytes > OVERFULL),
            (Motive::Work, load.work as f64 > own_scale.most_work()),
            (Motive::Bytes, is_complete && weight.bytes > if awaits_repair { scale.large() } else { 1.0 }),
        ];
        // A tail is as much work anywhere else, and a copy may never catch up with it. So it moves only
        // to get away from another tail, or from a weak node.
        let has_two_tails = kept().filter(|(seat, _)| scale.has_tail(seat)).count() > 1;
        let is_movable = |seat: &Replica| {
            let is_ready = |reconciler: &Reconciler| {
                reconciler.is_calm(cx, &seat.view) && scale.is_ripe(&cx.io, seat, reconciler)
            };
            reconcilers.get(&seat.range.start).is_some_and(is_ready)
                && (is_disk_crowded || !self.expectations.governs(&cx.io, seat))
                && (has_two_tails || me.is_weak() || !scale.has_tail(seat))
        };
        let seats = kept().filter(|(seat, _)| is_movable(seat)).collect();
        let sheds_all = scale.is_swamped_by(spot_work(&cx.io, replicas));
        let is_worth_moving = |seat: &Replica| {
            let (Load { bytes, work, .. }, tuning) = (seat.load(), &cx.io.tuning);
            let rest = cx.io.now - reconcilers[&seat.range.start].opened;
            // Smaller ones will rather be merged.
            let is_grown = bytes > scale.segment.bytes / 4;
            bytes > tuning.min_segment_bytes.saturating_mul(LARGE_SEAT)
                || is_grown && work == 0 && rest > tuning.probe_interval * SMALL_SEAT_RESTS
        };
        let giver = Giver {
            scale: own_scale,
            full_scale: *scale,
            position: me.position.as_ref(),
            load,
            seats,
            is_disk_crowded,
            sheds_all,
            is_worth_moving: &is_worth_moving,
        };
        let heading_for = |descriptor: &NodeDescriptor| {
            let moves = self.moves.iter().filter(|planned| planned.recipient == descriptor.peer);
            // Its descriptor shows the moves that it has taken up, but may be older than they are.
            let promised = descriptor.load + moves.map(|planned| planned.load).sum();
            let prospect = descriptor.terms.prospect;
            let bytes = promised.bytes.max(prospect.bytes).saturating_add(descriptor.terms.bytes_to_come);
            Load { bytes, history: 0, work: promised.work.max(prospect.work) }
        };
        let recipients: Vec<_> =
            recipients.iter().map(|&descriptor| (descriptor, heading_for(descriptor))).collect();
        motives
            .into_iter()
            .filter(|(_, is_felt)| *is_felt)
            .filter_map(|(motive, _)| giver.choose(motive, &recipients))
            .find(|choice| {
                choice.motive != Motive::Work
                    || self.overwork >= price(&cx.io, scale, choice.seat.load().size())
            })
    }

    /// Whether to take a seat, or go on taking it. Only an offer for balance has a `ceiling`.
    pub fn welcomes(&self, io: &Io, replicas: &Replicas, key: &Key, invitation: &Invitation) -> bool {
        let has_space = io.disk.space() == Space::Enough;
        if self.incoming.contains_key(key) {
            return has_space;
        }
        let Invitation { load, ceiling, reason, .. } = *invitation;
        // A seat that only improves the spread would soon have to go again, if it took the room for growth.
        let share = if reason == Reason::Placement { DISK_FILLED } else { 1.0 };
        // A thin member copies only the last few seconds of the history, and a holder that returns has most of it.
        let stored = replicas.get(key).map_or(0, |replica| replica.load().history);
        let history = if invitation.base.is_some() { 0 } else { load.history.saturating_sub(stored) };
        let load = Load { history, ..load };
        let fits = self.headroom(io, replicas, share).holds(load)
            && ceiling.is_none_or(|ceiling| {
                let after = self.prospect(io, replicas) + load;
                match replicas.get(key).filter(|seat| self.expectations.is_spreadable(seat)) {
                    Some(seat) => {
                        let bytes = self
                            .bytes_to_come(io, replicas)
                            .saturating_add(self.expectations.bytes_to_come(seat));
                        (after + Load { bytes, ..Load::default() }).is_within(ceiling)
                    }
                    None => after.is_within(ceiling) && self.room(io, replicas).suits(load),
                }
            });
        has_space && fits
    }

    /// Notes that a seat which was welcomed is on its way.
    pub fn expect(&mut self, io: &Io, key: Key, invitation: &Invitation) {
        self.incoming.insert(key, (invitation.load, io.now));
        if !invitation.expected.is_empty() {
            self.note_spreading(io);
        }
    }

    pub fn note_spreading(&mut self, io: &Io) {
        self.spreading_until = io.now + io.tuning.probe_interval * SPREAD_SETTLES_IN;
    }

    fn kept<'a>(&self, io: &Io, replicas: &'a Replicas) -> impl Iterator<Item = (&'a Replica, usize)> {
        replicas.seats(io).filter(|(seat, _)| !self.is_moving(&seat.range))
    }

    fn awaited(&self, io: &Io, replicas: &Replicas) -> Load {
        let awaited = self.incoming.iter().filter(|(key, _)| replicas.seat_at(io, key).is_none());
        awaited.map(|(_, (load, _))| *load).sum()
    }

    /// This node's load once the moves under way are over.
    fn prospect(&self, io: &Io, replicas: &Replicas) -> Load {
        self.kept(io, replicas).map(|(seat, _)| seat.load()).sum::<Load>()
            + self.awaited(io, replicas)
            + Load { work: self.stamping as u64, ..Load::default() }
    }

    /// What is left of this `part` of the quota and of the disk, if every seat arrives before any leaves.
    fn headroom(&self, io: &Io, replicas: &Replicas, part: f64) -> Headroom {
        let held = replicas.load_of_seats(io);
        let committed = held + self.awaited(io, replicas);
        let left = |limit: u64, used| ((limit as f64 * part) as u64).saturating_sub(used);
        Headroom {
            in_quota: left(io.tuning.max_bytes, committed.bytes),
            on_disk: left(held.size().saturating_add(io.disk.store().room().spare), committed.size()),
        }
    }

    /// What balance may still bring to this node. An overloaded one takes nothing: in a ring that is
    /// overloaded everywhere, measured work means little and copying only adds to it.
    fn room(&self, io: &Io, replicas: &Replicas) -> Headroom {
        self.headroom(io, replicas, if io.now < self.strained_until { 0.0 } else { DISK_FILLED })
    }
}

/// The most that this node can hold, by its quota and by the room on its disk.
fn capacity(io: &Io, replicas: &Replicas) -> u64 {
    replicas.load_of_seats(io).bytes.saturating_add(io.disk.store().room().spare).min(io.tuning.max_bytes)
}

fn spot_work(io: &Io, replicas: &Replicas) -> u64 {
    let spots = replicas.seats(io).filter_map(|(seat, _)| seat.stats.traffic.spot());
    spots.map(|(_, work)| work as u64).max().unwrap_or(0)
}

/// What it costs to move `bytes`, in units of work. No move costs more than that of a whole share, which is also the
/// most that `overwork` can save up.
fn price(io: &Io, scale: &Scale, bytes: u64) -> f64 {
    let copying = bytes.min(scale.share.bytes) as f64 / io.tuning.copy_bandwidth.max(1) as f64;
    io.tuning.light_work as f64 * (PRICE_OF_CHANGE + PRICE_OF_COPYING * copying)
}
