//! Looks after the node's segments: changes their views, catches up, repairs, balances and sweeps.
//!
//! Nothing here is on the path of a client's request. All of it is one task, which compares what
//! each view says with what the node has, and starts whichever chore closes the gap.

mod balance;
mod change;
mod desk;
mod founding;
mod handoff;
mod home;
mod level;
mod merge;
mod offers;
mod placement;
mod pull;
mod standings;
mod steward;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use balance::Balancer;
use change::{Change, Wish};
pub(crate) use change::{ViewPromise, on_ballot};
use desk::{Chore, Desk};
pub(crate) use founding::{first_view, view_anew};
pub(crate) use handoff::Invitation;
use handoff::Reason;
use level::Levelling;
use merge::Merge;
pub(crate) use merge::{LedgerCursor, LedgerPage, Survey, on_ledger, on_survey};
use placement::Shortfall;
use pull::Throttle;
pub(crate) use pull::{Chunk, PullCursor};

use crate::config::Bug;
use crate::identity::NodeId;
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::Reply;
use crate::report::CopyReport;
use crate::ring::Ring;
use crate::runtime::{Context, Stop};
use crate::segment::{Contents, Holding, Member, Origin};
use crate::time::{Instant, Timestamp};

const SWEEP_PAUSE: Duration = Duration::from_millis(4);
/// In probe intervals: how long a leave may stand still with, and without, anyone to take over.
const LEAVE_PATIENCE: u32 = 60;
const LONELY_LEAVE_PATIENCE: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    /// By the start of the holding's range.
    desks: BTreeMap<Key, Desk>,
    throttle: Throttle,
    uplink: Throttle,
    balancer: Balancer,
    shunned: BTreeMap<NodeId, Instant>,
    /// Nodes that an operator has given up.
    pub lost: BTreeSet<NodeId>,
    last_progress: Instant,
    next_sweep: Instant,
    beats: u64,
    last_beat: Instant,
}

impl Upkeep {
    /// Once every probe interval.
    pub fn beat(&mut self, cx: &mut Context, local: &mut Local, ring: &mut Ring) {
        self.beats += 1;
        if cx.planted(Bug::TakeFromSuspects) {
            let contacts = ring.contacts.all().map(|card| card.peer.id);
            self.lost.extend(contacts.filter(|&node| cx.detector.suspects(node)));
        }
        self.open_desks(cx, local);
        for key in self.keys() {
            self.review(cx, local, &key);
        }
        let members = local.holdings.seats(cx).flat_map(|(seat, _)| seat.view.peers());
        ring.partners = members.filter(|peer| peer.id != cx.me.peer.id).map(|peer| (peer.id, peer)).collect();
        self.measure_traffic(cx, local);
        self.update_card(cx, &local.holdings, ring);
        self.make_offers(cx, local, ring);
        self.send_standings(cx, local, &KeyRange::ALL);
        self.announce_seats(cx, &local.holdings, ring);
    }

    pub fn on_view_change(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        ring: &mut Ring,
        touched: &KeyRange,
    ) {
        self.desks.retain(|key, desk| {
            if !touched.contains(key) {
                return true;
            }
            let holding = local.holdings.get(key);
            let chore = desk.chore.take_if(|chore| match chore {
                Chore::Handoff(handoff) => {
                    holding.is_some_and(|holding| handoff.carry_over(holding, &ring.card))
                }
                _ => false,
            });
            *desk = Desk::new(cx.now);
            desk.chore = chore;
            desk.chore.is_some()
        });
        self.open_desks(cx, local);
        self.send_standings(cx, local, touched);
        self.update_card(cx, &local.holdings, ring);
        self.last_progress = cx.now;
    }

    pub fn on_pull(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        puller: NodeId,
        cursor: &PullCursor,
    ) -> Reply {
        if let Some(desk) =
            self.desks.get_mut(&holding.range.start).filter(|_| cursor.until == Timestamp::MAX)
        {
            desk.pin(cx.now, puller, cursor.after.min(holding.progress.level).max(holding.progress.swept));
            if let Some(offer) = desk.offer.as_mut().filter(|offer| offer.candidate.id == puller) {
                offer.since = cx.now;
            }
            self.last_progress = cx.now;
        }
        pull::on_pull(cx, holding, cursor, &mut self.uplink)
    }

