//! What a node is doing about one segment, and what it has heard from the other members.
//!
//! A reconciler lasts for one epoch. A new view cancels whichever job was under way, except a copy that somebody is
//! waiting for, because views may change more often than that takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::evictions::Evictions;
use super::job::Job;
use super::repair_record::RepairRecord;
use super::seat_offer::ThinOffer;
use super::settling::Settling;
use crate::io::Io;
use crate::membership::{Comparison, Rivals, view_name};
use crate::quorum::Context;
use crate::replica::{GarbageCollector, Replica};
use crate::ring::QUIESCENT_TICKS;
use crate::transfer::{Handoff, is_still_on_offer};
use crate::types::transitions::{Absence, OfferCause, Transition};
use crate::types::{
    Bug, Incarnation, Instant, Key, NodeId, Peer, ReplicaId, Sender, Timestamp, WitnessVerdict,
};
use crate::wire::{Attendance, Ballot, Heartbeat, Member, Merging, NodeDescriptor, View};

/// In probe intervals: how long a heartbeat says something about its sender's health.
const HEARTBEAT_LIFETIME: u32 = 4;
/// In probe intervals: how old a view must be before its segment may quiesce.
const WATCHFUL_FOR: u32 = 8;
/// How long a pin outlasts its peer's last pull.
const PIN_LIFETIME: Duration = Duration::from_secs(10);
/// No proposer that is still at work stays silent for so long.
const PROPOSAL_DROPPED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Heard {
    /// Until then it says something about its sender's health.
    expires: Instant,
    /// When the unbroken series of its sender's heartbeats began.
    since: Instant,
    from: Sender,
    heartbeat: Heartbeat,
}

/// A seat that this node has on offer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub arc: usize,
    /// The member that is to be replaced, and its replica id.
    pub member: Peer,
    pub replica_id: ReplicaId,
    pub candidate: Peer,
    /// The run of the candidate to which the offer was first made.
    pub run: Option<Incarnation>,
    pub cause: OfferCause,
    /// Whether the candidate was well then.
    pub was_well: bool,
    /// Whether it may decline merely because it would get more than its share.
    pub has_ceiling: bool,
    /// The member that it was last told to copy from.
    pub source: Sender,
    pub wait: Wait,
    /// When its invitation was last sent.
    pub renewed: Instant,
}

/// How long a candidate has been getting nowhere. Only the time in which it was invited counts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wait {
    pub began: Instant,
    /// The invitations, one at each tick, since it last said that it advances.
    pub fruitless: u32,
}

