//! Paxos Commit (Gray and Lamport, 2006), with relayed votes.
//!
//! Every touched segment is a participant with a Paxos instance of its own. It votes Prepared when a
//! majority of its replicas has locked and logged its share, and the coordinator, who alone disposes
//! of ballot 0, sends the votes to the acceptors. Those are the managers: the replicas of one touched
//! segment, the home. The outcome and the timestamp follow from the chosen values, so anyone can
//! finish a transaction with a higher ballot.

mod announcement;
mod chain;
mod coordinator;
mod finisher;
mod locking;
mod manager;
mod recovery;
mod stamping;

use std::sync::Arc;

pub(crate) use announcement::Announcement;
pub(crate) use chain::Baton;
pub(crate) use coordinator::{Commit, Failure};
pub(crate) use finisher::Finisher;
pub(crate) use locking::{Locked, Locking, Thwarted};
pub(crate) use manager::{DocketRow, Manager, Retained};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, KeyRange};
use crate::replica::{Row, Share, Stamper, TxnId, Version, Write};
use crate::runtime::Ballot;
use crate::segment::View;
use crate::time::Timestamp;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub id: TxnId,
    /// The same in every attempt, so that a transaction gains on its rivals each time that it loses.
    pub first_tried: Timestamp,
    pub home: Key,
    pub share: Share,
    /// Nothing was read beforehand, so the reply is to say what is there.
    pub is_blind: bool,
    /// A promise to ask this view for a stamp once every lock is held.
    pub stamper: Stamper,
    /// Whether another of its segments would have made nearly as good a stamper.
    pub had_choice: bool,
}

impl Prepare {
    /// The lower, the more senior.
    pub fn seniority(&self) -> (Timestamp, TxnId) {
        (self.first_tried, self.id)
    }

    pub fn stamps_in(&self, view: &View) -> bool {
        self.stamper.as_ref().is_some_and(|stamper| *stamper == view.name())
    }
}

/// What a written key inherits from its previous version. A key without one is being created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub key: Key,
    pub created: Timestamp,
    pub generation: u64,
}

/// The value Prepared, in one participant's instance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub scope: KeyRange,
    /// Above every timestamp at which a majority of the segment had been read or written.
    pub at: Timestamp,
    /// In key order.
    pub lineages: Vec<Lineage>,
}

/// The values of all of a transaction's instances, in key order. The coordinator proposes them
/// together, so either all are Prepared or, with no votes at all, every one is Aborted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Votes(Vec<Vote>);

pub(crate) type Proposal = (Ballot, Arc<Votes>);

impl Votes {
    pub fn timestamp(&self) -> Option<Timestamp> {
        self.0.iter().map(|vote| vote.at).max()
    }

    fn decision(&self) -> Decision {
        self.timestamp().map_or(Decision::Abort, |at| self.commit_at(at))
    }

    fn commit_at(&self, at: Timestamp) -> Decision {
        Decision::Commit { at, lineages: self.0.iter().flat_map(|vote| &vote.lineages).cloned().collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Decision {
    Commit { at: Timestamp, lineages: Vec<Lineage> },
    Abort,
}

impl Decision {
    /// As much of the decision as `range` needs.
    fn within(&self, range: &KeyRange) -> Decision {
        let Decision::Commit { at, lineages } = self else { return Decision::Abort };
        let lineages = lineages.iter().filter(|lineage| range.contains(&lineage.key)).cloned().collect();
        Decision::Commit { at: *at, lineages }
    }

    /// The version that a write becomes, if it commits.
    pub fn row(&self, Write { key, value }: &Write) -> Option<Row> {
        let Decision::Commit { at, lineages } = self else { return None };
        let version = match (value, lineages.binary_search_by(|lineage| lineage.key.cmp(key))) {
            (None, _) => Version::tombstone(*at),
            (Some(_), Ok(index)) => {
                Version { at: *at, created: lineages[index].created, generation: lineages[index].generation }
            }
            (Some(_), Err(_)) => Version { at: *at, created: *at, generation: 1 },
        };
        Some(Row { key: key.clone(), version, value: value.clone().unwrap_or_default() })
    }
}
