//! Lets any two views show that neither descends from the other.
//!
//! A majority that remembers its promises gives a view only one successor. A second line of views can begin only where a
//! choice rests on less than that. Such a choice is a *fork*, and every later view of those keys lists it.

use serde::{Deserialize, Serialize};

use super::epoch::Epoch;
use crate::types::{Incarnation, KeyRange, NodeId, Peer, Timestamp};

/// Each power cut adds a fork, and views travel in many packets.
const FORKS_KEPT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    pub range: KeyRange,
    /// The epoch of the view that it ended, or zero if it followed none.
    pub ended: Epoch,
    /// The epoch of the view that it began.
    pub began: Epoch,
    /// No run has two of its proposals chosen for one epoch, so this tells it from any other fork there.
    pub proposer: Incarnation,
    pub cause: ForkCause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ForkCause {
    /// It relied on disks that may have been old copies.
    RollCall,
    /// An operator gave up these members. They were a majority, so they may have gone on without any new view.
    LostMajority {
        members: Vec<NodeId>,
        at: Timestamp,
    },
    FoundedAnew,
    /// An operator chose this line, and gave up what these nodes have of any other.
    Ruling {
        overruled: Vec<Peer>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The oldest first.
    forks: Vec<Fork>,
    /// Forks that began in this epoch or before may be missing. With it goes the proposer of the last that is, so that two
    /// lines never agree on this by chance. Along one line it only rises.
    forgotten_to: (Epoch, Incarnation),
    pub line: Line,
}

/// Tells apart views of different lines that have the same epoch. It is taken from the proposer of the latest fork.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Line(pub u32);

impl Ancestry {
    pub fn add(&mut self, fork: Fork) {
        if !self.forks.contains(&fork) {
            self.forks.insert(self.forks.partition_point(|known| known.began <= fork.began), fork);
        }
        if self.forks.len() > FORKS_KEPT {
            let oldest = self.forks.remove(0);
            self.forgotten_to = self.forgotten_to.max((oldest.began, oldest.proposer));
        }
    }

    /// For one half of a split.
    pub fn within(&self, range: &KeyRange) -> Self {
        Self { forks: self.over(range).cloned().collect(), ..*self }
    }

    pub fn merge(&mut self, other: &Self) {
        self.forgotten_to = self.forgotten_to.max(other.forgotten_to);
        other.forks.iter().for_each(|fork| self.add(fork.clone()));
    }

    /// The forks through which some of these keys have passed.
    pub fn over<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Fork> {
        self.forks.iter().filter(|fork| fork.range.overlaps(range))
    }

    /// Whether it has forgotten forks since `earlier`, and lists none of that one's which came after those.
    pub fn has_lost_track_of(&self, earlier: &Self) -> bool {
        let is_common = |fork: &Fork| fork.began >= self.forgotten_to.0 && earlier.forks.contains(fork);
        self.has_forgotten_more_than(earlier) && !self.forks.iter().any(is_common)
    }

    pub fn has_forgotten(&self) -> bool {
        self.has_forgotten_more_than(&Self::default())
    }

    pub fn has_forgotten_more_than(&self, other: &Self) -> bool {
        self.forgotten_to > other.forgotten_to
    }

    /// Whether a view with this ancestry and `epoch` would list the fork, were they of one line, and does not.
    pub fn lacks(&self, fork: &Fork, epoch: Epoch) -> bool {
        epoch > fork.ended && fork.began > self.forgotten_to.0 && !self.forks.contains(fork)
    }
}
