//! The changes that a node may propose for a segment.

use std::sync::Arc;

use super::cover_steps::CoverStep;
use crate::types::{Key, ReplicaId, Sender, Timestamp};
use crate::wire::{Member, Merging, Reason, View};

/// What a proposer asks for, unless Paxos obliges it to finish an earlier proposal.
#[derive(Debug)]
pub(crate) enum ViewProposal {
    /// Asks for nothing. The proposer only wants to learn what has been chosen.
    Learn,
    /// Asks for nothing either, and finishes an earlier proposal only if the group keeps a majority of voters under it.
    Finish,
    /// Seats the current runs of the members that have restarted or are back from a long absence, of which the proposer is one.
    Reseat { proposer: Sender },
    /// Gives one seat to another node. The rules decide the newcomer's origin. If that `is_by_choice`, the group could as well
    /// keep the voter that it has there.
    Replace { arc: usize, newcomer: Member, reason: Reason, is_by_choice: bool },
    /// Changes nothing, so that the proposer's earlier request for a seat can no longer be chosen.
    Withdraw,
    /// Calls the thin member on this arc full, now that it has filled its copy.
    Fill { arc: usize },
    /// Takes the vote of the member on this arc, which stays away.
    Suspend { arc: usize },
    /// Gives the suspended member a new stay without a past. All the others have said, in the present view, that they have
    /// what it was counted on for, and no open record up to `txn_gc_ts`.
    Vacate { arc: usize, replica_id: ReplicaId, txn_gc_ts: Timestamp },
    /// Splits the segment at this key.
    Split(Key),
    /// Takes a step towards a merge, or calls the merge off.
    SetMerging(Merging),
    /// Merges the segment with its right neighbour, which has pledged itself in this view.
    Merge(Arc<View>),
    /// Takes a step in the life of a cover.
    Cover(CoverStep),
}
