//! Writes of whole ranges, which name none of their keys.

use serde::{Deserialize, Serialize};

use crate::types::bulk_file::BulkFile;
use crate::types::{KeyRange, Timestamp};

/// Deletes every key of a range, or fills an empty one. It locks all the keys, whether or not they exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RangeWrite {
    pub range: KeyRange,
    /// A deletion is refused if the range may have been written after this, so a late copy does nothing.
    pub since: Timestamp,
    /// What fills the range. Its keys outside that do not count. It comes last, so that the WAL can refer to it.
    pub file: Option<BulkFile>,
}

impl RangeWrite {
    pub fn within(&self, range: &KeyRange) -> Option<Self> {
        self.range.overlaps(range).then(|| Self { range: self.range.intersect(range), ..self.clone() })
    }
}

/// A committed [`RangeWrite`] without a file. It stands for a tombstone at `at` for every key of the range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeTombstone {
    pub range: KeyRange,
    pub at: Timestamp,
}

impl RangeTombstone {
    pub fn hides(&self, key: &[u8], written: Timestamp) -> bool {
        written < self.at && self.range.contains(key)
    }
}
