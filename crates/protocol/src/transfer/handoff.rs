//! How a node takes over a seat: it is invited, copies the bulk while the old view still serves, and then proposes
//! the view that names it. The copy is only a head start, and the node catches up once it is seated.
//!
//! A thin member does the same in two parts. It takes the seat without any copy, and is later invited to that seat
//! again, to fill its copy and propose the view that calls it full.
//!
//! An invitation that is not renewed lapses, so a suspect that turns out to be alive keeps its seat. Each renewal names a
//! source, from which the copy goes on if its own is lost or crowded.

use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use super::pull::{Pull, may_outrun_a_copy};
use crate::io::Io;
use crate::membership::{ViewChange, ViewChangeEnd, ViewProposal, fits, newcomer};
use crate::quorum::Context;
use crate::replica::Replica;
use crate::types::{CopyReport, Instant, NodeId, Purpose, ReplicaId, Sender};
use crate::wire::{Ballot, Invitation, Message, NodeDescriptor, Origin, Reason, View};

/// So many small segments make one of the largest.
const SMALL_SEGMENTS: u64 = 8;

/// How long an invitation holds unless it is renewed.
pub(crate) fn invitation_lifetime(io: &Io) -> Duration {
    5 * io.tuning.probe_interval
}

/// A voter makes way only for a node whose lines to most of the group are sound. Only that node can tell.
pub(crate) fn is_too_risky(cx: &Context, invitation: &Invitation) -> bool {
    risks_voter_beside(invitation, |node| cx.peers.detector.loses_probes(node) || has_failed(cx, node))
}

/// Whether that is sure to last. After a mere outage the lines will have proved themselves within a few renewals.
pub(crate) fn is_hopeless(cx: &Context, invitation: &Invitation) -> bool {
    risks_voter_beside(invitation, |node| has_failed(cx, node))
        || is_too_risky(cx, invitation) && invitation.view.peers().any(|it| cx.peers.detector.is_lossy(it.id))
}

fn risks_voter_beside(invitation: &Invitation, is_unsound: impl Fn(NodeId) -> bool) -> bool {
    let Invitation { view, risks_voter, .. } = invitation;
    *risks_voter && view.peers().filter(|peer| is_unsound(peer.id)).count() > view.slack()
}

fn has_failed(cx: &Context, source: NodeId) -> bool {
    cx.peers.deliveries.failures.of(&cx.io, source) > 0
}

/// Lower is more urgent. A small copy of a very busy segment goes before all others, since it soon ends and many clients wait for it.
pub(crate) fn urgency(io: &Io, invitation: &Invitation) -> Option<Reason> {
    let Invitation { load, reason, .. } = *invitation;
    let is_small = load.size() < io.tuning.copy_bandwidth.max(io.tuning.max_segment_bytes / SMALL_SEGMENTS);
    let goes_first = reason != Reason::Balance && may_outrun_a_copy(io, load) && is_small;
    (!goes_first).then_some(reason)
}

#[derive(Debug)]
pub(crate) struct Handoff {
    pub invitation: Invitation,
    renewed: Instant,
    pull: Pull,
    has_copied: bool,
    /// Fetches what a very busy segment has got during the copy. Left to the catch-up, that would be compared with each source.
    second_pass: Option<Pull>,
    /// When to ask for the present view's pedigree.
    next_question: Instant,
    /// Begins when the copy is done.
    change: Option<ViewChange>,
}

#[derive(Debug)]
pub(crate) enum HandoffEnd {
    CopyFailed,
    /// The segment is pledged to a merge, and may choose no view.
    Pledged,
    ViewChange(ViewChangeEnd),
}

impl Handoff {
    pub fn new(now: Instant, invitation: Invitation) -> Self {
        Self {
            pull: Pull::everything(invitation.source),
            invitation,
            renewed: now,
            has_copied: false,
            second_pass: None,
            next_question: now,
            change: None,
        }
    }

    /// It may differ from the one that the invitation names.
    pub fn source(&self) -> Sender {
        self.pull.source
    }

    pub fn has_advanced_since(&self, cx: &Context, since: Instant) -> bool {
        self.second_pass.as_ref().unwrap_or(&self.pull).has_advanced_since(cx, since)
    }

    /// A change of view counts too. It has a timeout of its own.
    pub fn has_advanced_since_renewal(&self, cx: &Context) -> bool {
        !self.is_copying() || self.has_advanced_since(cx, self.renewed)
    }

