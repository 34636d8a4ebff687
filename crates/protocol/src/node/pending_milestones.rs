//! Milestones that witnesses have missed, and are to be given when they are back.
//!
//! The disk that has passed such a milestone may be rolled back before then, so others remember to do it. They are the members
//! of its group, and each that gives a seat away hands all its pending milestones to the proposer. So a pending milestone lasts as long as the group.

use std::collections::{BTreeMap, BTreeSet};

use super::resignations::Resignations;
use super::witnesses::{ROTATION, locate};
use crate::io::Disk;
use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::{Change, NodeId, Peer, Sender, Table};
use crate::wire::{Message, Milestone, PendingMilestone};
use crate::witness::Lineage;

pub(super) const PENDING_MILESTONES_KEY: &[u8] = b"errands";
/// Those for dead witnesses are never done, so the oldest must go.
const MAX_PENDING: usize = 128;

#[derive(Debug)]
pub(super) struct PendingMilestones {
    /// There is one at most for each run, and the oldest is first.
    all: Vec<PendingMilestone>,
    is_saved: bool,
    /// The proposers that are to be given all of them at the next tick.
    heirs: BTreeSet<Peer>,
}

impl PendingMilestones {
    pub fn load(disk: &Disk) -> Self {
        Self {
            all: disk.load(Table::Meta, PENDING_MILESTONES_KEY).unwrap_or_default(),
            is_saved: true,
            heirs: BTreeSet::new(),
        }
    }

    /// A run's later pending milestone names all the witnesses that it still owes a milestone, so the earlier one is dropped.
    pub fn add(&mut self, pending: PendingMilestone) {
        let Milestone { run, count } = pending.trail.latest;
        if self.all.iter().any(|it| it.trail.latest.run == run && it.trail.latest.count >= count) {
            return;
        }
        self.all.retain(|it| it.trail.latest.run != run);
        self.all.insert(self.all.partition_point(|it| it.at <= pending.at), pending);
        self.all.drain(..self.all.len().saturating_sub(MAX_PENDING));
        self.is_saved = false;
    }

    pub fn hand_to(&mut self, proposer: Peer) {
        self.heirs.insert(proposer);
    }

    pub fn on_answer(&mut self, witness: NodeId, to: Sender, held: Milestone) {
        self.strike(|pending, node| {
            node == witness && pending.trail.latest.run == to.incarnation && !pending.trail.replaces(held)
        });
    }

    /// Tries the witnesses that have been heard, and one of the others.
    pub fn tick(&mut self, cx: &mut Context, ring: &Ring, resignations: &Resignations) {
        for heir in std::mem::take(&mut self.heirs).into_iter().filter(|_| !self.all.is_empty()) {
            cx.io.send(heir, Message::WitnessPendingMilestones(self.all.clone()));
        }
        let ticks = cx.witness_state.ticks;
        if !ticks.is_multiple_of(ROTATION) {
            return;
        }
        self.strike(|_, node| resignations.includes(node));
        if !std::mem::replace(&mut self.is_saved, true) {
            cx.io.disk.write(vec![Change::put(Table::Meta, PENDING_MILESTONES_KEY, &self.all)]);
            cx.io.disk.sync_soon(cx.io.now);
        }

        let mut by_witness = BTreeMap::<NodeId, Vec<(Peer, &PendingMilestone)>>::new();
        for pending in &self.all {
            pending.witnesses.iter().for_each(|&it| by_witness.entry(it.id).or_default().push((it, pending)));
        }
        let turn = (ticks / ROTATION) as usize % by_witness.len().max(Lineage::MAX_FORMER);
        let pause = cx.io.tuning.probe_interval * ROTATION as u32;
        for (index, (node, pending_milestones)) in by_witness.into_iter().enumerate() {
            if index == turn
                || node == cx.io.me.peer.id
                || cx.peers.detector.heard_within(cx.io.now, node, pause)
            {
                for (witness, PendingMilestone { of, trail, .. }) in pending_milestones {
                    let message = Message::WitnessPassedOnMilestone { of: *of, trail: trail.clone() };
                    cx.io.send(locate(cx, ring, witness), message);
                }
            }
        }
    }

    fn strike(&mut self, is_done: impl Fn(&PendingMilestone, NodeId) -> bool) {
        for pending in &mut self.all {
            let rest =
                Vec::from_iter(pending.witnesses.iter().copied().filter(|it| !is_done(pending, it.id)));
            self.is_saved &= rest.len() == pending.witnesses.len();
            pending.witnesses = rest;
        }
        self.all.retain(|pending| !pending.witnesses.is_empty());
    }
}
