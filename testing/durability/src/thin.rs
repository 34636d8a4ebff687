//! Thin voters, as `journal/thin-voters.md` proposes them. The protocol does not have them yet.
//!
//! An absent member's vote goes to a machine that copies only the latest writes, which takes no bandwidth here.
//! The seat stays thin until its full holder returns, or a bulk copy has given it another.

use rand::RngExt;

use crate::fleet::{Event, Fleet, Status};
use crate::segment::{Presence, Seat};
use crate::{MachineId, SegmentId};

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
        let Some(machine) = self.thin_candidate(id, arc) else {
            return self.schedule(1, Event::Review(vec![id]));
        };
        self.dismiss_thin_member(id, arc);
        self.segments[id].thin[arc] = Some(Seat { machine, presence: Presence::Voting });
        self.machines[machine].thin_seats.push(id);
    }

    /// Never the machine that is making the bulk copy, since a voter cannot make one.
    fn thin_candidate(&mut self, id: SegmentId, arc: usize) -> Option<MachineId> {
        let copier = self.segments[id].offer.map(|offer| offer.candidate);
        for _ in 0..self.machines.len() {
            let machine = self.rng.random_range(0..self.machines.len());
            if Some(machine) != copier && self.may_hold(id, arc, machine) {
                return Some(machine);
            }
        }
        None
    }

    pub fn dismiss_thin_member(&mut self, id: SegmentId, arc: usize) {
        if let Some(seat) = self.segments[id].thin[arc].take()
            && !seat.is_lost()
        {
            self.machines[seat.machine].thin_seats.retain(|&held| held != id);
        }
    }
}
