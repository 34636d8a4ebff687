//! Which seats a node should give away because it is crowded, and to whom.
//!
//! A move must leave its recipient less crowded than the giver was by a margin, which pays for the copy. Each lowers the sum of
//! all the nodes' crowding at their own seats, so the moves come to an end.

use std::collections::BTreeMap;

use super::balancer::{Balancer, Move, is_ready, is_worth_moving};
use super::crowding::{Crowding, SLACK};
use super::scale::{Scale, is_large};
use super::seat_map::Point;
use crate::membership::fits;
use crate::placement::candidates::Candidates;
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::replica::{Replica, Replicas};
use crate::types::transitions::OfferCause;
use crate::types::{Instant, Key, NodeId};
use crate::wire::{Ceiling, Load, NodeDescriptor};

/// In units of crowding: what a move must gain. A load waits for those of its planned seats, so they must gain more.
const PRICE: f64 = 0.08;
const PLANNED_PRICE: f64 = 0.1;
/// A node with only a few seats gains much by moving any of them, so a copy costs at least this part of what one weighs.
const LEAST_PRICE: f64 = 0.25;
/// The same two for a seat so small that its change of view matters.
const SMALL_PRICE: f64 = 0.15;
const LEAST_SMALL_PRICE: f64 = 0.5;
/// While machines are being replaced, repairs fill the new ones. A node then gives a seat away only if it is more crowded there
/// than the usual one by this part of what the seat weighs, and by so much at least.
const EXCESS_UNDER_CHURN: f64 = 0.3;
const LEAST_EXCESS: f64 = 0.09;
/// As a part of the most that a node should hold: how much emptier a copy must leave its recipient than an overfull giver was.
const BYTES_MARGIN: f64 = 0.06;
/// A node weighs no more of its seats at one tick.
const SEATS_PER_TICK: usize = 128;
/// In probe intervals: how long a node that has found no move for its full seats does not look again.
const REST: u32 = 4;
/// A node stops looking for takers at a tick once so many of its seats have found none.
const MISSES_PER_TICK: usize = 6;
/// The members of a group should not all pick the same seats, since its changes of view take turns. So crowding is blurred by this much.
const BLUR: f64 = 0.25;
/// How many empty seats may be on their way from one node before a bulk load.
const SPREAD_AT_ONCE: usize = 64;

