//! Which copies get a node's bandwidth at present. The weakest groups get all of it first.

use crate::io::Io;
use crate::quorum::Context;
use crate::reconciler::Job;
use crate::transfer::urgency;
use crate::wire::{Invitation, Reason};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopyPriority {
    most_urgent: Option<Option<Reason>>,
    /// A learner's seat has no vote, so its catch-up goes before any copy that is no repair.
    is_catching_up: bool,
    /// Even the slowest copies cost clients much while links are full, and balance cures no overload that most nodes share.
    balance_waits: bool,
}

impl CopyPriority {
    pub fn among<'a>(cx: &Context, jobs: impl Iterator<Item = &'a Job> + Clone) -> Self {
        let io = &cx.io;
        let reasons = jobs.clone().filter_map(|job| match job {
            Job::Handoff(handoff) if handoff.is_copying() => Some(urgency(io, &handoff.invitation)),
            _ => None,
        });
        let is_catching_up = jobs.into_iter().any(|job| matches!(job, Job::CatchUp(it) if it.is_copying()));
        Self { most_urgent: reasons.min(), is_catching_up, balance_waits: cx.flow.shares_full_links(io.now) }
    }

    pub fn allows(self, io: &Io, invitation: &Invitation) -> bool {
        let urgency = urgency(io, invitation);
        // A bulk load cannot do without its moves.
        let can_wait = urgency == Some(Reason::Balance) && invitation.expected.is_empty();
        !(can_wait && self.balance_waits)
            && Some(urgency) <= self.most_urgent
            && (!self.is_catching_up || urgency < Some(Reason::Leave))
    }
}
