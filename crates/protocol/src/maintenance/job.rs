//! The jobs that a node does for a segment, one at a time, and the ways in which they end.

use super::transfer::anti_entropy::AntiEntropy;
use super::transfer::catch_up::CatchUp;
use super::transfer::handoff::Handoff;
use super::transfer::mending::Mending;
use super::views::change::{ViewChange, ViewChangeEnd};

#[derive(Debug)]
pub(super) enum Job {
    ViewChange(Box<ViewChange>),
    Mending(Mending),
    CatchUp(CatchUp),
    AntiEntropy(AntiEntropy),
    Handoff(Box<Handoff>),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum JobEnd {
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
