//! The rules that derive a segment's next view from the present one, the members' promises and a proposal.
//!
//! Most of the care goes into each member's [`Origin`], which says where a learner can find what its seat may have
//! voted for. An origin that claims too much would let a member vote without an acknowledged write.

use super::proposal::ViewProposal;
use super::spread::Shortfall;
use crate::types::{Key, KeyRange, ReplicaId, Sender};
use crate::wire::{Attendance, Covers, Member, Merging, Origin, Reason, View, ViewPromise};

/// A promise, and the run of the member that made it.
pub(super) type Promise<'a> = (Sender, &'a ViewPromise);

/// Returns the view that follows `view`, or two views after a split. The promises must be a quorum.
///
/// Returns nothing if these promises do not allow the proposal, although further ones may.
pub(super) fn next_views(view: &View, promises: &[Promise], proposal: &ViewProposal) -> Option<Vec<View>> {
    let mut next = View { epoch: view.epoch.next(), merging: Merging::No, ..view.clone() };
    for member in next.members.iter_mut().filter(|member| member.attendance == Attendance::Vacant) {
        member.vacant_until = Some(view.epoch);
    }
    for (voter, promise) in promises.iter().filter(|(_, promise)| promise.voter) {
        let member = &mut next.members[view.arc_of(voter.peer.id)?];
        // A voter has caught up, so its predecessors' data is no longer needed.
        member.establish();
        member.thin.take_if(|thin| promise.full_to >= Some(thin.base));
    }
    match proposal {
        ViewProposal::Learn | ViewProposal::Finish => return None,
        ViewProposal::Reseat { proposer } => {
            // Without the proposer's own promise the view would not seat it, and it would only ask for another.
            if promises.iter().all(|(from, _)| from != proposer) {
                return None;
            }
            reseat(&mut next, promises)?;
        }
        // Without a majority of voters nothing else may change, because that could leave the only copies behind.
        _ if voters(promises).count() < view.majority() => return None,
        ViewProposal::Replace { arc, newcomer, reason, is_by_choice } => {
            let incumbent = &next.members[*arc];
            // The voters that stay must be a majority by themselves, since the newcomer does not vote yet.
            let staying = voters(promises).filter(|voter| voter.peer.id != incumbent.peer.id);
            // A move by choice must not take a second vote from the group.
            if staying.count() < if *is_by_choice { view.members.len() - 1 } else { view.majority() } {
                return None;
            }
            // A leaver has to go somewhere, and a holder only returns to where it was.
            let could_stay = *is_by_choice && matches!(reason, Reason::Placement | Reason::Balance);
            if could_stay && Shortfall::with(view, *arc, &newcomer.location) > Shortfall::of_view(view) {
                return None;
            }
            // If two seats depended on one disk, a minority of failures could take a majority of the seats.
            if next.relievers_of(newcomer.peer.id).any(|other| other != *arc) {
                return None;
            }
            // A thin member has only kept the seat warm, so to relieve it is no eviction.
            let is_relief = incumbent.thin.is_some() && newcomer.thin.is_none();
            let origin = origin_after(incumbent, matches!(reason, Reason::Repair { .. }) && !is_relief);
            next.members[*arc] = Member { origin, vacant_until: incumbent.vacant_until, ..newcomer.clone() };
        }
        ViewProposal::Fill { arc } if next.members[*arc].thin.is_some() => return None,
        ViewProposal::Fill { .. } | ViewProposal::Withdraw => {}
        ViewProposal::Suspend { arc } => next.members[*arc].attendance = Attendance::Suspended,
        ViewProposal::Vacate { arc, replica_id, txn_gc_ts } => {
            let member = &mut next.members[*arc];
            member.origin =
                if member.is_lost() { Origin::Lost { predecessors: Vec::new() } } else { Origin::Vacated };
            (member.attendance, member.replica_id) = (Attendance::Vacant, *replica_id);
            member.vacant_until = Some(view.epoch);
            // The member may be the only one of some majority to know of a record that the others have closed.
            next.txn_gc_ts = next.txn_gc_ts.max(*txn_gc_ts);
        }
        ViewProposal::Split(border) => return Some(split(next, border)),
        ViewProposal::SetMerging(merging) => next.merging = *merging,
        ViewProposal::Merge(right) => merge(&mut next, right),
        ViewProposal::Cover(step) => next.covers = step.applied_to(view)?,
    }
    Some(vec![next])
}

fn voters(promises: &[Promise]) -> impl Iterator<Item = Sender> {
    promises.iter().filter(|(_, promise)| promise.voter).map(|&(from, _)| from)
}

/// The origin of a member that takes `incumbent`'s seat. The incumbent may never have caught up, so its own
/// predecessors stay on the list.
fn origin_after(incumbent: &Member, evicted: bool) -> Origin {
    if incumbent.is_lost() {
        return Origin::excused(incumbent.predecessors().to_vec());
    }
    if incumbent.attendance == Attendance::Vacant {
        return Origin::Vacated;
    }
    Origin::Relieves {
        // A majority has merged, so no copy from a former era is needed any more.
        predecessors: incumbent
            .stays()
            .take(if incumbent.heir().is_some() { 1 } else { usize::MAX })
            .collect(),
        evicted,
        has_gap: false,
        is_excused: matches!(incumbent.origin, Origin::Relieves { is_excused: true, .. }),
    }
}

/// Gives the seat of each member that has restarted to its new run, at its present address and location. A member
/// that has been away may vote again.
fn reseat(next: &mut View, promises: &[Promise]) -> Option<()> {
    for (from, promise) in promises {
        let arc = next.arc_of(from.peer.id)?;
        let member = &mut next.members[arc];
        let was_vacant = std::mem::take(&mut member.attendance) == Attendance::Vacant;
        if member.incarnation == from.incarnation {
            continue;
        }
        member.peer = from.peer;
        member.incarnation = from.incarnation;
        member.location = promise.location.clone();
        match &mut member.origin {
            _ if promise.complete => member.establish(),
            // Unless the disk would know of it, the earlier run may have caught up and voted. Then the predecessor no
            // longer speaks for the seat.
            Origin::Relieves { has_gap, .. } => *has_gap |= !promise.is_continuous,
            Origin::Established | Origin::Heir(_) => {}
            Origin::Vacated if was_vacant || promise.is_continuous => {}
            // Only the run that founded a segment may vote without catching up, and a lost member is back.
            Origin::Founder
            | Origin::Refounder { .. }
            | Origin::Excused
            | Origin::Vacated
            | Origin::Lost { .. } => member.origin = Origin::excused(member.predecessors().to_vec()),
        }
    }
    Some(())
}

pub(super) fn split(whole: View, border: &Key) -> Vec<View> {
    let lower = KeyRange::new(whole.range.start.clone(), border.clone());
    let upper = KeyRange { start: border.clone(), end: whole.range.end.clone() };
    let half = |range| View { covers: whole.covers.within(&range), range, ..whole.clone() };
    vec![half(lower), half(upper)]
}

/// A merge is proposed only when every member votes in both halves, so all of them are established.
pub(super) fn merge(next: &mut View, right: &View) {
    next.covers = Covers::of_both(next, right);
    next.txn_gc_ts = next.txn_gc_ts.max(right.txn_gc_ts);
    next.range.end = right.range.end.clone();
    next.epoch = next.epoch.max(right.epoch.next());
    for (member, theirs) in next.members.iter_mut().zip(&right.members) {
        member.replica_id = ReplicaId::merged(member.replica_id, theirs.replica_id);
        member.establish();
    }
}
