//! Moves the bytes. No machine sends or receives more than its link carries.
//!
//! A newcomer works only on its most urgent copies. A source serves all who ask alike.

use crate::segment::Offer;
use crate::{MachineId, Scenario, SegmentId};

/// Why a seat is on offer, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    Repair { voters: u8 },
    Leave,
    Balance,
}

impl Reason {
    fn rank(self) -> u8 {
        match self {
            Self::Repair { voters } => voters,
            Self::Leave => u8::MAX - 1,
            Self::Balance => u8::MAX,
        }
    }
}

#[derive(Debug)]
struct Copy {
    segment: SegmentId,
    source: MachineId,
    candidate: MachineId,
    rank: u8,
    bytes_left: f64,
    fastest: f64,
}

#[derive(Debug)]
pub(crate) struct Links {
    scenario: Scenario,
    copies: Vec<Copy>,
    /// How many of those are bound for each machine.
    pub queued: Vec<usize>,
    /// The rest is by machine, and worked out anew each second.
    most_urgent: Vec<u8>,
    sending: Vec<u16>,
    receiving: Vec<u16>,
}

impl Links {
    pub fn new(scenario: Scenario) -> Self {
        let machines = scenario.machines;
        Self {
            scenario,
            copies: Vec::new(),
            queued: vec![0; machines],
            most_urgent: vec![0; machines],
            sending: vec![0; machines],
            receiving: vec![0; machines],
        }
    }

    pub fn begin(&mut self, segment: SegmentId, Offer { source, candidate, reason, .. }: Offer) {
        let (bytes_left, fastest) =
            (self.scenario.segment_bytes(), self.scenario.fastest_copy(source, candidate));
        self.queued[candidate] += 1;
        self.copies.push(Copy { segment, source, candidate, rank: reason.rank(), bytes_left, fastest });
    }

    pub fn renew(&mut self, segment: SegmentId, reason: Reason) {
        self.copies
            .iter_mut()
            .filter(|copy| copy.segment == segment)
            .for_each(|copy| copy.rank = reason.rank());
    }

    pub fn abandon(&mut self, segment: SegmentId) {
        self.copies
            .extract_if(.., |copy| copy.segment == segment)
            .for_each(|copy| self.queued[copy.candidate] -= 1);
    }

    pub fn bound_for(&self, candidate: MachineId) -> Vec<SegmentId> {
        self.copies.iter().filter(|copy| copy.candidate == candidate).map(|copy| copy.segment).collect()
    }

    /// Whether the machine was copying anything in the last second, apart from what it finished.
    pub fn is_receiving(&self, candidate: MachineId) -> bool {
        self.receiving[candidate] > 0
    }

    /// Lets a second pass. Returns the bytes moved, and the segments whose copy is complete.
    pub fn carry(&mut self) -> (f64, Vec<SegmentId>) {
        self.most_urgent.fill(u8::MAX);
        self.sending.fill(0);
        self.receiving.fill(0);
        for copy in &self.copies {
            self.most_urgent[copy.candidate] = self.most_urgent[copy.candidate].min(copy.rank);
        }
        let is_running = |copy: &Copy| copy.rank == self.most_urgent[copy.candidate];
        for copy in self.copies.iter().filter(|copy| is_running(copy)) {
            self.sending[copy.source] += 1;
            self.receiving[copy.candidate] += 1;
        }
        let (link, mut moved) = (self.scenario.copy_rate(), 0.0);
        for copy in self.copies.iter_mut().filter(|copy| is_running(copy)) {
            let rivals = self.sending[copy.source].max(self.receiving[copy.candidate]);
            let bytes = (link / f64::from(rivals)).min(copy.fastest).min(copy.bytes_left);
            copy.bytes_left -= bytes;
            moved += bytes;
        }
        let complete = self.copies.extract_if(.., |copy| copy.bytes_left <= 0.0);
        let complete = complete.inspect(|copy| {
            self.receiving[copy.candidate] -= 1;
            self.queued[copy.candidate] -= 1;
        });
        (moved, complete.map(|copy| copy.segment).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each copy ends, in units of one copy alone on a link.
    fn finishes(copies: &[(MachineId, MachineId, Reason)]) -> Vec<f64> {
        let scenario = Scenario { link_mbit: 10, ..Scenario::default() };
        let (mut links, mut ends) = (Links::new(scenario), vec![0.0; copies.len()]);
        for (segment, &(source, candidate, reason)) in copies.iter().enumerate() {
            links.begin(segment, Offer { arc: 0, candidate, source, reason, steward: source });
        }
        for second in 1..2000 {
            for segment in links.carry().1 {
                ends[segment] = (f64::from(second) * scenario.copy_rate() / scenario.segment_bytes()).round();
            }
        }
        ends
    }

    #[test]
    fn both_ends_limit_a_copy_and_only_the_newcomer_puts_the_weakest_first() {
        let (weak, weakest) = (Reason::Repair { voters: 4 }, Reason::Repair { voters: 3 });
        assert_eq!(finishes(&[(0, 1, weak), (2, 3, weak)]), [1.0, 1.0]);
        assert_eq!(finishes(&[(0, 1, weak), (2, 1, weak)]), [2.0, 2.0]);
        assert_eq!(finishes(&[(0, 1, weak), (2, 1, weakest)]), [2.0, 1.0]);
        assert_eq!(finishes(&[(0, 1, weak), (0, 2, weakest)]), [2.0, 2.0]);
    }
}