impl Wait {
    pub fn new(now: Instant) -> Self {
        Self { began: now, fruitless: 0 }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Reconciler {
    /// When this node began the epoch.
    pub opened: Instant,
    /// When a job last ended here.
    pub last_busy: Instant,
    pub job: Option<Job>,
    /// The earliest start of the next job.
    pub not_before: Instant,
    /// How many jobs in a row have timed out or lost their sources, although a majority was heard.
    pub failures: u32,
    /// The highest ballot that has beaten one of this node's.
    pub rival: Ballot,
    /// How often it has been outbid in this epoch.
    defeats: u32,
    /// Each seat that is being repaired has one, so that none waits for another's copy. Any other offer is made alone.
    pub offers: Vec<Offer>,
    /// The last offer to a new thin member.
    pub thin_offer: Option<(ThinOffer, Wait)>,
    /// The same for a holder that returns.
    pub return_offer: Option<(ThinOffer, Wait)>,
    pub evictions: Evictions,
    pub repair: RepairRecord,
    pub settling: Settling,
    pub collector: GarbageCollector,
    /// Whether a roll call has found most of the disks to be from before they held their seats. Waiting will not change that.
    pub is_outdated: bool,
    /// What the members' witnesses had said at this node's last roll call, if that was not enough.
    pub witness_verdict: Option<WitnessVerdict>,
    pub rivals: Rivals,
    pub comparison: Option<Comparison>,
    /// When this node first put off a later view, because a majority still seemed to stand in this one.
    pub surprised_at: Option<Instant>,
    /// When this node last asked for a later view that a heartbeat had named, and for which key.
    pub asked_for_view: BTreeMap<Key, Instant>,
    /// When it last sent the view to each node whose heartbeat had named an earlier one.
    pub sent_view: BTreeMap<NodeId, Instant>,
    /// The members that have sent what they have of the view's pedigree.
    pub pedigrees_from: Vec<NodeId>,
    /// Whether this node's last heartbeat said that the segment is quiescent.
    pub is_quiescent: bool,
    /// The last heartbeat in this epoch of each member, this node included, and of each holder of a thin seat.
    heard: BTreeMap<NodeId, Heard>,
    /// The nodes that have sent a heartbeat of a later epoch.
    moved_on: BTreeSet<NodeId>,
    /// When each member last sent a heartbeat, in this epoch or an earlier one, or else when it was first expected to.
    last_heard: BTreeMap<NodeId, Instant>,
    /// The members that the view does not let vote, since they have stayed away.
    absent: BTreeSet<NodeId>,
    /// The highest resolved timestamp that each full member has reported as a voter, in this epoch or an earlier one.
    vouched: BTreeMap<ReplicaId, Timestamp>,
    /// The nodes that are copying from here. Each has the time of its last pull, and the timestamp above which it
    /// still needs the tombstones.
    pins: BTreeMap<NodeId, (Instant, Timestamp)>,
}

impl Reconciler {
    pub fn new(now: Instant, view: &View) -> Self {
        let last_heard = view.peers().chain(view.holders()).map(|peer| (peer.id, now)).collect();
        let absent = view.members.iter().filter(|member| member.attendance != Attendance::Present);
        let absent = absent.map(|member| member.peer.id).collect();
        Self { opened: now, last_busy: now, last_heard, absent, ..Self::default() }
    }

    /// Begins the epoch of the view that `replica` has just adopted, and keeps what a repair needs to go on.
    pub fn carry_over(&mut self, cx: &mut Context, replica: &Replica, descriptor: &NodeDescriptor) {
        let view = &replica.view;
        let old = std::mem::replace(self, Self::new(cx.io.now, view));
        // If this node was out of touch itself, the others' silence says nothing about them.
        // An epoch that has lasted only a moment, as between the two halves of a split, does not show that it was.
        let was_brief = cx.io.now - old.opened < cx.io.tuning.probe_interval / 4;
        if was_brief || old.healthy(cx).len() >= view.majority() {
            for (node, heard_at) in &mut self.last_heard {
                *heard_at = old.last_heard.get(node).copied().unwrap_or(cx.io.now);
            }
        }
        // Some member has heard from those that may vote again, even if this one cannot, and would suspend them at once.
        for node in old.absent.difference(&self.absent) {
            self.last_heard.entry(*node).and_modify(|heard_at| *heard_at = cx.io.now);
        }
        self.evictions = old.evictions;
        self.evictions.note_view(&cx.io, view);
        let has_replaced = old.offers.iter().any(|offer| {
            offer.cause == OfferCause::Repair(Absence::Stuck) && view.arc_of(offer.member.id).is_none()
        });
        self.repair = old.repair;
        self.repair.note_view(view, has_replaced);
        self.pins = old.pins;
        self.vouched = old.vouched;
        self.vouched.retain(|id, _| view.members.iter().any(|member| member.replica_id == *id));
        for &Offer { arc, member, candidate, cause, .. } in &old.offers {
            log_eviction(&mut cx.io, view, arc, member, candidate, cause);
        }
        if let Some((ThinOffer { arc, member, to, cause, .. }, _)) = old.thin_offer {
            log_eviction(&mut cx.io, view, arc, member, to, cause);
        }
        self.offers = old.offers;
        self.offers.retain(|offer| is_still_on_offer(view, offer.arc, offer.replica_id, offer.candidate.id));
        self.return_offer = old.return_offer.filter(|(offer, _)| view.is_holder(offer.to.id));
        self.job = match old.job {
            _ if cx.io.planted(Bug::RestartCopies) => None,
            Some(Job::Handoff(mut handoff)) => {
                handoff.carry_over(replica, descriptor).then_some(Job::Handoff(handoff))
            }
            Some(Job::CatchUp(catch_up)) => catch_up.carry_over(&cx.io, replica).map(Job::CatchUp),
            Some(Job::AntiEntropy(job)) => job.carry_over(&cx.io, replica).map(Job::AntiEntropy),
            _ => None,
        };
    }

    /// For the upper half of a split, which is new: takes over how long the lower half has been waiting. Otherwise the
    /// tail of a listing would begin to wait anew at every split, and might never be repaired.
    pub fn split_off(&self, now: Instant, view: &View) -> Self {
        let (repair, evictions) = (self.repair.clone(), self.evictions.clone());
        let mut upper = Self { repair, evictions, return_offer: self.return_offer, ..Self::new(now, view) };
        for (node, heard_at) in &mut upper.last_heard {
            *heard_at = self.last_heard.get(node).copied().unwrap_or(now);
        }
        upper
    }

    /// Puts the next job off for a random while, so that rival proposers do not keep meeting.
    pub fn back_off(&mut self, io: &mut Io) {
        self.not_before = io.now + io.tuning.probe_interval / 8 + io.jitter(io.tuning.probe_interval);
    }

    /// A group without a majority may be waiting for this very job.
    pub fn stop_resting(&mut self, now: Instant) {
        if std::mem::take(&mut self.failures) > 1 {
            self.not_before = now;
        }
    }

    /// Leaves a rival proposer the time for its two phases, each of which may wait for two syncs. The other members' disks
    /// may be slower than this node's, so further defeats spread the attempts more widely.
    pub fn give_way(&mut self, io: &mut Io, rival: Ballot) {
        self.rival = self.rival.max(rival);
        self.back_off(io);
        self.not_before =
            self.not_before + two_phases(io) + io.jitter(io.tuning.probe_interval * self.defeats.min(4));
        self.defeats += 1;
    }

    /// After a power cut every member wants a new view, and one proposer gets it for all. Holds the next job back while
    /// another is at work, and returns whether it did. A rival that gets nowhere can do that only early in this run.
    pub fn defers_to_rival(cx: &mut Context, replica: &Replica) -> bool {
        let is_rival =
            replica.promised().proposer.0 != cx.io.me.incarnation && cx.witness_state.has_just_begun();
        let Some(asked_at) = replica.promised_at.filter(|_| is_rival) else { return false };
        cx.io.sleep_until(asked_at + two_phases(&cx.io) + cx.io.tuning.probe_interval / 2).is_pending()
    }

    /// Whether the member has accepted a proposal that its proposer has dropped. That may seat a run which is gone. So it is
    /// best finished while the group can spare a voter, and not by the next member that restarts.
    pub fn should_finish_proposal(&self, cx: &Context, replica: &Replica) -> bool {
        let silence = cx.io.now - replica.promised_at.unwrap_or(self.opened);
        let is_gone = |proposer: &Member| {
            cx.peers.detector.suspects(proposer.peer.id) || cx.peers.detector.last_heard_another_run(proposer)
        };
        replica.accepted_ballot().is_some()
            && (silence > PROPOSAL_DROPPED_AFTER
                || self.silent_proposer(&cx.io, replica).is_some_and(is_gone))
            && !matches!(replica.view.merging, Merging::Pledged(_))
            && self.all_healthy(cx, &replica.view)
    }

    /// The run that last asked for a promise, if the accepted proposal would seat it and it has been silent for a while.
    pub fn silent_proposer<'a>(&self, io: &Io, replica: &'a Replica) -> Option<&'a Member> {
        let is_silent = io.now - replica.promised_at.unwrap_or(self.opened) > io.tuning.probe_interval;
        let mut seated = replica.accepted_views().flat_map(|next| &next.members);
        seated.find(|member| is_silent && member.incarnation == replica.promised().proposer.0)
    }

