//! What a node's descriptor says about how much it carries, and how much more it would take.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub bytes: u64,
    /// Work a second. The unit is one read of one key by one replica.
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

/// What other nodes weigh before they offer this one a seat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BalanceHints {
    /// Its load once the moves under way are over.
    pub prospect: Load,
    /// The work of its busiest hot spot, which no split or move can share out.
    pub spot_work: u64,
    /// How many more bytes it will accept for the sake of balance.
    pub room: u64,
}
