//! The one thing at a time that a node does about a segment.

use crate::maintenance::transfer::anti_entropy::AntiEntropy;
use crate::maintenance::transfer::catch_up::CatchUp;
use crate::maintenance::transfer::handoff::Handoff;
use crate::maintenance::views::change::ViewChange;

#[derive(Debug)]
pub(super) enum Job {
    ViewChange(Box<ViewChange>),
    CatchUp(CatchUp),
    AntiEntropy(AntiEntropy),
    Handoff(Box<Handoff>),
}
