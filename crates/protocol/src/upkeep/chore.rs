//! The one thing at a time that a node does about a segment: which comes next, and what follows its end.

use std::collections::BTreeSet;
use std::task::Poll;

use super::Upkeep;
use super::change::{Change, Wish};
use super::desk::{Desk, Past};
use super::handoff::{Handoff, Reason};
use super::intake::Intake;
use super::level::Levelling;
use super::merge::Merge;
use super::placement::Shortfall;
use crate::identity::NodeId;
use crate::keys::Key;
use crate::local::Local;
use crate::ring::Ring;
use crate::runtime::Context;
use crate::segment::{Holding, Member, Origin};

#[derive(Debug)]
pub(super) enum Chore {
    Change(Change),
    Merge(Merge),
    Level(Levelling),
    Handoff(Box<Handoff>),
}

impl Upkeep {
    /// Moves every chore along, and starts those that are due.
    pub(super) fn advance_chores(&mut self, cx: &mut Context, local: &mut Local, ring: &Ring) {
        // The weakest groups get all the bandwidth first.
        let copying = self.handoffs().filter(|handoff| handoff.is_copying());
        let most_urgent = copying.map(|handoff| handoff.invitation.reason).min();
        for key in self.keys() {
            while self.advance_chore(cx, local, ring, &key, most_urgent) {}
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
        if desk.chore.is_none() && cx.sleep_until(desk.rest_until).is_ready() {
            desk.chore = next_chore(cx, local, ring, key, desk, &self.lost);
        }
        let intake = &mut Intake { local, key, throttle: &mut self.downlink };
        // An error holds the ballot that won, if that is why the chore ended.
        let polled = match &mut desk.chore {
            None => return false,
            Some(Chore::Change(change)) => change.advance(cx).map(Err),
            Some(Chore::Merge(merge)) => merge.advance(cx, intake, &mut desk.past).map_err(|_| None),
            Some(Chore::Level(levelling)) => levelling.advance(cx, intake).map_err(|_| None),
            Some(Chore::Handoff(handoff)) if handoff.poll_lapse(cx).is_ready() => Poll::Ready(Err(None)),
            Some(Chore::Handoff(handoff))
                if handoff.is_copying() && Some(handoff.invitation.reason) > most_urgent =>
            {
                Poll::Pending
            }
            Some(Chore::Handoff(handoff)) => handoff.advance(cx, intake, &ring.card, desk.rival).map(Err),
        };
        let Poll::Ready(result) = polled else { return false };
        let was_merge = matches!(desk.chore.take(), Some(Chore::Merge(_)));
        desk.last_busy = cx.now;
        if let Err(rival) = result {
            desk.rival = desk.rival.max(rival.unwrap_or_default());
            desk.rest_until = cx.now + cx.tuning.probe_interval / 8 + cx.jitter(cx.tuning.probe_interval);
        } else if let Some(holding) = local.holdings.get(key).filter(|_| was_merge) {
            self.send_standings(cx, local, ring, &holding.range);
        }
        true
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
    let is_declared = lost.iter().any(is_stranded) || desk.past == Past::GivenUp;
    let wish = if is_short && (is_declared || is_unfinished && !stand_ins.is_empty()) {
        Wish::Recover { lost: lost.clone(), stand_ins }
    } else if !holding.is_intact() {
        Wish::Learn
    } else if seat.peer.address != cx.me.peer.address && !has_had_time {
        // The run at that address may be alive, and has been asked.
        return None;
    } else if seat.incarnation != cx.me.incarnation {
        Wish::Reseat
    } else if !holding.is_voter(cx.me) {
        return Some(Chore::Merge(Merge::begin(cx, holding)));
    } else {
        let others = healthy.into_iter().filter(|(from, _)| *from != cx.me).collect();
        return Levelling::begin(cx, holding, &local.replica, others, desk.is_resting).map(Chore::Level);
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
