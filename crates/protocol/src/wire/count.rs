//! What is asked of replicas in order to count keys where they lie.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::row::size_of_row;
use crate::types::{Key, KeyRange, Timestamp};

/// The keys of a range on which one replica may know better than another whose resolved timestamp is `above`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecentKeys {
    pub above: Timestamp,
    /// The sender has every write up to this.
    pub resolved_ts: Timestamp,
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CountQuery {
    pub range: KeyRange,
    pub at: Timestamp,
    /// Only a replica that has every write up to this may answer. Without it, a majority is asked.
    pub resolved_ts: Option<Timestamp>,
    /// These are not to be counted. They are sorted.
    pub except: Vec<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counted {
    pub tally: Tally,
    /// Of the keys that were counted.
    pub digest: u128,
    /// The keys beyond this one have yet to be counted.
    pub last_key: Option<Key>,
}

/// A number of live keys, and the size of their rows without the values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub keys: usize,
    pub bytes: usize,
}

impl Tally {
    pub fn of(key: &[u8]) -> Self {
        Self { keys: 1, bytes: size_of_row(key, &[]) }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.keys = self.keys.saturating_add(other.keys);
        self.bytes = self.bytes.saturating_add(other.bytes);
    }
}
