//! Remembers which nodes have failed at something, for longer each time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::io::Io;
use crate::types::{Instant, NodeId};

/// `Tuning::steady_after` over this is how long a first strike counts.
const FIRST_STRIKE_DIVISOR: u32 = 4;
const MOST_STRIKES: u32 = 5;

#[derive(Clone, Copy, Debug)]
struct Record {
    count: u32,
    last: Instant,
}

impl Record {
    fn counts_for(self, io: &Io) -> Duration {
        io.tuning.steady_after / FIRST_STRIKE_DIVISOR * (1 << (self.count - 1))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Strikes(BTreeMap<NodeId, Record>);

impl Strikes {
    /// An attempt that `began` then has failed. Those that have run side by side count as one.
    pub fn note(&mut self, io: &Io, node: NodeId, began: Instant) {
        // A record outlasts its effect, or the next failure would be a first one again.
        self.0.retain(|_, it| io.now - it.last < 2 * it.counts_for(io) + io.tuning.steady_after);
        let record = self.0.entry(node).or_insert(Record { count: 1, last: io.now });
        if began > record.last {
            *record = Record { count: MOST_STRIKES.min(record.count + 1), last: io.now };
        }
    }

    pub fn forgive(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub fn of(&self, io: &Io, node: NodeId) -> u32 {
        self.0.get(&node).filter(|it| io.now - it.last < it.counts_for(io)).map_or(0, |it| it.count)
    }

    pub fn nodes(&self, io: &Io) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied().filter(|&node| self.of(io, node) > 0)
    }
}
