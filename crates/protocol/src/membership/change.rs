//! Chooses a segment's next view, by one Paxos instance among the members of the present one.
//!
//! This file runs the two phases. `quorum.rs` says whose answers suffice, and `next_view.rs` what may be proposed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::descent::{promisers, record_descent};
use super::next_view::{Promise, next_views};
use super::proposal::ViewProposal;
use super::quorum::{AcceptorReply, is_quorum};
use super::summary::{seat_changes, view_name};
use super::vouching;
use super::vouching::Unvouched;
use crate::io::{Io, SYNCS_PER_PHASE, SyncTicket};
use crate::quorum::{Call, Context};
use crate::replica::Replicas;
use crate::types::transitions::{Transition, ViewCause};
use crate::types::{Bug, Event, Instant, Key, KeyRange, WitnessVerdict};
use crate::wire::{Attendance, Ballot, Merging, Message, Reason, Reply, Request, View, ViewPromise};

/// For each phase.
const TIMEOUT: Duration = Duration::from_secs(3);
/// For the acceptance of a view that replaces a member, which waits for the disks of witnesses too.
const WITNESSED_TIMEOUT: Duration = Duration::from_secs(9);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const LOOK_AT_DISK_AFTER: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(crate) struct ViewChange {
    /// The first key of the proposer's replica. The view's range may begin earlier, if part of it has moved on.
    key: Key,
    proposal: ViewProposal,
    ballot: Ballot,
    call: Call,
    phase: Phase,
    /// What is left of the view's range, if the proposer has adopted another view for a part of it.
    remainder: Option<KeyRange>,
    /// The write that must be durable before any member is asked to accept.
    rests_on: Option<SyncTicket>,
    /// An earlier proposal that was put to the members while their witnesses still had time to object.
    unannounced: Option<Vec<Arc<View>>>,
    deadline: Instant,
}

#[derive(Debug)]
enum Phase {
    Promising,
    /// The members' witnesses are about to confirm them. The same ballot is then asked for again, which takes no sync.
    AwaitingWitnesses(Instant),
    Accepting(Vec<Arc<View>>, ViewCause),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ViewChangeEnd {
    /// The next view has been chosen and sent to all whom it concerns. It may be an earlier proposer's.
    Chosen,
    /// A member has promised this higher ballot.
    Outbid(Ballot),
    /// The segment has a later view already.
    Superseded,
    TimedOut,
    /// Every member has promised, nothing had been accepted, and the rules do not allow the proposal.
    NothingToPropose,
    /// A roll call has had every answer, but the view may have ended without these disks knowing it.
    Unvouched(Unvouched),
    /// A member's reply belongs to neither phase.
    UnexpectedReply,
}

impl ViewChange {
    /// Starts phase 1 with a ballot above `rival`. Returns nothing while the segment is pledged to a merge, because
    /// its next view is then for its left neighbour to choose.
    pub fn begin(
        cx: &mut Context,
        replicas: &Replicas,
        key: &Key,
        rival: Ballot,
        proposal: ViewProposal,
    ) -> Option<Self> {
        let replica = replicas.get(key)?;
        let view = &replica.view;
        // A later view to the left proves that the pledge has lapsed. That view cannot descend from a
        // merged one, or a quorum would have sealed this epoch and the ballot below would fail.
        if let Merging::Pledged(epoch) = view.merging
            && replicas.below(&view.range.start).is_none_or(|left| left.view.epoch <= epoch)
        {
            return None;
        }
        let change = Self::ask(cx, view, &replica.range.start, rival.max(replica.promised()), proposal);
        let remainder = (!replica.is_intact()).then(|| replica.range.clone());
        Some(Self { remainder, ..change })
    }

