//! What a node is doing about one segment, and what it has heard from the other members.
//! A desk lasts for one epoch. A new view cancels whatever was under way, except a handoff: views may change
//! more often than a copy takes.

use std::collections::BTreeMap;
use std::time::Duration;

use super::job::Job;
use crate::io::Io;
use crate::maintenance::transfer::catch_up::PastStatus;
use crate::maintenance::transfer::handoff::Handoff;
use crate::quorum::Context;
use crate::replica::{GarbageCollector, Replica};
use crate::ring::QUIESCENT_TICKS;
use crate::types::{Bug, Incarnation, Instant, NodeId, Peer, ReplicaId, Sender, Timestamp};
use crate::wire::{Ballot, Heartbeat, Merging, NodeDescriptor, View};

/// In probe intervals: how long a standing says something about its sender's health.
const HEARTBEAT_LIFETIME: u32 = 4;
/// In probe intervals: how long a view lasts before its members may rest.
const WATCHFUL_FOR: u32 = 8;
const PIN_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Heard {
    at: Instant,
    from: Sender,
    heartbeat: Heartbeat,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub arc: usize,
    /// Of the member who is to be replaced.
    pub replica_id: ReplicaId,
    pub candidate: Peer,
    /// The candidate's, when the offer was made.
    pub run: Option<Incarnation>,
    /// When it was made, or when its candidate last said that its copy advances.
    pub since: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Reconciler {
    pub opened: Instant,
    /// When a chore last ended here.
    pub last_busy: Instant,
    pub job: Option<Job>,
    pub not_before: Instant,
    pub rival: Ballot,
    pub offer: Option<Offer>,
    pub collector: GarbageCollector,
    pub past: PastStatus,
    /// What this node's last standing said.
    pub is_quiescent: bool,
    heard: BTreeMap<NodeId, Heard>,
    /// When each member last sent a standing, in this epoch or an earlier one, or else when it was first expected to.
    last_heard: BTreeMap<NodeId, Instant>,
    /// Those who are copying from here, and the level beyond which sweeping would set them back.
    pins: BTreeMap<NodeId, (Instant, Timestamp)>,
}

impl Reconciler {
    pub fn new(now: Instant, view: &View) -> Self {
        let last_heard = view.peers().map(|peer| (peer.id, now)).collect();
        Self { opened: now, last_busy: now, last_heard, ..Self::default() }
    }

    /// Begins the epoch of the view that `replica` has just adopted, and keeps what a repair needs to go on.
    pub fn carry_over(&mut self, cx: &Context, replica: &Replica, descriptor: &NodeDescriptor) {
        let view = &replica.view;
        let old = std::mem::replace(self, Self::new(cx.io.now, view));
        // If this node was out of touch itself, the others' silence says nothing about them.
        if old.healthy(cx).len() >= view.majority() {
            for (node, heard_at) in &mut self.last_heard {
                *heard_at = old.last_heard.get(node).copied().unwrap_or(cx.io.now);
            }
        }
        self.pins = old.pins;
        self.offer = old.offer.filter(|offer| {
            view.members[offer.arc].replica_id == offer.replica_id
                && view.arc_of(offer.candidate.id).is_none()
        });
        if let Some(Job::Handoff(mut handoff)) = old.job
            && handoff.carry_over(replica, descriptor)
            && !cx.io.planted(Bug::RestartCopies)
        {
            self.job = Some(Job::Handoff(handoff));
        }
    }

    pub fn handoff(&self) -> Option<&Handoff> {
        match &self.job {
            Some(Job::Handoff(handoff)) => Some(handoff),
            _ => None,
        }
    }

    pub fn hear(&mut self, now: Instant, from: Sender, heartbeat: Heartbeat) {
        self.last_heard.insert(from.peer.id, now);
        self.heard.insert(from.peer.id, Heard { at: now, from, heartbeat });
    }

    pub fn last_heard(&self, node: NodeId) -> Instant {
        self.last_heard.get(&node).copied().unwrap_or(self.opened)
    }

    /// Whether the member said lately that it votes.
    pub fn is_healthy(&self, cx: &Context, node: NodeId) -> bool {
        self.is_talking(&cx.io, node) && self.has_voted(node) && !cx.peers.detector.suspects(node)
    }

    pub fn is_talking(&self, io: &Io, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| {
            let lifetime =
                HEARTBEAT_LIFETIME + if heard.heartbeat.is_quiescent { QUIESCENT_TICKS } else { 0 };
            io.now - heard.at < io.tuning.probe_interval * lifetime
        })
    }

    pub fn hears_of_quiescence(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.heartbeat.is_quiescent)
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.heartbeat.voting)
    }

    pub fn healthy(&self, cx: &Context) -> Vec<(Sender, &Heartbeat)> {
        let healthy = self.heard.values().filter(|heard| self.is_healthy(cx, heard.from.peer.id));
        healthy.map(|heard| (heard.from, &heard.heartbeat)).collect()
    }

    pub fn all_healthy(&self, cx: &Context, view: &View) -> bool {
        view.peers().all(|peer| self.is_healthy(cx, peer.id))
    }

    pub fn hears_of_an_offer(&self, cx: &Context) -> bool {
        self.healthy(cx).iter().any(|(_, heartbeat)| heartbeat.is_offering)
    }

    /// Whether nothing is amiss or afoot, so that a seat may move for balance.
    pub fn is_calm(&self, cx: &Context, view: &View) -> bool {
        view.merging == Merging::No
            && self.all_healthy(cx, view)
            && !matches!(self.job, Some(Job::ViewChange(_)))
    }

    /// Whether nobody is waiting for news of the segment.
    pub fn is_uneventful(&self, cx: &Context, view: &View) -> bool {
        cx.io.now - self.opened > cx.io.tuning.probe_interval * WATCHFUL_FOR
            && self.is_calm(cx, view)
            && self.pins.is_empty()
            && !self.hears_of_an_offer(cx)
    }

    /// Every member's standing in this epoch, if each was voting when it spoke.
    pub fn everyone(&self, view: &View) -> Option<Vec<&Heartbeat>> {
        view.peers()
            .map(|peer| {
                self.heard.get(&peer.id).map(|heard| &heard.heartbeat).filter(|heartbeat| heartbeat.voting)
            })
            .collect()
    }

    pub fn is_complete(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.heartbeat.complete)
    }

    pub fn pin(&mut self, now: Instant, puller: NodeId, resolved_ts: Timestamp) {
        self.pins.insert(puller, (now, resolved_ts));
    }

    pub fn pinned_resolved_ts(&mut self, now: Instant) -> Timestamp {
        self.pins.retain(|_, (at, _)| now - *at < PIN_LIFETIME);
        self.pins.values().map(|&(_, resolved_ts)| resolved_ts).fold(Timestamp::MAX, Timestamp::min)
    }
}
