//! What passes between a node and an operator when some keys have two groups, of which neither descends from the other.

use serde::{Deserialize, Serialize};

use super::identity::{NodeId, Peer};
use super::keys::KeyRange;

/// What a member knows of the rivals of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DisputeReport {
    /// The highest of their epochs.
    pub rival_epoch: u64,
    /// The nodes that may have copies of theirs.
    pub rivals: Vec<Peer>,
    /// Whether it refuses requests until an operator has chosen.
    pub is_halted: bool,
}

/// An operator's choice of the group that is to keep some keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ruling {
    /// With `epoch` and `members`, the view that is kept.
    pub range: KeyRange,
    pub epoch: u64,
    pub members: Vec<NodeId>,
    /// The highest epoch of the views that are given up.
    pub rival_epoch: u64,
    /// The nodes that are to delete what they have of those.
    pub overruled: Vec<Peer>,
    /// If only a minority is left in the view that is kept: its other members, which are given up as in a recovery.
    pub deserters: Vec<NodeId>,
}