    /// Whether the inviter should name another source than `named`. That has either asked for too long a pause, of which this
    /// much is left, or else it sends nothing.
    pub fn objection_to(&self, cx: &Context, named: NodeId) -> Option<Duration> {
        if self.has_copied {
            return None;
        }
        let is_sending = self.source().peer.id == named && self.has_advanced_since_renewal(cx);
        if has_failed(cx, named) && !is_sending {
            return Some(Duration::ZERO);
        }
        let (source, until) = self.pull.crowded.filter(|_| self.invitation.reason != Reason::Balance)?;
        (source == named && cx.io.now < until).then(|| until - cx.io.now)
    }

    /// A member that gives its seat away for balance must not slow a copy that the steward wants for a better reason.
    pub fn is_renewed_by(&self, other: &Invitation) -> bool {
        let own = &self.invitation;
        own.arc == other.arc
            && own.base.is_some() == other.base.is_some()
            && (other.reason != Reason::Balance || own.reason == Reason::Balance)
    }

    pub fn gives_way_to(&self, other: &Invitation) -> bool {
        self.is_copying() && other.base.is_none() && other.reason < self.invitation.reason
    }

    /// Goes on copying for another seat of the segment, since every seat needs the same data.
    pub fn redirect(&mut self, cx: &Context, invitation: Invitation) {
        self.invitation = invitation.clone();
        self.renew(cx, &invitation);
    }

    pub fn renew(&mut self, cx: &Context, invitation: &Invitation) {
        let strikes = |source: Sender| cx.peers.deliveries.failures.of(&cx.io, source.peer.id);
        let is_waiting = !self.has_copied && !self.has_advanced_since_renewal(cx);
        if is_waiting && strikes(invitation.source) < strikes(self.source()) && !self.pull.interrupt() {
            *self = Self::new(cx.io.now, invitation.clone());
        }
        self.renewed = cx.io.now;
        (self.invitation.reason, self.invitation.risks_voter) = (invitation.reason, invitation.risks_voter);
        self.pull.spare_source = (invitation.reason == Reason::Balance).then_some(invitation.source);
        if self.pull.is_interrupted() || self.pull.is_queueing() {
            self.pull.resume_from(invitation.source);
            self.invitation = invitation.clone();
        }
    }

    /// Whether the copy goes on under the segment's next view. The seat must still be the one that was offered. A source
    /// with another replica id or run is given up. The catch-up fetches whatever the copy misses.
    pub fn carry_over(&mut self, replica: &Replica, descriptor: &NodeDescriptor) -> bool {
        let Invitation { view: old, arc, reason, .. } = &self.invitation;
        let source = self.source();
        let new = &replica.view;
        let arc = usize::from(*arc);
        let source_in =
            |view: &View| view.member(source.peer.id).map(|seat| (seat.incarnation, seat.replica_id));
        let is_needed_wherever_it_lands = matches!(reason, Reason::Repair { .. } | Reason::Leave);
        self.pull.carry_over(new);
        self.pull.spare_source = None;
        self.second_pass = None;
        self.next_question = self.renewed;
        self.is_copying()
            && replica.is_intact()
            && new.range == old.range
            && is_still_on_offer(new, arc, old.members[arc].replica_id, descriptor.peer.id)
            && (source_in(new) == source_in(old) || self.pull.interrupt())
            && (is_needed_wherever_it_lands || fits(replica, arc, descriptor))
    }

    /// Ready once the invitation has lapsed, which it cannot while the change of view is under way.
    pub fn poll_lapse(&self, cx: &mut Context) -> Poll<()> {
        if self.change.is_some() {
            return Poll::Pending;
        }
        cx.io.sleep_until(self.renewed + invitation_lifetime(&cx.io) + cx.lateness_in(&self.invitation.view))
    }

    pub fn is_copying(&self) -> bool {
        self.change.is_none() && self.invitation.base.is_none()
    }

