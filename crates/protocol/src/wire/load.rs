//! What a node's card says about how much it carries, and how much more it would take.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub bytes: u64,
    /// A second, in reads of one key by one replica.
    pub work: u64,
}

impl Load {
    pub fn is_within(self, ceiling: Load) -> bool {
        self.bytes <= ceiling.bytes && self.work <= ceiling.work
    }
}

impl Add for Load {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_add(other.bytes), work: self.work.saturating_add(other.work) }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BalanceHints {
    /// Its load once the moves under way are over.
    pub prospect: Load,
    /// The most of its work that falls on one spot, and so cannot be shared out.
    pub spot_work: u64,
    /// The bytes that balance may still bring it.
    pub room: u64,
}
