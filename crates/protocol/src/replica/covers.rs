//! What a replica measures for those who decide whether a cover is worth its cost. No answer depends on it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use super::participant::Participant;
use crate::io::Io;
use crate::replica::mvcc::layout::parse;
use crate::replica::mvcc::versions::scan_current;
use crate::types::{Direction, Heads, Key, KeyRange, Timestamp};
use crate::wire::RangeActivity;

/// The writers of so many seconds are counted. `RecentWrites` remembers at least that far back.
const SURVEYED_SECONDS: u32 = 3;

impl Participant {
    pub(super) fn survey(&self, io: &mut Io, range: &KeyRange) -> RangeActivity {
        let since = io.timestamp() - Duration::from_secs(SURVEYED_SECONDS.into());
        RangeActivity {
            writers_per_minute: self.recent_writes.count_writers(range, since) as u32
                * (60 / SURVEYED_SECONDS),
            lowest_created: creation_of_first_key(io, range, Direction::Ascending),
            highest_created: creation_of_first_key(io, range, Direction::Descending),
        }
    }

    /// A transaction has come to this segment only in order to lock these roots.
    pub(super) fn note_distant_writer(&mut self, roots: &[Key]) {
        for root in roots {
            *self.distant_writers.entry(root.clone()).or_default() += 1;
        }
    }

    /// How many such transactions each root has had since the last call.
    pub fn take_distant_writers(&mut self) -> BTreeMap<Key, u32> {
        std::mem::take(&mut self.distant_writers)
    }
}

fn creation_of_first_key(io: &Io, range: &KeyRange, direction: Direction) -> Timestamp {
    let mut created = Timestamp::ZERO;
    scan_current(&Heads(io.disk.store()), range, direction, |_, record| {
        let (version, _) = parse(record);
        if version.is_live() {
            created = version.created;
        }
        ControlFlow::Break(())
    });
    created
}
