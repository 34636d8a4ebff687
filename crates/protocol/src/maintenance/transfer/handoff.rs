//! A newcomer's way into a seat: it is invited, copies the bulk while the old view still serves, and
//! then proposes the view that names it. An invitation that is not renewed lapses, so a suspect who
//! turns out to be alive keeps its seat.

use std::task::{Poll, ready};

use super::destination::Destination;
use super::pull::Pull;
use crate::io::Io;
use crate::maintenance::placement::spread::fits;
use crate::maintenance::views::change::{ViewChange, ViewProposal};
use crate::quorum::Context;
use crate::replica::Replica;
use crate::types::{CopyReport, Instant, Peer, Purpose, ReplicaId};
use crate::wire::{Ballot, Invitation, Load, Member, NodeDescriptor, Origin, Reason, View};

/// In probe intervals.
pub(crate) const INVITATION_LIFETIME: u32 = 5;

/// A seat that this node means to invite somebody to.
pub(crate) struct SeatOffer<'a> {
    pub replica: &'a Replica,
    pub arc: usize,
    pub reason: Reason,
    pub ceiling: Option<Load>,
    pub to: Peer,
}

#[derive(Debug)]
pub(crate) struct Handoff {
    pub invitation: Invitation,
    renewed: Instant,
    pull: Pull,
    change: Option<ViewChange>,
}

impl Member {
    pub fn new(io: &mut Io, descriptor: &NodeDescriptor, origin: Origin) -> Self {
        let replica_id = ReplicaId(io.rng.u64(..));
        Self {
            peer: descriptor.peer,
            location: descriptor.location.clone(),
            incarnation: descriptor.incarnation,
            replica_id,
            origin,
        }
    }
}

impl Handoff {
    pub fn new(now: Instant, invitation: Invitation) -> Self {
        let mut pull = Pull::everything(invitation.source);
        pull.is_leisurely = invitation.reason == Reason::Balance;
        Self { pull, invitation, renewed: now, change: None }
    }

    pub fn has_advanced_since_renewal(&self) -> bool {
        self.pull.last_chunk_at >= self.renewed
    }

    pub fn renew(&mut self, now: Instant, reason: Reason) {
        (self.renewed, self.invitation.reason) = (now, reason);
        self.pull.is_leisurely = reason == Reason::Balance;
    }

    /// Whether the copy goes on under the segment's next view. The seat must still be the one that was offered, and
    /// the source still in the same tenure and run, so that its copy is the one that this began with. Whatever the
    /// copy misses, the merge makes up for.
    pub fn carry_over(&mut self, replica: &Replica, descriptor: &NodeDescriptor) -> bool {
        let Invitation { view: old, arc, reason, source, .. } = &self.invitation;
        let (new, arc) = (&replica.view, usize::from(*arc));
        let source_in = |view: &View| view.member(source.peer.id).map(Member::as_predecessor);
        let is_needed_wherever_it_lands = matches!(reason, Reason::Repair { .. } | Reason::Leave);
        self.pull.ask_again();
        self.is_copying()
            && replica.is_intact()
            && new.range == old.range
            && new.members[arc].replica_id == old.members[arc].replica_id
            && source_in(new) == source_in(old)
            && new.arc_of(descriptor.peer.id).is_none()
            && (is_needed_wherever_it_lands || fits(replica, arc, descriptor))
    }

    /// Ready once the invitation has lapsed, which it cannot while the change of view is under way.
    pub fn poll_lapse(&self, io: &mut Io) -> Poll<()> {
        if self.change.is_some() {
            return Poll::Pending;
        }
        io.sleep_until(self.renewed + io.tuning.probe_interval * INVITATION_LIFETIME)
    }

    pub fn is_copying(&self) -> bool {
        self.change.is_none()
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

    /// Ends like a [`ViewChange`].
    pub fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        descriptor: &NodeDescriptor,
        rival: Ballot,
    ) -> Poll<Option<Ballot>> {
        if self.change.is_none() && ready!(self.pull.advance(cx, destination)).is_ok() {
            let evicted = matches!(self.invitation.reason, Reason::Repair { .. });
            let proposal = ViewProposal::Replace {
                arc: self.invitation.arc.into(),
                newcomer: Member::new(&mut cx.io, descriptor, Origin::Excused),
                evicted,
            };
            self.change =
                ViewChange::begin(cx, &destination.server.replicas, destination.key, rival, proposal);
        }
        self.change.as_mut().map_or(Poll::Ready(None), |change| change.advance(cx))
    }
}
