//! What a line of views says of the writes that a former member holds.

use serde::{Deserialize, Serialize};

use crate::types::{Key, Timestamp};

/// Names one version of one key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct VersionId {
    pub at: Timestamp,
    pub key: Key,
}

/// What a member finds when it looks for a version in its own copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Finding {
    Present,
    /// Its line has never had that version, or the copy would show it.
    Absent,
    /// The history of that time is gone.
    Collected,
    /// The copy is not complete up to there yet.
    Unresolved,
    /// The same, and its group has no majority that could change that.
    Stalled,
}
