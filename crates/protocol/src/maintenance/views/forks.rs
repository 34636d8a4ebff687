//! Says which choices of a view are forks, at which a second line of views may begin.

use super::next_view::Promise;
use super::proposal::ViewProposal;
use crate::io::Io;
use crate::wire::{Epoch, Fork, ForkCause, Line, View};

/// Why the view that follows `view` is a fork, if it is one.
pub(super) fn fork_cause(
    io: &mut Io,
    view: &View,
    promises: &[Promise],
    proposal: &ViewProposal,
) -> Option<ForkCause> {
    if let ViewProposal::Prevail(ruling) = proposal {
        return Some(ForkCause::Ruling { overruled: ruling.overruled.clone() });
    }
    if promises.iter().filter(|(_, promise)| promise.is_continuous).count() >= view.majority() {
        return None;
    }
    let given_up =
        view.members.iter().filter(|member| !member.is_lost() && proposal.gives_up(member.peer.id));
    let members = Vec::from_iter(given_up.map(|member| member.peer.id));
    Some(match members.len() >= view.majority() {
        true => ForkCause::LostMajority { members, at: io.timestamp() },
        false => ForkCause::RollCall,
    })
}

pub(super) fn add_fork(io: &Io, next: &mut View, ended: Epoch, cause: ForkCause) {
    let range = next.range.clone();
    next.ancestry.line = Line(io.me.incarnation.0 as u32);
    next.ancestry.add(Fork { range, ended, began: next.epoch, proposer: io.me.incarnation, cause });
}
