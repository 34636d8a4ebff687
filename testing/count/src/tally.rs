//! The work that some nodes have done.

use std::collections::BTreeMap;

use torc_protocol::store::Table;
use torc_protocol::{Kind, Packet};

use crate::record::Counts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Packet,
    Message(Kind),
    /// Of the packets, before a connection shortens their headers.
    Bytes,
    Allocation,
    Lookup(Table),
    Scanned(Table),
    Written(Table),
    /// The bytes of the written rows.
    Logged,
}

impl Work {
    fn column(self) -> usize {
        match self {
            Self::Packet => 0,
            Self::Message(_) => 1,
            Self::Bytes => 2,
            Self::Allocation => 3,
            Self::Lookup(_) => 4,
            Self::Scanned(_) => 5,
            Self::Written(_) => 6,
            Self::Logged => 7,
        }
    }
}

#[derive(Default)]
pub struct Tally(BTreeMap<Work, f64>);

impl Tally {
    pub fn add(&mut self, work: Work, count: usize) {
        allocation_counter::opt_out(|| *self.0.entry(work).or_default() += count as f64);
    }

    pub fn add_packet(&mut self, packet: &Packet, bytes: usize) {
        self.add(Work::Packet, 1);
        self.add(Work::Bytes, bytes);
        packet.kinds().for_each(|kind| self.add(Work::Message(kind), 1));
    }

    pub fn get(&self, work: Work) -> f64 {
        self.0.get(&work).copied().unwrap_or_default()
    }

    pub fn add_scaled(&mut self, other: &Self, factor: f64) {
        other.0.iter().for_each(|(&work, count)| *self.0.entry(work).or_default() += count * factor);
    }

    pub fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        self.0.iter().for_each(|(work, count)| counts[work.column()] += count);
        counts
    }

    pub fn details(&self) -> String {
        let shown = self.0.iter().filter(|&(_, &count)| count >= 0.02);
        shown.map(|(work, count)| format!("\n{count:>12.2}  {work:?}")).collect()
    }
}
