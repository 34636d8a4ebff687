//! Whose answers suffice for either phase of a change of view.
//!
//! The usual quorum is a majority of continuous members. Such a member has not restarted since the view seated it, or
//! can show that its disk has kept everything since, so it has forgotten no promise. It need not have caught up. Any other
//! member may be running on an old copy of its disk. With too few continuous members it therefore takes a roll call,
//! which is an answer from every member. That overlaps any earlier quorum in a majority of the disks, and only a minority
//! may be old.

use crate::types::NodeId;
use crate::wire::View;

/// A member's promise or acceptance.
#[derive(Clone, Copy, Debug)]
pub(super) struct AcceptorReply {
    pub node: NodeId,
    pub is_continuous: bool,
}

/// The answers must come from distinct members of `view`.
pub(super) fn is_quorum(view: &View, answers: &[AcceptorReply]) -> bool {
    let continuous = answers.iter().filter(|answer| answer.is_continuous).count();
    let has_answered = |node| answers.iter().any(|answer| answer.node == node);
    // Only a recovery can excuse a member from a roll call.
    continuous >= view.majority()
        || view.members.iter().all(|member| has_answered(member.peer.id) || member.is_lost())
}
