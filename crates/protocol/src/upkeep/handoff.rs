//! A newcomer's way into a seat: it is invited, copies the bulk while the old view still serves, and
//! then proposes the view that names it. An invitation that is not renewed lapses, so a suspect who
//! turns out to be alive keeps its seat.

use std::sync::Arc;
use std::task::{Poll, ready};

use serde::{Deserialize, Serialize};

use super::change::{Change, Wish};
use super::pull::{Pull, Throttle};
use crate::identity::{Sender, Tenure};
use crate::keys::Key;
use crate::local::Local;
use crate::ring::Card;
use crate::runtime::{Ballot, Context};
use crate::segment::{Member, Origin, View};
use crate::time::Instant;

/// In probe intervals.
const INVITATION_LIFETIME: u32 = 5;
/// Nothing is at risk while a node is merely heavy, so such moves use only this part of the bandwidth.
const BALANCE_LEISURE: u32 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub view: Arc<View>,
    pub arc: u8,
    pub reason: Reason,
    /// A voter to copy from.
    pub source: Sender,
}

/// Why a seat is on offer, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reason {
    Repair {
        healthy: u8,
    },
    Leave,
    Placement,
    /// Only for a spare, or a neighbour on the arc who holds less than this.
    Balance {
        if_below_bytes: u64,
    },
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
        if matches!(invitation.reason, Reason::Balance { .. }) {
            pull.leisure = BALANCE_LEISURE;
        }
        Self { pull, invitation, renewed: now, change: None }
    }

    pub fn renew(&mut self, now: Instant, reason: Reason) {
        (self.renewed, self.invitation.reason) = (now, reason);
    }

    pub fn has_lapsed(&self, cx: &mut Context) -> bool {
        self.change.is_none() && cx.reached(self.renewed + cx.tuning.probe_interval * INVITATION_LIFETIME)
    }

    pub fn is_copying(&self) -> bool {
        self.change.is_none()
    }

    /// Ends like a [`Change`].
    pub fn advance(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        key: &Key,
        (card, rival): (&Card, Ballot),
        throttle: &mut Throttle,
    ) -> Poll<Option<Ballot>> {
        if self.change.is_none() && ready!(self.pull.advance(cx, local, key, throttle)).is_ok() {
            let evicted = matches!(self.invitation.reason, Reason::Repair { .. });
            let wish = Wish::Replace {
                arc: self.invitation.arc.into(),
                newcomer: Member::new(cx, card, Origin::Excused),
                evicted,
            };
            self.change = Change::begin(cx, &local.holdings, key, rival, wish);
        }
        self.change.as_mut().map_or(Poll::Ready(None), |change| change.advance(cx))
    }
}
