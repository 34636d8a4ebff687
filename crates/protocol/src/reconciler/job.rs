//! The jobs that a node does for a segment, one at a time, and the ways in which they end.

use crate::membership::{ViewChange, ViewChangeEnd};
use crate::transfer::{AntiEntropy, CatchUp, Handoff, Mending};

#[derive(Debug)]
pub(crate) enum Job {
    ViewChange(Box<ViewChange>),
    Mending(Mending),
    CatchUp(CatchUp),
    AntiEntropy(AntiEntropy),
    Handoff(Box<Handoff>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum JobEnd {
    /// A change of view has ended, by itself or as the last step of a handoff.
    ViewChange(ViewChangeEnd),
    CaughtUp,
    Synchronized,
    /// A source stopped answering or restarted, or the view moved on.
    TransferFailed,
    /// Nobody renewed a handoff's invitation.
    InvitationLapsed,
    /// A handoff has its copy, but the segment is pledged to a merge and may choose no view.
    Pledged,
}