    pub fn offer_for(&self, arc: usize) -> Option<&Offer> {
        self.offers.iter().find(|offer| offer.arc == arc)
    }

    pub fn offer_because_of(&self, cause: OfferCause) -> Option<&Offer> {
        self.offers.iter().find(|offer| offer.cause == cause)
    }

    /// The waits of all the offers that are out to `node`.
    pub fn waits_for(&mut self, node: NodeId) -> impl Iterator<Item = &mut Wait> {
        let offers = self.offers.iter_mut().map(|offer| (offer.candidate, &mut offer.wait));
        let thin =
            self.thin_offer.iter_mut().chain(&mut self.return_offer).map(|(offer, wait)| (offer.to, wait));
        offers.chain(thin).filter(move |(to, _)| to.id == node).map(|(_, wait)| wait)
    }

    pub fn handoff(&self) -> Option<&Handoff> {
        match &self.job {
            Some(Job::Handoff(handoff)) => Some(handoff),
            _ => None,
        }
    }

    pub fn hear(&mut self, cx: &Context, view: &View, from: Sender, heartbeat: Heartbeat) {
        let now = cx.io.now;
        if let Some(member) = view.member(from.peer.id)
            && heartbeat.voting
            && member.thin.is_none()
        {
            let vouched = self.vouched.entry(member.replica_id).or_default();
            *vouched = heartbeat.watermarks.resolved_ts.max(*vouched);
        }
        self.repair.hear(now, from.peer.id, heartbeat.is_stalled && view.member(from.peer.id).is_some());
        self.last_heard.insert(from.peer.id, now);
        let ticks = if heartbeat.is_quiescent { QUIESCENT_TICKS } else { 0 };
        let expires = now
            + cx.io.tuning.probe_interval * (HEARTBEAT_LIFETIME + ticks)
            + cx.peers.detector.tick_overrun_of(from.peer.id)
            // The next one waits for its sender's sync, which may find another under way.
            + 2 * cx.peers.detector.sync_overrun_of(from.peer.id);
        let since = self.talking_since(cx, from.peer.id).unwrap_or(now);
        self.heard.insert(from.peer.id, Heard { expires, since, from, heartbeat });
    }