impl Balancer {
    /// Gives away the seats at which this node is most crowded. Before a bulk load those are the empty ones.
    pub(super) fn disperse(
        &mut self,
        cx: &mut Context,
        replicas: &Replicas,
        reconcilers: &BTreeMap<Key, Reconciler>,
        me: &NodeDescriptor,
        candidates: &Candidates,
        recipients: &[&NodeDescriptor],
    ) {
        let (Candidates { scale, crowding, .. }, is_empty) = (candidates, me.terms.bytes_to_come > 0);
        if !is_empty && cx.io.now < self.dispersal_rests_until {
            return;
        }
        let mut seats = Vec::from_iter(self.kept(&cx.io, replicas).filter_map(|(replica, arc)| {
            let reconciler = reconcilers.get(&replica.range.start)?;
            let is_due = if is_empty {
                self.is_ripe_for_spreading(&cx.io, replica, me)
            } else {
                is_ready(cx, scale, replica, reconciler)
                    && is_worth_moving(&cx.io, &scale.for_node(me), replica, reconciler)
                    && !self.expectations.governs(&cx.io, replica)
                    && !scale.keeps_tail(&cx.io, me, replica)
            };
            let bytes = replica.stats.bytes.saturating_add(self.expectations.bytes_to_come(replica));
            let surcharge = if is_empty { 0.0 } else { scale.for_node(me).surcharge(&cx.io.tuning, replica) };
            is_due.then_some((
                Movable { replica, arc, bytes, is_empty, surcharge },
                reconciler.is_calm(cx, &replica.view),
            ))
        }));
        if seats.is_empty() {
            return;
        }
        cx.io.rng.shuffle(&mut seats);
        seats.truncate(SEATS_PER_TICK);
        let own =
            self.holdings(&cx.io, replicas).map(|(start, bytes)| (start, crowding.map.point(start, bytes)));
        let mut dispersal = Dispersal {
            crowding,
            scale,
            me,
            own: own.collect(),
            takers: recipients.iter().filter_map(|node| self.taker(node)).collect(),
        };
        let mut seats = Vec::from_iter(seats.into_iter().filter_map(|(seat, is_calm)| {
            let urge = dispersal.urge(&seat)? * (1.0 + BLUR * cx.io.rng.f64());
            let gives_position = me.position.as_ref().is_some_and(|it| seat.replica.range.contains(&it.key));
            Some(((gives_position, !is_calm), urge, seat))
        }));
        seats.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.total_cmp(&a.1)));
        let mut misses = 0..MISSES_PER_TICK;
        for (_, _, seat) in seats {
            let urge = dispersal.urge(&seat).unwrap_or(1.0).max(dispersal.fullness() * (1.0 + SLACK));
            let may_move = if is_empty { self.moves.len() < SPREAD_AT_ONCE } else { self.may_move_more(cx) };
            if !may_move || misses.is_empty() {
                break;
            }
            let Some((recipient, ceiling)) = dispersal.give(&seat, &self.declined) else {
                misses.next();
                continue;
            };
            let fills_newcomer = crowding.usual_under_churn.is_none() && crowding.is_light(recipient);
            if is_large(&cx.io.tuning, seat.replica.stats.bytes)
                && cx.flow.has_clients(cx.io.now)
                && !is_empty
                && !fills_newcomer
            {
                // One slow spell can take a node's capacity to next to nothing.
                let most = if me.is_weak() { scale.pace_of_the_weak.sqrt() } else { f64::INFINITY };
                if !self.move_pace.allows(&cx.io, (urge - 1.0).min(most), seat.replica.load().size()) {
                    break;
                }
            }
            self.moves.push(Move {
                range: seat.replica.range.clone(),
                recipient: recipient.peer,
                cause: OfferCause::Crowding,
                load: seat.replica.load(),
                bytes_to_come: self.expectations.bytes_to_come(seat.replica),
                ceiling,
                last_offer: cx.io.now,
                yields_to_repairs: !is_empty && !me.is_weak() && crowding.usual_under_churn.is_none(),
            });
        }
        if self.moves.is_empty() {
            self.dispersal_rests_until = cx.io.now + cx.io.tuning.probe_interval * REST;
        }
        if self.moves.iter().any(|planned| planned.bytes_to_come > 0) {
            self.note_spreading(&cx.io);
        }
    }

    /// Returns nothing if it is not known where the node's seats lie.
    fn taker<'a>(&self, node: &'a NodeDescriptor) -> Option<Taker<'a>> {
        let map = &self.crowding.map;
        let holdings = map.holdings_of(node.peer.id).filter(|it| it.version != 0);
        if holdings.is_none() && node.terms.holdings_version != 0 {
            return None;
        }
        let is_untold = |planned: &&Move| {
            planned.recipient == node.peer && holdings.is_none_or(|it| it.bytes_at(&planned.range.start) == 0)
        };
        let mut taker = Taker {
            node,
            promised: Vec::new(),
            load: Load { bytes: node.terms.final_bytes(), ..node.terms.prospect },
        };
        for planned in self.moves.iter().filter(is_untold) {
            let bytes = planned.load.bytes.saturating_add(planned.bytes_to_come);
            taker.promised.push(map.point(&planned.range.start, bytes));
            taker.load = taker.load + Load { bytes, ..planned.load };
        }
        Some(taker)
    }
}

/// A seat that could move now.
#[derive(Clone, Copy)]
struct Movable<'a> {
    replica: &'a Replica,
    arc: usize,
    /// Once the planned loads are in.
    bytes: u64,
    /// Whether those are nearly all still to come.
    is_empty: bool,
    /// What its move must gain besides, unless the taker is light.
    surcharge: f64,
}

/// A node that could take seats, with those that this one has offered it and that it may not have told of yet.
struct Taker<'a> {
    node: &'a NodeDescriptor,
    promised: Vec<Point>,
    /// With the bytes to come.
    load: Load,
}

struct Dispersal<'a> {
    crowding: &'a Crowding,
    scale: &'a Scale,
    me: &'a NodeDescriptor,
    /// This node's seats once the moves under way are over, in order.
    own: Vec<(&'a Key, Point)>,
    takers: Vec<Taker<'a>>,
}