    pub fn report(&self) -> CopyReport {
        let Invitation { view, arc, reason, .. } = &self.invitation;
        let purpose = match reason {
            Reason::Repair { .. } => Purpose::Repair,
            Reason::Leave => Purpose::Leave,
            Reason::Placement => Purpose::Placement,
            Reason::Balance => Purpose::Balance,
        };
        CopyReport { start: view.range.start.clone(), arc: *arc, purpose }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        descriptor: &NodeDescriptor,
        rival: Ballot,
        pedigrees_from: &[NodeId],
    ) -> Poll<HandoffEnd> {
        if self.change.is_none() {
            if self.pull.is_interrupted()
                || self.is_copying()
                    && !self.has_copied
                    && ready!(self.pull.advance(cx, destination)).is_err()
            {
                return if self.pull.is_interrupted() {
                    Poll::Pending
                } else {
                    Poll::Ready(HandoffEnd::CopyFailed)
                };
            }
            let is_newcomer = self.is_copying() && self.invitation.view.arc_of(descriptor.peer.id).is_none();
            if !self.has_copied && is_newcomer && may_outrun_a_copy(&cx.io, self.invitation.load) {
                self.second_pass = Some(Pull::urgent(self.pull.source));
            }
            self.has_copied = true;
            // Like the copy it is only a head start, so it may fail.
            if let Some(pass) = &mut self.second_pass {
                _ = ready!(pass.advance(cx, destination));
                self.second_pass = None;
            }
            if is_newcomer && let Some(replica) = destination.server.replicas.get(destination.key) {
                ready!(self.poll_pedigree(cx, replica, pedigrees_from));
            }
            if is_too_risky(cx, &self.invitation) {
                return Poll::Pending;
            }
            destination.server.replicas.note_candidacy(
                &mut cx.io,
                &cx.witness_state.lineage,
                destination.key,
            );
            let proposal = self.proposal(&mut cx.io, descriptor);
            // An accepted proposal can be chosen at any later time, so not even a power cut may take that note back.
            self.change =
                ViewChange::begin(cx, &destination.server.replicas, destination.key, rival, proposal)
                    .map(|change| change.after_sync(&mut cx.io));
        }
        match &mut self.change {
            Some(change) => change.advance(cx).map(HandoffEnd::ViewChange),
            None => Poll::Ready(HandoffEnd::Pledged),
        }
    }

    /// The member that makes way may be the last to know some ancestors, however quickly the seats move. A repair does not wait.
    fn poll_pedigree(&mut self, cx: &mut Context, replica: &Replica, heard: &[NodeId]) -> Poll<()> {
        let incumbent = replica.view.members[usize::from(self.invitation.arc)].peer;
        let is_repair = matches!(self.invitation.reason, Reason::Repair { .. });
        if is_repair || replica.has_whole_pedigree || heard.contains(&incumbent.id) {
            return Poll::Ready(());
        }
        if cx.io.sleep_until(self.next_question).is_ready() {
            let incumbent = cx.peers.detector.locate(cx.io.now, incumbent);
            cx.io.send(incumbent, Message::AskViewPedigree(replica.segment()));
            self.next_question = cx.io.now + invitation_lifetime(&cx.io);
            cx.io.wake_at(self.next_question);
        }
        Poll::Pending
    }

    fn proposal(&self, io: &mut Io, descriptor: &NodeDescriptor) -> ViewProposal {
        let Invitation { view, arc, reason, base, risks_voter, .. } = &self.invitation;
        let arc = usize::from(*arc);
        let incumbent = &view.members[arc];
        if incumbent.peer.id == descriptor.peer.id {
            return ViewProposal::Fill { arc };
        }
        let mut newcomer = newcomer(io, descriptor, Origin::Excused);
        newcomer.thin = base.map(|base| incumbent.thin_successor(base, io.timestamp()));
        let is_by_choice = match reason {
            Reason::Repair { .. } => *risks_voter && view.is_holder(descriptor.peer.id),
            Reason::Placement => *risks_voter,
            Reason::Leave | Reason::Balance => true,
        };
        ViewProposal::Replace { arc, newcomer, reason: *reason, is_by_choice }
    }
}

/// Whether a copy by `candidate` is still of use under `view`. It was begun for the seat on `arc`, whose member then had
/// `replica_id`. A thin member that has taken the seat meanwhile needs relief just as much.
pub(crate) fn is_still_on_offer(view: &View, arc: usize, replica_id: ReplicaId, candidate: NodeId) -> bool {
    let seat = &view.members[arc];
    let is_same = seat.replica_id == replica_id;
    match view.arc_of(candidate) {
        None => is_same || seat.thin.is_some(),
        Some(own) => own == arc && is_same && seat.thin.is_some(),
    }
}
