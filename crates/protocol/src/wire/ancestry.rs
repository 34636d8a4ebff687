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
    /// Forks that began in this epoch or before may be missing.
    forgotten_to: Epoch,
}

impl Ancestry {
    pub fn add(&mut self, fork: Fork) {
        if !self.forks.contains(&fork) {
            self.forks.insert(self.forks.partition_point(|known| known.began <= fork.began), fork);
        }
        if self.forks.len() > FORKS_KEPT {
            self.forgotten_to = self.forks.remove(0).began.max(self.forgotten_to);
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

    /// Whether a view with this ancestry and `epoch` would list the fork, were they of one line, and does not.
    pub fn lacks(&self, fork: &Fork, epoch: Epoch) -> bool {
        epoch > fork.ended && fork.began > self.forgotten_to && !self.forks.contains(fork)
    }
}