    /// Any node may propose, whether it is a member or not. An outsider cannot tell that a pledge has lapsed, so this
    /// returns nothing for any view that has one.
    pub fn begin_as_outsider(
        cx: &mut Context,
        view: &Arc<View>,
        key: &Key,
        rival: Ballot,
        proposal: ViewProposal,
    ) -> Option<Self> {
        if let Merging::Pledged(_) = view.merging {
            return None;
        }
        Some(Self::ask(cx, view, key, rival, proposal))
    }

    fn ask(cx: &mut Context, view: &Arc<View>, key: &Key, rival: Ballot, proposal: ViewProposal) -> Self {
        let ballot = cx.io.ballot_above(rival);
        let call = Call::everyone(cx, view, key, Request::PromiseView { ballot });
        Self {
            key: key.clone(),
            proposal,
            ballot,
            call,
            phase: Phase::Promising,
            remainder: None,
            rests_on: None,
            unannounced: None,
            deadline: cx.io.now + TIMEOUT,
        }
    }

    /// Holds phase 2 back until all that this node has written so far is on its disk.
    pub fn after_sync(self, io: &mut Io) -> Self {
        io.disk.sync_by(io.now);
        Self { rests_on: io.disk.unsynced(), ..self }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<ViewChangeEnd> {
        if let Phase::AwaitingWitnesses(until) = self.phase {
            ready!(cx.io.sleep_until(until));
            let request = Request::PromiseView { ballot: self.ballot };
            self.call = Call::everyone(cx, self.call.view(), &self.key, request);
            self.phase = Phase::Promising;
            self.deadline = cx.io.now + TIMEOUT;
        }
        if self.call.poll(cx).is_err() {
            return Poll::Ready(ViewChangeEnd::Superseded);
        }
        // A new ballot needs all its syncs again, so with a fixed deadline very slow disks would never choose a view.
        let overrun = cx.overrun_in(self.call.view(), SYNCS_PER_PHASE);
        if cx.io.sleep_until(self.deadline + overrun).is_ready() {
            return Poll::Ready(ViewChangeEnd::TimedOut);
        }
        let mut answers = Vec::new();
        for answered in self.call.answers() {
            match answered.reply {
                Reply::PromisedView(ViewPromise { is_continuous, .. })
                | Reply::AcceptedView { is_continuous } => {
                    answers.push(AcceptorReply { node: answered.from.peer.id, is_continuous })
                }
                Reply::Outbid(rival) => return Poll::Ready(ViewChangeEnd::Outbid(rival)),
                _ => return Poll::Ready(ViewChangeEnd::UnexpectedReply),
            }
        }
        let view = self.call.view().clone();
        if !is_quorum(&view, &answers) {
            return Poll::Pending;
        }
        if let Phase::Accepting(chosen, cause) = &self.phase {
            if self.unannounced.is_some() {
                self.phase = Phase::AwaitingWitnesses(cx.io.now);
                return self.advance(cx);
            }
            announce(&mut cx.io, &view, chosen, *cause);
            return Poll::Ready(ViewChangeEnd::Chosen);
        }
        if let Err(unvouched) = vouching::check(&view, &self.promises()) {
            if unvouched.witnesses == Some(WitnessVerdict::Awaited)
                && matches!(self.proposal, ViewProposal::Reseat { .. })
                && cx.witness_state.has_just_begun()
            {
                // Its syncs fit into the wait. Nobody adopts it unless the members are vouched for afterwards.
                if unvouched.is_provisional
                    && self.unannounced.is_none()
                    && let Some(earlier) = self.earlier_proposal()
                {
                    self.unannounced = Some(earlier.clone());
                    return self.propose(cx, earlier, ViewCause::EarlierProposal);
                }
                self.phase = Phase::AwaitingWitnesses(cx.io.now + ASK_AGAIN_AFTER);
                return self.advance(cx);
            }
            return Poll::Ready(ViewChangeEnd::Unvouched(unvouched));
        }
        if let Some(chosen) = &self.unannounced {
            // An answer may have come from another run, with another disk.
            let is_kept = |(_, it): &Promise| it.accepted.as_ref().is_some_and(|(at, _)| *at == self.ballot);
            if !self.promises().iter().all(is_kept) {
                return Poll::Ready(ViewChangeEnd::UnexpectedReply);
            }
            cx.io.count(Event::RivalClaim);
            announce(&mut cx.io, &view, chosen, ViewCause::EarlierProposal);
            return Poll::Ready(ViewChangeEnd::Chosen);
        }
        if self.rests_on.is_some_and(|write| !cx.io.disk.is_synced(write)) {
            cx.io.wake_at(cx.io.now + LOOK_AT_DISK_AFTER);
            return Poll::Pending;
        }
        let Some((next, cause)) = self.views_to_propose(&mut cx.io) else {
            let may_hear_more = answers.len() < view.members.len();
            return if may_hear_more { Poll::Pending } else { Poll::Ready(ViewChangeEnd::NothingToPropose) };
        };
        self.propose(cx, next, cause)
    }

    fn propose(&mut self, cx: &mut Context, next: Vec<Arc<View>>, cause: ViewCause) -> Poll<ViewChangeEnd> {
        let view = self.call.view().clone();
        let request = Request::AcceptView { ballot: self.ballot, next: next.clone() };
        self.call = Call::everyone(cx, &view, &self.key, request);
        let replaces_a_member = next.iter().any(|next| next.replaces_a_member_of(&view));
        self.deadline = cx.io.now + if replaces_a_member { WITNESSED_TIMEOUT } else { TIMEOUT };
        self.phase = Phase::Accepting(next, cause);
        self.advance(cx)
    }

    fn earlier_proposal(&self) -> Option<Vec<Arc<View>>> {
        let accepted = self.promises().into_iter().filter_map(|(_, promise)| promise.accepted.as_ref());
        accepted.max_by_key(|(ballot, _)| *ballot).map(|(_, next)| next.clone())
    }

    /// Whatever was accepted in the highest ballot may have been chosen, so it goes before this node's own proposal.
    fn views_to_propose(&self, io: &mut Io) -> Option<(Vec<Arc<View>>, ViewCause)> {
        let promises = self.promises();
        if let Some(next) = self.earlier_proposal() {
            // A proposer may always stop. Collecting garbage, or tidying up, is not worth the group's majority.
            if matches!(
                self.proposal,
                ViewProposal::Suspend { .. } | ViewProposal::Vacate { .. } | ViewProposal::Finish
            ) && !next.iter().all(|next| keeps_a_majority(next, &promises))
            {
                return None;
            }
            io.count(Event::RivalClaim);
            return Some((next, ViewCause::EarlierProposal));
        }
        let mut next = next_views(self.call.view(), &promises, &self.proposal)?;
        let cause = cause_of(&self.proposal)?;
        // Nothing has been accepted, so the other part has gone to another line.
        if let (Some(remainder), [next]) = (&self.remainder, &mut next[..]) {
            next.range = remainder.clone();
        }
        if let Some(event) = event_of(cause) {
            io.count(event);
        }
        if next.iter().any(|view| !view.covers.listed.is_empty()) {
            note_reshaped_covers(io, self.call.view(), &mut next, cause);
        }
        let mut parents = vec![&**self.call.view()];
        if let ViewProposal::Merge(right) = &self.proposal {
            parents.push(right);
        }
        let promisers = promisers(self.call.view(), &promises, self.ballot, io.timestamp());
        next.iter_mut().for_each(|next| record_descent(next, &parents, promisers));
        Some((next.into_iter().map(Arc::new).collect(), cause))
    }

    fn promises(&self) -> Vec<Promise<'_>> {
        let promises = self.call.answers().filter_map(|answered| match &answered.reply {
            Reply::PromisedView(promise) => Some((answered.from, promise)),
            _ => None,
        });
        promises.collect()
    }
}

/// Whether enough of the voters that have promised would still vote in `next`.
fn keeps_a_majority(next: &View, promises: &[Promise]) -> bool {
    let stays = |(from, promise): &&Promise| {
        promise.voter
            && next.member(from.peer.id).is_some_and(|member| {
                member.incarnation == from.incarnation && member.attendance == Attendance::Present
            })
    };
    promises.iter().filter(stays).count() >= next.majority()
}

/// Counts a split or a merge under a cover, and spoils it if such a bug is planted.
fn note_reshaped_covers(io: &mut Io, old: &View, next: &mut [View], cause: ViewCause) {
    match cause {
        ViewCause::Split => io.count(Event::CoverSplit),
        ViewCause::Merge => io.count(Event::CoverMerged),
        _ => return,
    }
    for View { range, covers, .. } in next {
        if cause == ViewCause::Split && io.planted(Bug::SplitForgetsCover) {
            covers.retain(|cover| range.contains(&cover.root));
        }
        if cause == ViewCause::Merge && io.planted(Bug::MergeForgetsCover) {
            covers.retain(|cover| old.covers.listed.contains(cover));
        }
    }
}

/// Tells the old members and the new. This node, too, adopts the views only when that message reaches it.
fn announce(io: &mut Io, old: &View, chosen: &[Arc<View>], cause: ViewCause) {
    io.count(Event::ViewChosen);
    let mut concerned: BTreeSet<_> = old.peers().chain([io.me.peer]).collect();
    for next in chosen {
        concerned.extend(next.peers());
        io.log(Transition::ViewChosen { view: view_name(next), cause, changes: seat_changes(old, next) });
    }
    for peer in concerned {
        io.send(peer, Message::Views(chosen.to_vec()));
    }
}

/// Returns nothing for the proposals that never lead to a view of their own.
fn cause_of(proposal: &ViewProposal) -> Option<ViewCause> {
    Some(match proposal {
        ViewProposal::Learn | ViewProposal::Finish => return None,
        ViewProposal::Reseat { .. } => ViewCause::Restart,
        ViewProposal::Replace { newcomer, .. } if newcomer.thin.is_some() => ViewCause::ThinRepair,
        ViewProposal::Replace { reason: Reason::Repair { .. }, .. } | ViewProposal::Fill { .. } => {
            ViewCause::Repair
        }
        ViewProposal::Replace { reason: Reason::Leave, .. } => ViewCause::Leave,
        ViewProposal::Replace { reason: Reason::Placement, .. } => ViewCause::Placement,
        ViewProposal::Replace { reason: Reason::Balance, .. } => ViewCause::Balance,
        ViewProposal::Withdraw => ViewCause::Withdrawal,
        ViewProposal::Suspend { .. } => ViewCause::Suspension,
        ViewProposal::Vacate { .. } => ViewCause::Vacancy,
        ViewProposal::Split(_) => ViewCause::Split,
        ViewProposal::SetMerging(Merging::No) => ViewCause::MergeAbandoned,
        ViewProposal::SetMerging(_) => ViewCause::MergePrepared,
        ViewProposal::Merge(_) => ViewCause::Merge,
        ViewProposal::Cover(step) => step.cause(),
    })
}

fn event_of(cause: ViewCause) -> Option<Event> {
    match cause {
        ViewCause::Repair => Some(Event::SeatRepaired),
        ViewCause::ThinRepair => Some(Event::ThinSeated),
        ViewCause::Leave | ViewCause::Placement | ViewCause::Balance => Some(Event::SeatMoved),
        ViewCause::Vacancy => Some(Event::SeatVacated),
        ViewCause::Split => Some(Event::SegmentSplit),
        ViewCause::Merge => Some(Event::SegmentsMerged),
        ViewCause::CoverOpened => Some(Event::CoverOpened),
        ViewCause::CoverClosed => Some(Event::CoverClosed),
        ViewCause::CoverUnlisted => Some(Event::CoverUnlisted),
        _ => None,
    }
}
