//! What a node's card says about how much it carries, and how much more it would take.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub bytes: u64,
    /// A second, in reads of one key by one replica.
    pub work: u64,
}

impl Load {
    pub fn times(self, factor: f64) -> Self {
        Self { bytes: (self.bytes as f64 * factor) as u64, work: (self.work as f64 * factor) as u64 }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            bytes: sum.bytes.saturating_add(load.bytes),
            work: sum.work.saturating_add(load.work),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub motion: Motion,
    /// The load of its stretch once the moves under way are over.
    pub prospect: Load,
    /// How much its neighbours would miss it, if it is free to move elsewhere.
    pub worth: Option<Load>,
    /// The most of its work that falls on one spot, and so cannot be shared out.
    pub spot_work: u64,
    /// The bytes that balance may still bring it.
    pub room: u64,
}

/// What a node is doing for balance. Its load is about to change unless it is still.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Motion {
    #[default]
    Still,
    Giving,
    Recruiting,
    Taking,
}
