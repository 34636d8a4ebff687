//! Decides when the proposer may hear that this node has accepted a view which replaces a member.
//!
//! That is once half of the witnesses outside the old view have a milestone from after the acceptance. A group must be
//! repaired although they are dead, but this node does not decide that alone. It asks the proposer and the other members
//! to pass the milestone on, and gives up on a witness only if they cannot get it onto that one's disk either.

use std::collections::{BTreeMap, BTreeSet};

use super::pending_milestones::PendingMilestones;
use super::witnesses::locate;
use crate::io::{Io, SYNCS_PER_PHASE};
use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::{NodeId, Peer};
use crate::wire::{Message, Milestone, PendingMilestone, WitnessObstacle};
use crate::witness::HeldAcceptance;

/// After so many ticks, others are asked to help although the witnesses do not seem dead yet.
const TICKS_ALONE: u64 = 2;
/// A witness whose disk has kept an acceptance waiting for so many ticks is as good as dead, although it answers probes.
const TICKS_FOR_SLOW_DISKS: u64 = 8;
/// After so many ticks, the proposer no longer waits for an acceptance.
const TICKS_TO_BE_WITNESSED: u64 = 20;

/// What a helper said when it had passed on the milestone with this count.
#[derive(Debug)]
struct HelperReport {
    count: u64,
    obstacles: Vec<(NodeId, WitnessObstacle)>,
}

/// The nodes that are asked to pass this one's milestones on.
#[derive(Debug, Default)]
pub(super) struct Helpers {
    /// The count that each has been given since the last tick.
    asked: BTreeMap<NodeId, u64>,
    attempts: BTreeMap<NodeId, HelperReport>,
}

impl Helpers {
    pub fn tick(&mut self, cx: &mut Context) {
        let overrun =
            cx.io.disk.overrun_of(SYNCS_PER_PHASE).div_duration_f32(cx.io.tuning.probe_interval) as u64;
        let witness_state = &mut cx.witness_state;
        witness_state
            .held_acceptances
            .retain(|held| witness_state.ticks < held.tick + TICKS_TO_BE_WITNESSED + overrun);
        self.asked.clear();
        if witness_state.held_acceptances.is_empty() {
            self.attempts.clear();
        }
    }

    pub fn on_out_of_reach(
        &mut self,
        from: NodeId,
        latest: Milestone,
        obstacles: Vec<(NodeId, WitnessObstacle)>,
    ) {
        self.attempts.insert(from, HelperReport { count: latest.count, obstacles });
    }

    /// Tells the proposers of the acceptances that need wait no longer.
    pub fn release_acceptances(
        &mut self,
        cx: &mut Context,
        ring: &mut Ring,
        pending_milestones: &mut PendingMilestones,
    ) {
        for held in std::mem::take(&mut cx.witness_state.held_acceptances) {
            if self.must_wait(cx, ring, &held) {
                cx.witness_state.held_acceptances.push(held);
            } else {
                leave_pending_milestone(cx, &held);
                pending_milestones.hand_to(held.caller.peer);
                let message = Message::Reply { call: held.caller.call, reply: held.reply };
                cx.io.send_after(held.write, held.caller.peer, message);
            }
        }
    }

    fn must_wait(&mut self, cx: &mut Context, ring: &mut Ring, held: &HeldAcceptance) -> bool {
        // The milestone is passed only at the end of the turn.
        if cx.witness_state.lineage.latest().count < held.count {
            return true;
        }
        let awaited = cx.witness_state.awaited_for(held);
        if awaited.is_empty() {
            return false;
        }
        let seem_dead = awaited.iter().all(|it| is_as_good_as_dead(cx, held, obstacle_to(cx, it.id)));
        if seem_dead || cx.witness_state.ticks >= held.tick + TICKS_ALONE {
            self.ask(cx, ring, held);
        }
        !(seem_dead && self.have_failed_too(cx, ring, held, &awaited))
    }