    /// The member has been heard from in a later view.
    pub fn note_moved_on(&mut self, node: NodeId) {
        self.moved_on.insert(node);
    }

    /// Whether a majority has lately voted in `view`, and is not known to have left it.
    pub fn is_standing(&self, cx: &Context, view: &View) -> bool {
        let stands = |peer: &Peer| self.is_healthy(cx, peer.id) && !self.moved_on.contains(&peer.id);
        view.peers().filter(stands).count() >= view.majority()
    }

    /// The base for a thin member on `arc`: the highest timestamp that a majority of the seats have resolved without
    /// that one. A member that has fallen silent since still counts, for its successor inherits what it had. Thin members
    /// do not, so a majority of the seats stays full.
    pub fn base_for(&self, io: &Io, view: &View, arc: usize) -> Option<Timestamp> {
        let others = view.members.iter().filter(|member| member.peer != view.members[arc].peer);
        let mut vouched: Vec<_> =
            others.filter_map(|member| self.vouched.get(&member.replica_id).copied()).collect();
        vouched.sort_by_key(|&resolved_ts| std::cmp::Reverse(resolved_ts));
        let needed = if io.planted(Bug::BaseWithoutMajority) { 1 } else { view.majority() };
        vouched.get(needed - 1).copied()
    }

    pub fn last_heard(&self, node: NodeId) -> Instant {
        self.last_heard.get(&node).copied().unwrap_or(self.opened)
    }

