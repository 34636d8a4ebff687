//! What a recovery gives up.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::keys::KeyRange;
use super::time::Timestamp;

/// The window that holds the revision of every transaction which a recovery may have torn or lost, in any range.
///
/// It ends only with the recovery, since nodes that were merely cut off may have gone on committing with the survivors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TornRevisions {
    pub after: Timestamp,
    pub until: Timestamp,
}

impl TornRevisions {
    pub fn contains(self, at: Timestamp) -> bool {
        self.after < at && at <= self.until
    }
}

impl fmt::Display for TornRevisions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, last) = (self.after.next().0, self.until.0);
        write!(f, "transactions with revisions from {first} to {last} may have been kept only in part")
    }
}

/// What is given up in one range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub range: KeyRange,
    pub kind: LossKind,
    /// Every write up to this is kept.
    pub kept_to: Timestamp,
    /// The worst reason for which a disk that has signed does not count for its seat.
    pub distrust: Option<Distrust>,
}

/// From the least to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LossKind {
    /// No majority of the seats has signed with its past, so acknowledged writes may be missing.
    RecentWrites,
    /// The copies do not reach the base of some thin seat, or their group may have gone on without them for long.
    OlderData,
    /// No signer has a copy.
    Everything,
}

/// From the least to the worst. With any of them, a later group may have the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Distrust {
    /// Its files are copies, and the originals may have gone on.
    Copied,
    /// It lacks what its seat is known to have had.
    OlderThanSeat,
    /// A witness knows of a later copy of it.
    Objection,
}

impl Loss {
    /// Whether every key of this loss lies in one of the others that is at least as bad in every way.
    pub fn is_among(&self, others: &[Loss]) -> bool {
        let mut rest = vec![self.range.clone()];
        let is_as_bad = |other: &&Loss| {
            other.kind >= self.kind && other.kept_to <= self.kept_to && other.distrust >= self.distrust
        };
        for other in others.iter().filter(is_as_bad).filter(|it| it.range.overlaps(&self.range)) {
            let (touched, untouched): (Vec<_>, _) =
                rest.into_iter().partition(|it| it.overlaps(&other.range));
            rest = touched.iter().flat_map(|part| part.without(&other.range)).chain(untouched).collect();
        }
        rest.is_empty()
    }
}