    /// The proposer is awaited even if it seems dead, since the acceptance is of no use unless the two hear each other.
    /// A member that keeps restarting is not, for none of its runs may last long enough to suspect anybody.
    fn have_failed_too(&self, cx: &Context, ring: &Ring, held: &HeldAcceptance, awaited: &[Peer]) -> bool {
        let has_failed = |attempt: &HelperReport| {
            let obstacle_to = |node| attempt.obstacles.iter().find(|it| it.0 == node).map(|it| it.1);
            attempt.count >= held.count
                && awaited.iter().all(|witness| is_as_good_as_dead(cx, held, obstacle_to(witness.id)))
        };
        let keeps_restarting = |node| ring.contacts.get(node).is_some_and(|it| it.keeps_restarting);
        let is_excused = |node| {
            node != held.caller.peer.id && (cx.peers.detector.suspects(node) || keeps_restarting(node))
        };
        let mut helpers = helpers_for(&cx.io, held).into_iter();
        helpers.all(|Peer { id, .. }| is_excused(id) || self.attempts.get(&id).is_some_and(has_failed))
    }

    fn ask(&mut self, cx: &mut Context, ring: &mut Ring, held: &HeldAcceptance) {
        let (latest, saved) = (cx.witness_state.lineage.latest(), cx.witness_state.saved);
        for helper in helpers_for(&cx.io, held) {
            if self.asked.get(&helper.id).is_some_and(|&count| count >= held.count) {
                continue;
            }
            self.asked.insert(helper.id, latest.count);
            let witness_state = &cx.witness_state;
            let unaware = witness_state
                .lineage
                .witnesses()
                .iter()
                .filter(|it| !witness_state.has_heard(it, latest.count));
            let to = unaware.map(|it| locate(cx, ring, it.peer)).collect();
            let trail = witness_state.lineage.trail();
            let helper = if helper == held.caller.peer { helper } else { locate(cx, ring, helper) };
            ring.watch(helper);
            cx.io.send_after(saved, helper, Message::WitnessPassOnMilestone { trail, to });
        }
    }
}

/// An old copy of this disk may list witnesses that seem dead now, or that have been dropped for that.
fn leave_pending_milestone(cx: &mut Context, held: &HeldAcceptance) {
    let witness_state = &cx.witness_state;
    let lineage = &witness_state.lineage;
    let unaware = lineage.witnesses().iter().filter(|it| !witness_state.has_heard(it, held.count));
    let unreached = unaware.map(|it| it.peer).filter(|peer| obstacle_to(cx, peer.id).is_some());
    let witnesses = Vec::from_iter(unreached.chain(lineage.former_witnesses()));
    if witnesses.is_empty() {
        return;
    }
    let (trail, saved) = (lineage.trail(), witness_state.saved);
    let pending = PendingMilestone { of: cx.io.me.peer, trail, witnesses, at: cx.io.timestamp() };
    for peer in helpers_for(&cx.io, held).into_iter().chain([pending.of]) {
        cx.io.send_after(saved, peer, Message::WitnessPendingMilestones(vec![pending.clone()]));
    }
}

/// Why this node cannot expect the witness to confirm a milestone, if that is so.
pub(super) fn obstacle_to(cx: &Context, witness: NodeId) -> Option<WitnessObstacle> {
    if cx.peers.detector.suspects(witness) {
        Some(WitnessObstacle::Silence)
    } else {
        cx.health_of(witness).has_slow_disk.then_some(WitnessObstacle::SlowDisk)
    }
}

fn is_as_good_as_dead(cx: &Context, held: &HeldAcceptance, obstacle: Option<WitnessObstacle>) -> bool {
    match obstacle {
        None => false,
        Some(WitnessObstacle::Silence) => true,
        Some(WitnessObstacle::SlowDisk) => cx.witness_state.ticks >= held.tick + TICKS_FOR_SLOW_DISKS,
    }
}

fn helpers_for(io: &Io, held: &HeldAcceptance) -> BTreeSet<Peer> {
    let proposer = held.caller.peer;
    let members = held.view.members.iter().filter(|it| !it.is_lost() && it.peer.id != proposer.id);
    let all = members.map(|member| member.peer).chain([proposer]);
    all.filter(|peer| peer.id != io.me.peer.id).collect()
}
