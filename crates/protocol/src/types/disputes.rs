//! What a node tells an operator when some keys have two groups, of which neither descends from the other.

use serde::{Deserialize, Serialize};

use super::identity::Peer;

/// What a member knows of the rivals of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DisputeReport {
    /// The highest of their epochs.
    pub rival_epoch: u64,
    /// The nodes that may have copies of theirs.
    pub rivals: Vec<Peer>,
    /// Whether it refuses requests until a recovery has kept one of the groups.
    pub is_halted: bool,
}
