//! What a node's descriptor says about how much it carries, and how much more it would take.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::types::presplit::Phase;
use crate::types::{Key, KeyRange, Ranged, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Of each key's newest version. Quotas, shares and splits count only these.
    pub bytes: u64,
    /// The bytes of older versions, which take room too, until they expire.
    pub history: u64,
    /// Work a second. The unit is one read of one key by one replica.
    pub work: u64,
}

impl Load {
    /// What a copy has to carry and to store.
    pub fn size(self) -> u64 {
        self.bytes.saturating_add(self.history)
    }

    pub fn is_within(self, ceiling: Load) -> bool {
        self.bytes <= ceiling.bytes && self.work <= ceiling.work
    }
}

impl Add for Load {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            history: self.history.saturating_add(other.history),
            work: self.work.saturating_add(other.work),
        }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
    }
}

/// How much more a node can take.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Headroom {
    /// Bytes of newest versions.
    pub in_quota: u64,
    /// Bytes of all versions.
    pub on_disk: u64,
}

impl Headroom {
    pub fn holds(self, load: Load) -> bool {
        load.bytes < self.in_quota && load.size() < self.on_disk
    }

    /// Whether a seat could also stay. A long history is probably still growing, and a seat that only just fits would fill this
    /// disk as it has filled the last.
    pub fn suits(self, load: Load) -> bool {
        self.holds(Load { history: load.history.saturating_mul(2), ..load })
    }
}

/// What other nodes weigh before they offer this one a seat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BalanceHints {
    /// Its load once the moves under way are over.
    pub prospect: Load,
    /// The work of its busiest hot spot, which no split or move can share out.
    pub spot_work: u64,
    /// How much more it will accept for the sake of balance.
    pub room: Headroom,
    /// Whether it has lately been overloaded. In a ring that is overloaded everywhere, measured work means little and copying only
    /// adds to it.
    pub is_strained: bool,
    /// What the planned bulk loads will add to `prospect`.
    pub bytes_to_come: u64,
    /// The most that it can hold.
    pub limit: u64,
    /// Whether it has as many repairs under way as it takes at once.
    pub is_copying: bool,
    /// How late its timers have been on average in the last minute or so.
    pub delay_micros: u16,
    /// That of its present [`Holdings`].
    pub holdings_version: u32,
}

impl BalanceHints {
    /// What it will hold once the moves and the planned loads are over.
    pub fn final_bytes(&self) -> u64 {
        self.prospect.bytes.saturating_add(self.bytes_to_come)
    }

    /// Whether it would take a seat that need not move.
    pub fn welcomes(&self, load: Load) -> bool {
        !self.is_strained && self.room.suits(load)
    }
}

/// A node's seats once the moves and the planned loads are over.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// It is drawn at random, and is zero for a node that holds next to nothing.
    pub version: u32,
    /// The first key and the bytes of each, in order.
    pub seats: Vec<(Key, u64)>,
}

impl Holdings {
    pub fn bytes(&self) -> u64 {
        self.seats.iter().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add)
    }

    pub fn bytes_at(&self, start: &Key) -> u64 {
        self.seats.binary_search_by_key(&start, |(key, _)| key).map_or(0, |index| self.seats[index].1)
    }

    /// The bytes that only one of the two has.
    pub fn difference_from(&self, other: &Self) -> u64 {
        let beyond = |one: &Self, other: &Self| {
            let excesses = one.seats.iter().map(|(start, bytes)| bytes.saturating_sub(other.bytes_at(start)));
            excesses.fold(0, u64::saturating_add)
        };
        beyond(self, other).saturating_add(beyond(other, self))
    }
}

/// Many nodes may offer seats to the same one, from the same old descriptor. It declines those that would take it beyond this.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ceiling {
    /// For a seat that a planned load is yet to fill, this counts the bytes to come too.
    pub load: Load,
    /// Its crowding at the seat's keys.
    pub crowding_permille: Option<u32>,
}

impl From<Load> for Ceiling {
    fn from(load: Load) -> Self {
        Self { load, crowding_permille: None }
    }
}

/// A range that is to be a segment of its own, and to get `bytes` from a bulk load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Expected {
    pub range: KeyRange,
    pub bytes: u64,
    pub phase: Phase,
    /// When the load counts as abandoned.
    pub until: Timestamp,
}

impl Ranged for Expected {
    fn range(&self) -> &KeyRange {
        &self.range
    }

    fn set_range(&mut self, range: KeyRange) {
        self.range = range;
    }
}
