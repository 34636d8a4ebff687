//! What a node is doing about one segment, and what it has heard from the other members.
//! A desk lasts for one epoch. A new view cancels whatever was under way, except a handoff: views may change
//! more often than a copy takes.

use std::collections::BTreeMap;
use std::time::Duration;

use super::chore::Chore;
use super::handoff::Handoff;
use super::sweep::Sweeper;
use crate::config::Bug;
use crate::identity::{Incarnation, NodeId, Peer, Sender, Tenure};
use crate::ring::{Card, REST};
use crate::runtime::{Ballot, Context};
use crate::segment::{Holding, Joining, Standing, View};
use crate::time::{Instant, Timestamp};

/// In probe intervals: how long a standing says something about its sender's health.
const STANDING_LIFETIME: u32 = 4;
/// In probe intervals: how long a view lasts before its members may rest.
const WATCHFUL_FOR: u32 = 8;
const PIN_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Heard {
    at: Instant,
    from: Sender,
    standing: Standing,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub arc: usize,
    /// Of the member who is to be replaced.
    pub tenure: Tenure,
    pub candidate: Peer,
    /// The candidate's, when the offer was made.
    pub run: Option<Incarnation>,
    /// When it was made, or when its candidate last said that its copy advances.
    pub since: Instant,
}

/// What a roll call has shown of a segment's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Past {
    #[default]
    Undoubted,
    /// Too few disks have it, and waiting will not change that.
    Missing,
    /// An operator has said to go on with what there is.
    GivenUp,
}

#[derive(Debug, Default)]
pub(super) struct Desk {
    pub opened: Instant,
    /// When a chore last ended here.
    pub last_busy: Instant,
    pub chore: Option<Chore>,
    pub rest_until: Instant,
    pub rival: Ballot,
    pub offer: Option<Offer>,
    pub sweeper: Sweeper,
    pub past: Past,
    /// What this node's last standing said.
    pub is_resting: bool,
    heard: BTreeMap<NodeId, Heard>,
    /// When each member last sent a standing, in this epoch or an earlier one, or else when it was first expected to.
    last_heard: BTreeMap<NodeId, Instant>,
    /// Those who are copying from here, and the level beyond which sweeping would set them back.
    pins: BTreeMap<NodeId, (Instant, Timestamp)>,
}

impl Desk {
    pub fn new(now: Instant, view: &View) -> Self {
        let last_heard = view.peers().map(|peer| (peer.id, now)).collect();
        Self { opened: now, last_busy: now, last_heard, ..Self::default() }
    }

    /// Begins the epoch of the view that `holding` has just adopted, and keeps what a repair needs to go on.
    pub fn carry_over(&mut self, cx: &Context, holding: &Holding, card: &Card) {
        let view = &holding.view;
        let old = std::mem::replace(self, Self::new(cx.now, view));
        // If this node was out of touch itself, the others' silence says nothing about them.
        if old.healthy(cx).len() >= view.majority() {
            for (node, heard_at) in &mut self.last_heard {
                *heard_at = old.last_heard.get(node).copied().unwrap_or(cx.now);
            }
        }
        self.pins = old.pins;
        self.offer = old.offer.filter(|offer| {
            view.members[offer.arc].tenure == offer.tenure && view.arc_of(offer.candidate.id).is_none()
        });
        if let Some(Chore::Handoff(mut handoff)) = old.chore
            && handoff.carry_over(holding, card)
            && !cx.planted(Bug::RestartCopies)
        {
            self.chore = Some(Chore::Handoff(handoff));
        }
    }

    pub fn handoff(&self) -> Option<&Handoff> {
        match &self.chore {
            Some(Chore::Handoff(handoff)) => Some(handoff),
            _ => None,
        }
    }

    pub fn hear(&mut self, now: Instant, from: Sender, standing: Standing) {
        self.last_heard.insert(from.peer.id, now);
        self.heard.insert(from.peer.id, Heard { at: now, from, standing });
    }

    pub fn last_heard(&self, node: NodeId) -> Instant {
        self.last_heard.get(&node).copied().unwrap_or(self.opened)
    }

    /// Whether the member said lately that it votes.
    pub fn is_healthy(&self, cx: &Context, node: NodeId) -> bool {
        self.is_talking(cx, node) && self.has_voted(node) && !cx.detector.suspects(node)
    }

    pub fn is_talking(&self, cx: &Context, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| {
            let lifetime = STANDING_LIFETIME + if heard.standing.is_resting { REST } else { 0 };
            cx.now - heard.at < cx.tuning.probe_interval * lifetime
        })
    }

    pub fn hears_of_rest(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.standing.is_resting)
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.standing.voting)
    }

    pub fn healthy(&self, cx: &Context) -> Vec<(Sender, &Standing)> {
        let healthy = self.heard.values().filter(|heard| self.is_healthy(cx, heard.from.peer.id));
        healthy.map(|heard| (heard.from, &heard.standing)).collect()
    }

    pub fn all_healthy(&self, cx: &Context, view: &View) -> bool {
        view.peers().all(|peer| self.is_healthy(cx, peer.id))
    }

    pub fn hears_of_an_offer(&self, cx: &Context) -> bool {
        self.healthy(cx).iter().any(|(_, standing)| standing.is_offering)
    }

    /// Whether nothing is amiss or afoot, so that a seat may move for balance.
    pub fn is_calm(&self, cx: &Context, view: &View) -> bool {
        view.joining == Joining::No
            && self.all_healthy(cx, view)
            && !matches!(self.chore, Some(Chore::Change(_)))
    }

    /// Whether nobody is waiting for news of the segment.
    pub fn is_uneventful(&self, cx: &Context, view: &View) -> bool {
        cx.now - self.opened > cx.tuning.probe_interval * WATCHFUL_FOR
            && self.is_calm(cx, view)
            && self.pins.is_empty()
            && !self.hears_of_an_offer(cx)
    }

    /// Every member's standing in this epoch, if each was voting when it spoke.
    pub fn everyone(&self, view: &View) -> Option<Vec<&Standing>> {
        view.peers()
            .map(|peer| {
                self.heard.get(&peer.id).map(|heard| &heard.standing).filter(|standing| standing.voting)
            })
            .collect()
    }

    pub fn is_complete(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.standing.complete)
    }

    pub fn pin(&mut self, now: Instant, puller: NodeId, level: Timestamp) {
        self.pins.insert(puller, (now, level));
    }

    pub fn pinned_level(&mut self, now: Instant) -> Timestamp {
        self.pins.retain(|_, (at, _)| now - *at < PIN_LIFETIME);
        self.pins.values().map(|&(_, level)| level).fold(Timestamp::MAX, Timestamp::min)
    }
}
