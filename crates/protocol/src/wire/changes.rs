//! What a feed asks of a replica's change index, and what it is told.

use serde::{Deserialize, Serialize};

use super::range_write::RangeTombstone;
use super::row::{Row, size_of_row};
use crate::types::{Key, KeyRange, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChangeQuery {
    pub range: KeyRange,
    pub after: Timestamp,
    /// No write in the range may be given this timestamp or a lower one from now on.
    pub until: Timestamp,
    /// The reply ends once it has this many bytes.
    pub max_bytes: usize,
    pub with_values: bool,
    /// Whether a write whose value alone is beyond `max_bytes` is only to be listed.
    pub is_frugal: bool,
}

/// The writes that one replica has after the query's `after` and up to `until`, for the keys below `stops_before`.
/// No other write there has its lock at this replica, or will get it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChangePage {
    /// It is below the query's if a writer is undecided, or if the page is full.
    pub until: Timestamp,
    /// Set if the page has no room for the rest of the query's range.
    pub stops_before: Option<Key>,
    pub is_full: bool,
    /// The writes, if their values were asked for.
    pub rows: Vec<Row>,
    /// The writes otherwise.
    pub listed: Vec<(Key, Timestamp)>,
    pub range_tombstones: Vec<RangeTombstone>,
}

impl ChangePage {
    pub fn weight(&self) -> usize {
        Row::weigh(&self.rows) + self.listed.iter().map(|(key, _)| size_of_row(key, &[])).sum::<usize>()
    }
}
