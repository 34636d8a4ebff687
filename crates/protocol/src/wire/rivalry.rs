//! What the ancestries of two views prove about them. `docs/protocol/membership.md` has the argument.

use super::ancestry::{Fork, ForkCause};
use super::view::{Member, View};
use crate::types::{NodeId, Peer, Timestamp};

impl View {
    /// Whether they share a key, and neither descends from the other. It is never so for two views of one line.
    pub fn contradicts(&self, other: &View) -> bool {
        let has_more = |one: &View, another: &View| {
            one.forks_over(another).any(|fork| another.ancestry.lacks(fork, another.epoch))
                || one.epoch <= another.epoch
                    && one.range.overlaps(&another.range)
                    && one.ancestry.has_forgotten_more_than(&another.ancestry)
        };
        has_more(self, other) || has_more(other, self)
    }

    /// Whether the members of both may have served at once.
    pub fn is_rival_of(&self, other: &View) -> bool {
        self.contradicts(other) || self.lost_majority_of(other).or(other.lost_majority_of(self)).is_some()
    }

    /// Whether this view is the later, and has forgotten the forks that would tell if it descends from `earlier`.
    pub fn has_lost_track_of(&self, earlier: &View) -> bool {
        // A merge can crowd out all the forks of one half at once, but its seats show where they have come from.
        let is_merged = |member: &Member| {
            self.stays_of(member.peer.id).any(|stay| stay.replica_id.is_merged_from(member.replica_id))
        };
        self.epoch > earlier.epoch
            && self.range.overlaps(&earlier.range)
            && self.ancestry.has_lost_track_of(&earlier.ancestry)
            && !earlier.members.iter().all(is_merged)
    }

    /// Whether they are rivals, or this view has lost track of `other`.
    pub fn may_be_rival_of(&self, other: &View) -> bool {
        self.is_rival_of(other) || self.has_lost_track_of(other)
    }

    /// Whether a commit `at` that time, which was locked in `locked`, belongs to another line. One from before a recovery does
    /// not, and is still finished.
    pub fn disowns(&self, locked: &View, at: Timestamp) -> bool {
        let is_later = |fork: &Fork| matches!(fork.cause, ForkCause::LostMajority { at: given_up, .. } if given_up >= at);
        self.is_rival_of(locked) && !self.forks_over(locked).any(is_later)
    }

    /// When this line went on without `node` and most other members of `earlier`, if it did.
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
            ForkCause::Ruling { overruled } => overruled.iter().copied(),
            _ => [].iter().copied(),
        })
    }

    pub fn was_founded_anew_since(&self, other: &View) -> bool {
        self.forks_over(other).any(|fork| fork.cause == ForkCause::FoundedAnew && fork.began > other.epoch)
    }

    fn lost_majority_of<'a>(&'a self, earlier: &'a View) -> Option<(&'a [NodeId], Timestamp)> {
        self.forks_over(earlier).find_map(|fork| match &fork.cause {
            ForkCause::LostMajority { members, at } if fork.ended == earlier.epoch => {
                Some((&members[..], *at))
            }
            _ => None,
        })
    }

    fn forks_over<'a>(&'a self, other: &'a View) -> impl Iterator<Item = &'a Fork> {
        self.ancestry.over(&other.range).filter(|_| self.range.overlaps(&other.range))
    }
}