    /// Moves every chore along, and starts those that are due.
    pub fn advance(&mut self, cx: &mut Context, local: &mut Local, ring: &Ring) {
        // The weakest groups get all the bandwidth first.
        let copying = self.desks.values().filter_map(|desk| match &desk.chore {
            Some(Chore::Handoff(handoff)) if handoff.is_copying() => Some(handoff.invitation.reason),
            _ => None,
        });
        let most_urgent = copying.min();
        for key in self.keys() {
            while self.advance_chore(cx, local, ring, &key, most_urgent) {}
        }
        if cx.reached(self.next_sweep) {
            let mut desks = self.desks.iter_mut();
            let is_whole = |holding: &&mut Holding| holding.contents == Contents::Whole;
            if desks.any(|(key, desk)| {
                local
                    .holdings
                    .get_mut(key)
                    .filter(is_whole)
                    .is_some_and(|holding| desk.sweeper.step(cx, holding))
            }) {
                self.next_sweep = cx.now + SWEEP_PAUSE;
                cx.reached(self.next_sweep);
            }
        }
    }

    pub fn begin_leave(&mut self, cx: &mut Context, ring: &mut Ring) {
        if !ring.card.leaving {
            ring.update_card(cx, |card| card.leaving = true);
            self.last_progress = cx.now;
            for desk in self.desks.values_mut() {
                desk.chore.take_if(|chore| matches!(chore, Chore::Handoff(_)));
            }
        }
    }

    /// For a node that is leaving: whether it is time to go, and how it went.
    pub fn departure(&self, cx: &Context, local: &Local, ring: &Ring) -> Option<Stop> {
        let is_needed = |holding: &&Holding| {
            let is_seated = holding.view.arc_of(cx.me.peer.id).is_some();
            is_seated || holding.tenure.is_some() && holding.view.mentions(cx.me.peer.id)
        };
        let needed: Vec<&Holding> = local.holdings.iter().filter(is_needed).collect();
        let live = ring.contacts.live(cx);
        let has_heir = |holding: &&Holding| {
            let is_outside = |node| holding.view.arc_of(node).is_none();
            is_outside(cx.me.peer.id) || live.iter().any(|card| !card.leaving && is_outside(card.peer.id))
        };
        let patience = if needed.iter().any(has_heir) { LEAVE_PATIENCE } else { LONELY_LEAVE_PATIENCE };
        match needed.is_empty() {
            true => Some(Stop::HandedOver),
            false => (cx.now - self.last_progress > cx.tuning.probe_interval * patience)
                .then_some(Stop::NobodyToTakeOver),
        }
    }

    pub fn healthy_members(&self, cx: &Context, holding: &Holding) -> usize {
        self.desks.get(&holding.range.start).map_or(0, |desk| desk.healthy(cx).len())
    }

    pub fn copies(&self) -> Vec<CopyReport> {
        let copies = self.desks.values().filter_map(|desk| match &desk.chore {
            Some(Chore::Handoff(handoff)) => Some(handoff.report()),
            _ => None,
        });
        copies.collect()
    }

    fn keys(&self) -> Vec<Key> {
        self.desks.keys().cloned().collect()
    }

    fn open_desks(&mut self, cx: &Context, local: &Local) {
        let matters = |holding: &Holding| {
            holding.contents != Contents::Nothing || holding.view.arc_of(cx.me.peer.id).is_some()
        };
        self.desks.retain(|key, desk| desk.chore.is_some() || local.holdings.get(key).is_some_and(matters));
        for holding in local.holdings.iter().filter(|holding| matters(holding)) {
            self.desks.entry(holding.range.start.clone()).or_insert_with(|| Desk::new(cx.now));
        }
    }