impl<'a> Dispersal<'a> {
    /// This node's crowding at the seat, unless that gives it no reason to look for a taker.
    fn urge(&self, seat: &Movable) -> Option<f64> {
        let here = self.crowding.around(seat.replica, seat.bytes);
        let weight: f64 = self.own.iter().map(|(_, point)| here.weigh(*point)).sum();
        let mine = here.with_weight(self.me, weight - here.own_weight());
        let excess =
            LEAST_EXCESS.max(EXCESS_UNDER_CHURN * here.own_weight() / self.crowding.shares.of(self.me));
        let is_crowded =
            self.crowding.usual_under_churn.is_none_or(|usual| mine > usual + excess + seat.surcharge);
        (seat.is_empty || is_crowded || self.fullness() > 1.0).then_some(mine)
    }

    fn fullness(&self) -> f64 {
        self.own.iter().map(|(_, point)| point.bytes).sum::<f64>() / self.crowding.most_bytes(self.me)
    }

    /// Who should have the seat, if anybody, and the most that it may then have. Other givers may have picked it too.
    fn give(
        &mut self,
        seat: &Movable,
        declined: &BTreeMap<(NodeId, Key), Instant>,
    ) -> Option<(&'a NodeDescriptor, Ceiling)> {
        let (mine, fullness) = (self.urge(seat)?, self.fullness());
        let Self { crowding, scale, .. } = *self;
        let Movable { replica, arc, bytes, is_empty, surcharge } = *seat;
        let here = crowding.around(replica, bytes);
        let load = Load { bytes, ..replica.load() };
        // A new position upsets many pointers.
        let gives_position = self.me.position.as_ref().is_some_and(|it| replica.range.contains(&it.key));
        let weight = here.own_weight() / crowding.shares.of(self.me);
        let highest = match (fullness > 1.0, is_empty) {
            (true, _) => f64::INFINITY,
            _ if gives_position => return None,
            (false, true) => mine - PLANNED_PRICE,
            (false, false) if surcharge > 0.0 => mine - SMALL_PRICE.max(LEAST_SMALL_PRICE * weight),
            (false, false) => mine - PRICE.max(LEAST_PRICE * weight),
        };
        let allowed = (fullness - if is_empty { 0.0 } else { BYTES_MARGIN }).max(1.0);
        let most_work = |node| if is_empty { u64::MAX } else { scale.for_node(node).easy_work() };
        let able = self.takers.iter_mut().filter(|taker| {
            let (node, after) = (taker.node, taker.load + load);
            (after.bytes as f64) < allowed * crowding.most_bytes(node)
                && after.work <= most_work(node)
                && (is_empty || !node.terms.is_copying && node.terms.welcomes(load))
                && !(node.is_weak() && scale.has_tail(replica))
        });
        let mut ranked = Vec::from_iter(able.filter_map(|taker| {
            let promised: f64 = taker.promised.iter().map(|&point| here.weigh(point)).sum();
            let theirs = here.with_weight(taker.node, here.weight_of(taker.node) + promised);
            let is_light = crowding.shares.is_light(taker.node, taker.load.bytes);
            let surcharge = if is_light { 0.0 } else { surcharge };
            (theirs + surcharge < highest).then_some((theirs, taker))
        }));
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (theirs, taker) = ranked.into_iter().find(|(_, Taker { node, .. })| {
            fits(replica, arc, node) && !declined.contains_key(&(node.peer.id, replica.range.start.clone()))
        })?;
        taker.load = taker.load + load;
        taker.promised.push(crowding.map.point(&replica.range.start, bytes));
        self.own.retain(|(start, _)| **start != replica.range.start);

        let (node, most) = (taker.node, crowding.most_bytes(taker.node));
        let most_bytes = (taker.load.bytes as f64 + bytes as f64 / 2.0).clamp(most, allowed * most);
        let half_a_seat = here.own_weight() / 2.0 / crowding.shares.of(node);
        let most_crowding = (theirs + half_a_seat).max(1.0 - half_a_seat).min(highest);
        let load = Load { bytes: most_bytes as u64, history: 0, work: most_work(node) };
        Some((node, Ceiling { load, crowding_permille: Some((1000.0 * most_crowding) as u32) }))
    }
}
