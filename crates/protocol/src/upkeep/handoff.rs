//! A newcomer's way into a seat: it is invited, copies the bulk while the old view still serves, and
//! then proposes the view that names it. An invitation that is not renewed lapses, so a suspect who
//! turns out to be alive keeps its seat.

use std::sync::Arc;
use std::task::{Poll, ready};

use serde::{Deserialize, Serialize};

use super::change::{Change, Wish};
use super::intake::Intake;
use super::placement::fits;
use super::pull::Pull;
use crate::identity::{Peer, Sender, Tenure};
use crate::report::{CopyReport, Purpose};
use crate::ring::{Card, Load};
use crate::runtime::{Ballot, Context};
use crate::segment::{Holding, Member, Origin, View};
use crate::time::Instant;

/// In probe intervals.
pub(super) const INVITATION_LIFETIME: u32 = 5;

/// A seat that this node means to invite somebody to.
pub(super) struct Proposal<'a> {
    pub holding: &'a Holding,
    pub arc: usize,
    pub reason: Reason,
    pub ceiling: Option<Load>,
    pub to: Peer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub view: Arc<View>,
    pub arc: u8,
    pub reason: Reason,
    pub load: Load,
    /// Only for balance: the seat is to be declined if it would bring the newcomer's load above this.
    pub ceiling: Option<Load>,
    /// A voter to copy from.
    pub source: Sender,
}

/// Why a seat is on offer, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reason {
    Repair { healthy: u8 },
    Leave,
    Placement,
    Balance,
}

#[derive(Debug)]
pub(super) struct Handoff {
    pub invitation: Invitation,
    renewed: Instant,
    pull: Pull,
    change: Option<Change>,
}

impl Member {
    pub(super) fn new(cx: &mut Context, card: &Card, origin: Origin) -> Self {
        let tenure = Tenure(cx.rng.u64(..));
        Self {
            peer: card.peer,
            location: card.location.clone(),
            incarnation: card.incarnation,
            tenure,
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
    pub fn carry_over(&mut self, holding: &Holding, card: &Card) -> bool {
        let Invitation { view: old, arc, reason, source, .. } = &self.invitation;
        let (new, arc) = (&holding.view, usize::from(*arc));
        let source_in = |view: &View| view.member(source.peer.id).map(Member::as_predecessor);
        let is_needed_wherever_it_lands = matches!(reason, Reason::Repair { .. } | Reason::Leave);
        self.pull.ask_again();
        self.is_copying()
            && holding.is_intact()
            && new.range == old.range
            && new.members[arc].tenure == old.members[arc].tenure
            && source_in(new) == source_in(old)
            && new.arc_of(card.peer.id).is_none()
            && (is_needed_wherever_it_lands || fits(holding, arc, card))
    }

    /// Ready once the invitation has lapsed, which it cannot while the change of view is under way.
    pub fn poll_lapse(&self, cx: &mut Context) -> Poll<()> {
        if self.change.is_some() {
            return Poll::Pending;
        }
        cx.sleep_until(self.renewed + cx.tuning.probe_interval * INVITATION_LIFETIME)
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

    /// Ends like a [`Change`].
    pub fn advance(
        &mut self,
        cx: &mut Context,
        intake: &mut Intake,
        card: &Card,
        rival: Ballot,
    ) -> Poll<Option<Ballot>> {
        if self.change.is_none() && ready!(self.pull.advance(cx, intake)).is_ok() {
            let evicted = matches!(self.invitation.reason, Reason::Repair { .. });
            let wish = Wish::Replace {
                arc: self.invitation.arc.into(),
                newcomer: Member::new(cx, card, Origin::Excused),
                evicted,
            };
            self.change = Change::begin(cx, &intake.local.holdings, intake.key, rival, wish);
        }
        self.change.as_mut().map_or(Poll::Ready(None), |change| change.advance(cx))
    }
}
