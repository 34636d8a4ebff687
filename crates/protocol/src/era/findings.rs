//! What a recovery tells its operator about a plan.

use crate::types::{KeyRange, Location, Peer, Timestamp};

/// What would happen if the operator confirmed.
#[derive(Clone, Debug)]
pub struct Forecast {
    pub signers: Vec<(Peer, Location)>,
    /// The members and witnesses that have not answered. Any of them that has a seat or a copy will be out.
    pub silent: Vec<(Peer, Location)>,
    pub losses: Vec<Loss>,
    /// The keys that are not being served.
    pub stuck: Vec<KeyRange>,
    /// Whether this recovery has paused the ring already.
    pub is_sealed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loss {
    pub range: KeyRange,
    pub kind: LossKind,
    /// Every write up to this is kept.
    pub kept_to: Timestamp,
}

/// From the least to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossKind {
    /// No majority of the seats has signed with its past, so acknowledged writes may be missing.
    RecentWrites,
    /// The same, and some signers are known to be old copies of their disks. A later group may have these keys.
    RefutedDisks,
    /// No full copy reaches up to what the thin ones have.
    OlderData,
    /// No signer has a copy.
    Everything,
}

impl Loss {
    /// Whether every key of this loss lies in one of the others that is at least as bad.
    pub(super) fn is_among(&self, others: &[Loss]) -> bool {
        let mut rest = vec![self.range.clone()];
        let is_as_bad = |other: &&Loss| other.kind >= self.kind && other.kept_to <= self.kept_to;
        for other in others.iter().filter(is_as_bad).filter(|it| it.range.overlaps(&self.range)) {
            let (touched, untouched): (Vec<_>, _) =
                rest.into_iter().partition(|it| it.overlaps(&other.range));
            rest = touched.iter().flat_map(|part| part.without(&other.range)).chain(untouched).collect();
        }
        rest.is_empty()
    }
}

/// Why no plan can be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("two groups hold the keys {range:?}; stop the nodes of the one that is to be given up")]
    TwoLines { range: Box<KeyRange>, sides: [Vec<Peer>; 2] },
    #[error("two recoveries have made two rings of this one; ask a node of the ring that is to be kept")]
    TwoEras,
    #[error("too few nodes answer to make a majority; start {needed} more, with empty folders")]
    TooFewNodes { needed: usize },
    #[error("the node has not joined a ring yet")]
    NoRing,
}
