//! Thin voters, as in the protocol's `placement/thin_seats.rs`.
//!
//! An absent member's vote goes to a machine that copies only the latest writes, which takes no bandwidth here.
//! The seat stays thin until its full holder returns, or the thin member has filled its copy.

use crate::fleet::{Event, Fleet, Status};
use crate::segment::{Presence, Seat};
use crate::{MachineId, Seconds, SegmentId};

impl Fleet {
    pub fn review_thin_seats(&mut self, id: SegmentId) {
        let Some(delay) = self.scenario.seat_delay else { return };
        for arc in 0..self.scenario.replicas {
            let segment = &self.segments[id];
            if segment.seats[arc].is_voting() {
                self.dismiss_thin_member(id, arc);
                continue;
            }
            let member = segment.member(arc);
            let is_overdue = member.absent_since().is_some_and(|since| self.now - since >= delay);
            let is_leaving = member.is_voting() && self.machines[member.machine].status == Status::Leaving;
            if (is_overdue || is_leaving) && segment.may_seat_thin(arc) {
                self.seat_thin_member(id, arc);
            }
        }
    }

    fn seat_thin_member(&mut self, id: SegmentId, arc: usize) {
        let copier = self.segments[id].offer.map(|offer| offer.candidate);
        let Some(machine) = self.candidate(id, arc).filter(|&machine| Some(machine) != copier) else {
            return self.schedule(1, Event::Review(vec![id]));
        };
        self.dismiss_thin_member(id, arc);
        self.segments[id].thin[arc] = Some(Seat { machine, presence: Presence::Voting });
        self.machines[machine].thin_seats.push(id);
        self.schedule(self.scenario.patience(), Event::Review(vec![id]));
    }

    /// How long after the full holder of a seat has stopped a copy begins for it. A group that is short of only that one
    /// copy waits for a reboot.
    pub fn copy_delay(&self, id: SegmentId, arc: usize) -> Seconds {
        let segment = &self.segments[id];
        let may_wait = segment.thin[arc].is_some_and(|member| member.is_voting())
            && segment.full_voters().count() + 1 == segment.seats.len()
            && segment.offer.is_none_or(|offer| offer.arc != arc);
        match self.scenario.seat_delay {
            Some(delay) if may_wait => self.scenario.repair_delay().max(delay + self.scenario.patience()),
            _ => self.scenario.repair_delay(),
        }
    }

    /// The thin member of a seat, if it is able to fill its own copy.
    pub fn filler(&self, id: SegmentId, arc: usize) -> Option<MachineId> {
        let member = self.segments[id].thin[arc].filter(Seat::is_voting)?;
        (self.machines[member.machine].status == Status::Up).then_some(member.machine)
    }

    pub fn dismiss_thin_member(&mut self, id: SegmentId, arc: usize) {
        if let Some(seat) = self.segments[id].thin[arc].take()
            && !seat.is_lost()
        {
            self.machines[seat.machine].thin_seats.retain(|&held| held != id);
        }
    }
}
