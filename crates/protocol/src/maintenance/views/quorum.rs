//! Whose answers suffice for either phase of a change of view.
//!
//! The usual quorum is a majority of voters. A voter has not restarted since it caught up, or can show that its
//! disk has kept everything since, so it has forgotten nothing. Any other member may be running on an old copy of its disk. With too few voters it therefore takes a
//! roll call, which is an answer from every member. That overlaps any earlier quorum in a majority of the disks,
//! and only a minority may be old.

use super::proposal::ViewProposal;
use crate::types::NodeId;
use crate::wire::View;

/// A member's promise or acceptance.
#[derive(Clone, Copy, Debug)]
pub(super) struct Answer {
    pub node: NodeId,
    pub is_voter: bool,
}

/// The answers must come from distinct members of `view`.
pub(super) fn is_quorum(view: &View, answers: &[Answer], proposal: &ViewProposal) -> bool {
    let voters = answers.iter().filter(|answer| answer.is_voter).count();
    voters >= view.majority() || is_roll_call(view, answers, proposal)
}

/// Only an operator can excuse a member from a roll call, in this proposal or in an earlier one.
fn is_roll_call(view: &View, answers: &[Answer], proposal: &ViewProposal) -> bool {
    view.members.iter().all(|member| {
        let has_answered = answers.iter().any(|answer| answer.node == member.peer.id);
        has_answered || member.is_lost() || proposal.gives_up(member.peer.id)
    })
}
