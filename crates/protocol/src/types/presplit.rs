//! What a tool tells the ring before a bulk load, so that the segments are made and spread while they are still empty.
//!
//! All of it is a hint. The ring keeps it in memory only, and no answer depends on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::api::MAX_KEY_BYTES;
use super::keys::KeyRange;

/// A plan that has not been repeated for this long counts as abandoned, and its empty segments merge again.
pub const PLAN_LASTS: Duration = Duration::from_secs(120);
/// How often a tool should repeat its plan. A member that has restarted knows nothing of it meanwhile.
pub const REPEAT_EVERY: Duration = Duration::from_secs(5);
pub const MAX_PLANNED_SEGMENTS: usize = 16 << 10;
/// The most that all of a plan's borders may weigh, since they travel in one message.
pub const MAX_BORDER_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Presplit {
    /// In key order. There may be gaps between them.
    pub segments: Vec<PlannedSegment>,
    pub phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedSegment {
    pub range: KeyRange,
    /// The size of the keys and values that it will hold, before compression.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The ring splits at both ends of each range, and moves seats until the nodes will be equally full.
    Spread,
    /// The seats stay where they are, unless a repair needs them.
    Load,
    /// The segments are like any others from now on.
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// How many of the planned segments have yet to be made, may still move, or did not answer.
    pub unready: usize,
    /// What the fullest of their nodes will hold, as a percentage of its room, if nothing compresses.
    pub fullest_percent: u32,
    /// Whether any of those nodes, or the one that was asked, has clients to which the load must yield.
    pub has_clients: bool,
}

impl Presplit {
    pub fn check(&self) -> Result<(), &'static str> {
        let ranges = || self.segments.iter().map(|segment| &segment.range);
        let borders = || ranges().flat_map(|range| [Some(&range.start), range.end.key()]).flatten();
        if self.segments.len() > MAX_PLANNED_SEGMENTS
            || borders().map(|border| border.len()).sum::<usize>() > MAX_BORDER_BYTES
        {
            Err("there are too many segments for one call")
        } else if borders().any(|border| border.len() > 2 * MAX_KEY_BYTES) {
            Err("a border is longer than any key")
        } else if self.segments.iter().any(|segment| segment.bytes > 1 << 40) {
            Err("no segment can hold that much")
        } else if ranges().any(KeyRange::is_empty) {
            Err("a segment has no keys")
        } else if !ranges().is_sorted_by(|lower, upper| !lower.end.is_above(&upper.start)) {
            Err("the segments overlap, or are not in key order")
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_must_be_in_order_and_apart() {
        let check = |ranges: &[(&'static str, &'static str)]| {
            let planned = |&(start, end)| PlannedSegment { range: KeyRange::new(start, end), bytes: 1 };
            Presplit { segments: ranges.iter().map(planned).collect(), phase: Phase::Spread }.check()
        };
        assert_eq!(check(&[("a", "b"), ("b", "c"), ("x", "y")]), Ok(()));
        for bad in [&[("a", "c"), ("b", "d")][..], &[("c", "d"), ("a", "b")], &[("b", "a")], &[("a", "a")]] {
            assert!(check(bad).is_err(), "{bad:?}");
        }
    }
}
