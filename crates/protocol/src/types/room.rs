//! How much more a node's disk can take. No answer depends on it.

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The bytes that are free beyond the store's reserve.
    pub spare: u64,
    pub space: Space,
}

impl Room {
    pub const UNLIMITED: Self = Self { spare: u64::MAX, space: Space::Enough };
}

impl Default for Room {
    fn default() -> Self {
        Self::UNLIMITED
    }
}

/// How far a store has eaten into its reserve. Each stage refuses what the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Space {
    Enough,
    /// The node gives seats away and takes none, and locks only for deletes and renewals.
    Low,
    /// It no longer stores the values that other members have committed without it.
    Scarce,
    /// It refuses deletes too, which need room until their history has expired. The rest is kept for reads and restarts.
    Exhausted,
}
