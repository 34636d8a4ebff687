//! Which copies get a node's bandwidth at present. The weakest groups get all of it first.

use crate::reconciler::Job;
use crate::wire::Reason;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopyPriority {
    most_urgent: Option<Reason>,
    /// A learner's seat has no vote, so its catch-up goes before any copy that is no repair.
    is_catching_up: bool,
}

impl CopyPriority {
    pub fn among<'a>(jobs: impl Iterator<Item = &'a Job> + Clone) -> Self {
        let reasons = jobs.clone().filter_map(|job| match job {
            Job::Handoff(handoff) if handoff.is_copying() => Some(handoff.invitation.reason),
            _ => None,
        });
        let is_catching_up = jobs.into_iter().any(|job| matches!(job, Job::CatchUp(it) if it.is_copying()));
        Self { most_urgent: reasons.min(), is_catching_up }
    }

    pub fn allows(self, reason: Reason) -> bool {
        Some(reason) <= self.most_urgent && (!self.is_catching_up || matches!(reason, Reason::Repair { .. }))
    }
}