    pub fn is_healthy(&self, cx: &Context, node: NodeId) -> bool {
        self.is_voting(cx, node) && !cx.peers.detector.suspects(node)
    }

    /// Whether the member has lately said that it votes, and is not known to be silent. It may be suspected.
    pub fn is_voting(&self, cx: &Context, node: NodeId) -> bool {
        self.is_talking(cx, node)
            && self.has_voted(node)
            && cx.peers.detector.silent_for(cx.io.now, node).is_none()
    }

    pub fn is_talking(&self, cx: &Context, node: NodeId) -> bool {
        let io = &cx.io;
        self.heard.get(&node).is_some_and(|heard| {
            let due = heard.expires + io.disk.overrun_of(2);
            io.now < due || io.now < due + cx.lateness_of(node)
        })
    }

    pub fn talking_since(&self, cx: &Context, node: NodeId) -> Option<Instant> {
        self.heard.get(&node).filter(|_| self.is_talking(cx, node)).map(|heard| heard.since)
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

    /// Whether every member is healthy and full and no change is under way, so that a seat may move for balance.
    pub fn is_calm(&self, cx: &Context, view: &View) -> bool {
        view.merging == Merging::No
            && !view.has_thin_seat()
            && self.all_healthy(cx, view)
            && !matches!(self.job, Some(Job::ViewChange(_)))
    }

    /// Whether nobody is waiting for news of the segment, so that it may quiesce.
    pub fn is_uneventful(&self, cx: &Context, view: &View) -> bool {
        cx.io.now - self.opened > cx.io.tuning.probe_interval * WATCHFUL_FOR
            && self.is_calm(cx, view)
            && self.pins.is_empty()
            && !self.hears_of_an_offer(cx)
    }

    /// Every member's last heartbeat in this epoch, if each of them was a voter when it sent it.
    pub fn everyone(&self, view: &View) -> Option<Vec<&Heartbeat>> {
        self.voters_among(view, |_| true)
    }

    /// The same for the members that `counts` picks.
    pub fn voters_among(&self, view: &View, counts: impl Fn(&Member) -> bool) -> Option<Vec<&Heartbeat>> {
        view.members
            .iter()
            .filter(|member| counts(member))
            .map(|member| {
                self.heard
                    .get(&member.peer.id)
                    .map(|heard| &heard.heartbeat)
                    .filter(|heartbeat| heartbeat.voting)
            })
            .collect()
    }

    pub fn is_complete(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.heartbeat.complete)
    }

    pub fn pin(&mut self, now: Instant, puller: NodeId, resolved_ts: Timestamp) {
        self.pins.insert(puller, (now, resolved_ts));
    }

    pub fn renew_pin(&mut self, now: Instant, puller: NodeId) {
        self.pins.entry(puller).and_modify(|(at, _)| *at = now);
    }

    /// The highest resolved timestamp that this node may report. Reporting more would let the group collect
    /// tombstones that a copy still needs.
    pub fn pinned_resolved_ts(&mut self, now: Instant) -> Timestamp {
        self.pins.retain(|_, (at, _)| now - *at < PIN_LIFETIME);
        self.pins.values().map(|&(_, resolved_ts)| resolved_ts).fold(Timestamp::MAX, Timestamp::min)
    }
}

/// How long the syncs of a change of view take on disks like this node's.
fn two_phases(io: &Io) -> Duration {
    4 * io.disk.sync_time()
}

/// Logs an offer that `view` shows to have been taken up, if it has evicted `member`.
fn log_eviction(io: &mut Io, view: &View, arc: usize, member: Peer, newcomer: Peer, cause: OfferCause) {
    if let OfferCause::Repair(absence) | OfferCause::Thin(absence) = cause
        && view.members[arc].peer.id == newcomer.id
    {
        io.log(Transition::MemberEvicted { view: view_name(view), member, newcomer, absence });
    }
}