    /// Returns whether a chore has ended, so that the next may start.
    fn advance_chore(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        ring: &Ring,
        key: &Key,
        most_urgent: Option<Reason>,
    ) -> bool {
        let Some(desk) = self.desks.get_mut(key) else { return false };
        if desk.chore.is_none() && cx.reached(desk.rest_until) {
            desk.chore = next_chore(cx, local, ring, key, desk, &self.lost);
        }
        let throttle = &mut self.throttle;
        let outbid = |rival| Err(rival);
        let polled = match &mut desk.chore {
            None => return false,
            Some(Chore::Change(change)) => change.advance(cx).map(outbid),
            Some(Chore::Merge(merge)) => merge.advance(cx, local, key, throttle).map_err(|_| None),
            Some(Chore::Level(levelling)) => levelling.advance(cx, local, key, throttle).map_err(|_| None),
            Some(Chore::Handoff(handoff)) if handoff.has_lapsed(cx) => Poll::Ready(Err(None)),
            Some(Chore::Handoff(handoff))
                if handoff.is_copying() && Some(handoff.invitation.reason) > most_urgent =>
            {
                Poll::Pending
            }
            Some(Chore::Handoff(handoff)) => {
                handoff.advance(cx, local, key, (&ring.card, desk.rival), throttle).map(outbid)
            }
        };
        let Poll::Ready(result) = polled else { return false };
        let was_merge = matches!(desk.chore.take(), Some(Chore::Merge(_)));
        desk.last_busy = cx.now;
        if let Err(rival) = result {
            desk.rival = desk.rival.max(rival.unwrap_or_default());
            desk.rest_until = cx.now + cx.tuning.probe_interval / 8 + cx.jitter(cx.tuning.probe_interval);
        } else if let Some(holding) = local.holdings.get(key).filter(|_| was_merge) {
            self.send_standings(cx, local, &holding.range);
        }
        true
    }

    fn measure_traffic(&mut self, cx: &Context, local: &mut Local) {
        let elapsed =
            (cx.now - std::mem::replace(&mut self.last_beat, cx.now)).max(cx.tuning.probe_interval / 2);
        for key in self.desks.keys() {
            if let Some(holding) = local.holdings.get_mut(key).filter(|holding| holding.is_serving(cx.me)) {
                holding.traffic.beat(elapsed);
            }
        }
    }
}

/// What a member owes its segment next, most pressing first.
fn next_chore(
    cx: &mut Context,
    local: &Local,
    ring: &Ring,
    key: &Key,
    desk: &Desk,
    lost: &BTreeSet<NodeId>,
) -> Option<Chore> {
    let holding = local.holdings.get(key)?;
    let view = &holding.view;
    let seat = view.member(cx.me.peer.id)?;
    let healthy = desk.healthy(cx);
    let is_stranded = |node: &NodeId| {
        let is_member = view.member(*node).is_some_and(|member| !member.is_lost());
        is_member || view.relievers_of(*node).any(|arc| !desk.is_complete(view.members[arc].peer.id))
    };
    let has_had_time = cx.now - desk.opened > 3 * cx.tuning.probe_interval;
    let is_short = has_had_time && healthy.len() < view.majority();
    // With a majority given up and nobody to take their seats at the time, the recovery is not over.
    let is_unfinished = view.members.iter().filter(|member| member.is_lost()).count() > view.slack();
    let stand_ins = if is_short { stand_ins(cx, ring, holding, lost) } else { Vec::new() };
    let wish = if is_short && (lost.iter().any(is_stranded) || is_unfinished && !stand_ins.is_empty()) {
        Wish::Recover { lost: lost.clone(), stand_ins }
    } else if !holding.is_intact() {
        Wish::Learn
    } else if seat.incarnation != cx.me.incarnation {
        Wish::Reseat
    } else if !holding.is_voter(cx.me) {
        return Some(Chore::Merge(Merge::begin(cx, holding)));
    } else {
        let others = healthy.into_iter().filter(|(from, _)| *from != cx.me).collect();
        return Levelling::begin(cx, holding, &local.replica, others).map(Chore::Level);
    };
    Change::begin(cx, &local.holdings, key, desk.rival, wish).map(Chore::Change)
}

/// Live nodes for the seats of lost members, as far as there are any.
fn stand_ins(
    cx: &mut Context,
    ring: &Ring,
    holding: &Holding,
    lost: &BTreeSet<NodeId>,
) -> Vec<(usize, Member)> {
    let mut view = (*holding.view).clone();
    let mut chosen = Vec::new();
    let is_given_up = |member: &Member| member.is_lost() || lost.contains(&member.peer.id);
    for arc in (0..view.members.len()).filter(|&arc| is_given_up(&holding.view.members[arc])) {
        let is_free = |node| !lost.contains(&node) && view.arc_of(node).is_none();
        let free = ring.contacts.live(cx).into_iter().filter(|card| !card.leaving && is_free(card.peer.id));
        if let Some(card) =
            free.min_by_key(|card| (Shortfall::with(&view, arc, &card.location), card.load.bytes))
        {
            view.members[arc] = Member::new(cx, card, Origin::Excused);
            chosen.push((arc, view.members[arc].clone()));
        }
    }
    chosen
}
