//! What the ancestries of two views prove about them. `docs/design/membership.md` has the argument.

use std::cmp::Ordering;

use super::ancestry::{Ancestor, Fork, ForkCause};
use super::txn::TxnId;
use super::view::View;
use crate::types::{Key, NodeId, Peer, Timestamp};

impl View {
    /// Whether it names `earlier` among its nearest ancestors.
    pub fn follows(&self, earlier: &View) -> bool {
        self.entry_for(earlier).is_some()
    }

    pub fn entry_for(&self, earlier: &View) -> Option<Ancestor> {
        self.ancestry.ancestors().iter().copied().find(|&ancestor| self.accounts_for(ancestor, earlier))
    }

    /// Whether its `ancestor` is `earlier`, and it can still tell which members of that may have gone on by themselves.
    pub fn accounts_for(&self, ancestor: Ancestor, earlier: &View) -> bool {
        ancestor.id == earlier.id() && (!ancestor.was_given_up || self.lost_majority_of(earlier).is_some())
    }

    /// Whether they share a key, and show that neither descends from the other. It is never so for two views of one line.
    pub fn contradicts(&self, other: &View) -> bool {
        let skips = |later: &View, earlier: &View| {
            let chain = later.ancestry.since_merge();
            let reaches_back = chain.last().is_some_and(|oldest| oldest.id.epoch <= earlier.epoch);
            reaches_back && chain.iter().all(|ancestor| ancestor.id != earlier.id())
        };
        self.range.overlaps(&other.range)
            && match self.epoch.cmp(&other.epoch) {
                Ordering::Equal => self.id() != other.id(),
                Ordering::Greater => skips(self, other),
                Ordering::Less => skips(other, self),
            }
    }

    /// Whether the members of both may have served at once.
    pub fn is_rival_of(&self, other: &View) -> bool {
        self.contradicts(other) || self.lost_majority_of(other).or(other.lost_majority_of(self)).is_some()
    }

    /// Whether this view is the later, and only its pedigree can tell if it descends from `earlier`.
    pub fn has_lost_track_of(&self, earlier: &View) -> bool {
        self.epoch > earlier.epoch && self.range.overlaps(&earlier.range) && !self.follows(earlier)
    }

    /// Whether they are rivals, or this view has lost track of `other`.
    pub fn may_be_rival_of(&self, other: &View) -> bool {
        self.is_rival_of(other) || self.has_lost_track_of(other)
    }

    /// Whether this line may never have had the locks that a commit took in `locked`. It must not be sent the writes then. Its
    /// resolved timestamps do not wait for them, so some members would store them and others would not.
    pub fn disowns(&self, locked: &View) -> bool {
        self.may_be_rival_of(locked) || self.ancestry.given_up_at > locked.ancestry.given_up_at
    }

    /// If this line went on without `node` and most other members of `earlier`, the timestamp up to which it had all their writes.
    pub fn gave_up(&self, node: NodeId, earlier: &View) -> Option<Timestamp> {
        self.lost_majority_of(earlier).filter(|(members, _)| members.contains(&node)).map(|(_, at)| at)
    }

    /// Whether an operator has preferred this line to `rival`, and has given up what `node` holds of that.
    pub fn overrules(&self, node: NodeId, rival: &View) -> bool {
        self.overruled_since(rival).any(|peer| peer.id == node)
    }

    /// The nodes that are named by rulings which are later than `other`.
    pub fn overruled_since<'a>(&'a self, other: &'a View) -> impl Iterator<Item = Peer> {
        self.forks_over(other).filter(|fork| fork.began > other.epoch).flat_map(|fork| match &fork.cause {
            ForkCause::Ruling { overruled, .. } => overruled.iter().copied(),
            _ => [].iter().copied(),
        })
    }

    /// Whether a transaction with this anchor began before a ruling, so that the overruled line may have given it another outcome.
    pub fn challenges(&self, id: TxnId, anchor: &Key) -> bool {
        let is_later_ruling = |fork: &Fork| {
            matches!(fork.cause, ForkCause::Ruling { at, .. } if id.at <= at) && fork.range.contains(anchor)
        };
        self.ancestry.over(&self.range).any(is_later_ruling)
    }

    pub fn has_forked_since(&self, other: &View) -> bool {
        self.forks_over(other).any(|fork| fork.began > other.epoch)
    }

    pub fn was_founded_anew_since(&self, other: &View) -> bool {
        self.forks_over(other).any(|fork| fork.cause == ForkCause::FoundedAnew && fork.began > other.epoch)
    }

    fn lost_majority_of<'a>(&'a self, earlier: &'a View) -> Option<(&'a [NodeId], Timestamp)> {
        self.forks_over(earlier).find_map(|fork| match &fork.cause {
            ForkCause::LostMajority { members, resolved_ts } if fork.ended == earlier.epoch => {
                Some((&members[..], *resolved_ts))
            }
            _ => None,
        })
    }

    fn forks_over<'a>(&'a self, other: &'a View) -> impl Iterator<Item = &'a Fork> {
        self.ancestry.over(&other.range).filter(|_| self.range.overlaps(&other.range))
    }
}
