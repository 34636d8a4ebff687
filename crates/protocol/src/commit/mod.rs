//! Paxos Commit (Gray and Lamport, 2006), with direct votes.
//!
//! Every replica of every touched segment is a participant, with a Paxos instance of its own whose
//! ballot 0 only it may use. The acceptors are the managers: the replicas of one touched segment,
//! the home. A transaction commits exactly if, in each segment, the instances of a majority choose
//! Prepared. The coordinator only starts it and learns the outcome; anyone can finish it.

mod coordinator;
mod finisher;
mod manager;
mod recovery;

pub(crate) use coordinator::{Commit, Failure};
pub(crate) use finisher::{Finisher, Part};
pub(crate) use manager::{DocketRow, Manager};
use serde::{Deserialize, Serialize};

use crate::identity::Peer;
use crate::keys::KeyRange;
use crate::replica::{Share, TxnId};
use crate::runtime::{Ballot, Caller};
use crate::segment::SegmentRef;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Decision {
    Commit,
    Abort,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub id: TxnId,
    pub share: Share,
    /// Which of how many shares this is.
    pub index: u16,
    pub shares: u16,
    pub home: SegmentRef,
    pub managers: Vec<Peer>,
    pub learner: Caller,
    /// Every share's scope, so that a manager can finish the transaction. Sent to the home only.
    pub scopes: Vec<KeyRange>,
}

impl Prepare {
    pub fn vote(&self, arc: usize) -> Vote {
        let Prepare { id, index, shares, learner, .. } = *self;
        Vote { id, index, shares, arc: arc as u8, home: self.home.clone(), learner }
    }
}

/// Phase 2a of ballot 0: the replica on `arc` has prepared share `index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub id: TxnId,
    index: u16,
    shares: u16,
    arc: u8,
    pub home: SegmentRef,
    pub learner: Caller,
}

/// A set of a transaction's instances, those whose value is Prepared: a byte for each share, a bit
/// for each arc. As the value of a higher ballot, it says Aborted for every other instance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Votes(Vec<u8>);

impl Votes {
    /// Returns whether the vote is new.
    fn add(&mut self, vote: &Vote) -> bool {
        self.0.resize(self.0.len().max(vote.shares.into()), 0);
        let bit = 1u8.checked_shl(vote.arc.into()).unwrap_or(0);
        let Some(arcs) = self.0.get_mut(usize::from(vote.index)) else { return false };
        std::mem::replace(arcs, *arcs | bit) & bit == 0
    }

    fn join(&mut self, other: &Votes) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// The instances that are in at least `majority` of the reports.
    fn chosen<'a>(reports: impl Iterator<Item = &'a Votes> + Clone, majority: usize) -> Votes {
        let is_chosen = |share: usize, bit: u8| {
            reports.clone().filter(|report| report.0.get(share).is_some_and(|arcs| arcs & bit != 0)).count()
                >= majority
        };
        let shares = reports.clone().map(|report| report.0.len()).max().unwrap_or(0);
        Votes(
            (0..shares)
                .map(|share| (0..8).map(|arc| 1 << arc).filter(|&bit| is_chosen(share, bit)).sum())
                .collect(),
        )
    }

    fn decision(&self, majority: usize) -> Decision {
        let prepared = !self.0.is_empty() && self.0.iter().all(|arcs| arcs.count_ones() as usize >= majority);
        if prepared { Decision::Commit } else { Decision::Abort }
    }
}

/// Phase 1b, for all of a transaction's instances at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Promise {
    /// The ballot in which `votes` were accepted.
    ballot: Ballot,
    votes: Votes,
    scopes: Vec<KeyRange>,
}

impl Promise {
    /// Keeps, for each instance, what was accepted in the highest ballot.
    fn absorb(&mut self, other: &Promise) {
        if other.ballot > self.ballot {
            (self.ballot, self.votes) = (other.ballot, other.votes.clone());
        } else if other.ballot == self.ballot {
            self.votes.join(&other.votes);
        }
        if self.scopes.is_empty() {
            self.scopes.clone_from(&other.scopes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_instance_needs_its_own_majority_of_managers() {
        let decide = |reports: &[u8]| {
            let reports: Vec<Votes> = reports.iter().map(|&arcs| Votes(vec![0b111, arcs])).collect();
            Votes::chosen(reports.iter(), 3).decision(3)
        };
        assert_eq!(decide(&[0b00111, 0b00111, 0b00111]), Decision::Commit);
        assert_eq!(decide(&[0b00111, 0b00111]), Decision::Abort);
        assert_eq!(decide(&[0b00111, 0b11100, 0b10101]), Decision::Abort);
        assert_eq!(decide(&[0b00111, 0b00011, 0b00110, 0b00101, 0b11000]), Decision::Commit);
    }
}
