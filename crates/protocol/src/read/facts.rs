//! What a reader is asked to find out, and what it has found.

use std::collections::BTreeMap;

use crate::types::{Detail, Direction, KeyRange, Timestamp};
use crate::wire::{Observation, Row};

/// Something that must be read: the first `limit` live keys of a range, now or at the timestamp `at`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Need {
    pub at: Option<Timestamp>,
    pub range: KeyRange,
    pub direction: Direction,
    pub limit: usize,
    pub detail: Detail,
}

impl Need {
    pub fn all(range: KeyRange, detail: Detail) -> Self {
        Self { at: None, range, direction: Direction::Ascending, limit: usize::MAX, detail }
    }

    pub fn first_key_now(&self) -> Need {
        Self::all(KeyRange::single(&self.range.start), Detail::Keys)
    }

    /// The need that would meet this one as well.
    pub fn with_values(&self) -> Option<Need> {
        (self.detail != Detail::Values).then(|| Need { detail: Detail::Values, ..self.clone() })
    }
}

/// What was found in reading a `Need`.
#[derive(Debug)]
pub(crate) struct Seen {
    /// As much of the range as was read before the limit was reached.
    pub covered: KeyRange,
    /// In the need's direction, with any tombstones that were listed. Empty if only a count was needed.
    pub rows: Vec<Row>,
    pub live: usize,
    pub newest: Timestamp,
    /// The memory that the rows take.
    pub bytes: usize,
}

impl Seen {
    pub fn observation(&self) -> Observation {
        let mut rows: Vec<Row> = self.rows.iter().map(Row::without_value).collect();
        rows.sort_by(|a, b| a.key.cmp(&b.key));
        Observation { range: self.covered.clone(), rows }
    }
}

pub(crate) type Facts = BTreeMap<Need, Seen>;
