//! One group's seats, and the rules for who may vote.

use crate::links::Reason;
use crate::{MachineId, Seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Voting,
    /// Stopped, with its disk intact.
    Down {
        since: Seconds,
    },
    /// Running again, but no voter until it has caught up.
    Restarted {
        caught_up_at: Seconds,
    },
    /// Its disk is gone. Whatever runs in its place is a stranger.
    Lost {
        since: Seconds,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Seat {
    pub machine: MachineId,
    pub presence: Presence,
}

impl Seat {
    pub fn is_voting(&self) -> bool {
        self.presence == Presence::Voting
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.presence, Presence::Lost { .. })
    }

    pub fn is_held_by(&self, machine: MachineId) -> bool {
        self.machine == machine && !self.is_lost()
    }

    pub fn absent_since(&self) -> Option<Seconds> {
        match self.presence {
            Presence::Down { since } | Presence::Lost { since } => Some(since),
            Presence::Voting | Presence::Restarted { .. } => None,
        }
    }
}

/// A seat that a newcomer is copying for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub arc: usize,
    pub candidate: MachineId,
    pub source: MachineId,
    /// Why it was first made.
    pub reason: Reason,
    /// The only member who knows of the offer.
    pub steward: MachineId,
}

#[derive(Debug)]
pub(crate) struct Segment {
    /// By arc: who has the full copy, or had it last.
    pub seats: Vec<Seat>,
    /// By arc: the thin member that the view has in that holder's place.
    pub thin: Vec<Option<Seat>>,
    /// One at a time.
    pub offer: Option<Offer>,
    pub is_stalled: bool,
}

impl Segment {
    pub fn new(seats: Vec<Seat>) -> Self {
        Self { thin: vec![None; seats.len()], seats, offer: None, is_stalled: false }
    }

    pub fn member(&self, arc: usize) -> Seat {
        self.thin[arc].unwrap_or(self.seats[arc])
    }

    fn members(&self) -> impl Iterator<Item = Seat> {
        (0..self.seats.len()).map(|arc| self.member(arc))
    }

    /// The full holders, evicted or not, and the thin members.
    pub fn everyone_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        self.seats.iter_mut().chain(self.thin.iter_mut().flatten())
    }

    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }

    pub fn voters(&self) -> impl Iterator<Item = MachineId> {
        self.members().filter(Seat::is_voting).map(|seat| seat.machine)
    }

    pub fn full_voters(&self) -> impl Iterator<Item = MachineId> {
        self.seats.iter().filter(|seat| seat.is_voting()).map(|seat| seat.machine)
    }

    pub fn lost_disks(&self) -> usize {
        self.members().filter(Seat::is_lost).count()
    }

    /// The machines that have a full copy on disk, running or not.
    pub fn full_copies(&self) -> impl Iterator<Item = MachineId> {
        self.seats.iter().filter(|seat| !seat.is_lost()).map(|seat| seat.machine)
    }

    /// A majority must vote, and a majority of the seats must stay full.
    pub fn may_seat_thin(&self, arc: usize) -> bool {
        let others = || (0..self.seats.len()).filter(|&other| other != arc);
        others().filter(|&other| self.member(other).is_voting()).count() >= self.majority()
            && others().filter(|&other| self.thin[other].is_none()).count() >= self.majority()
    }

    /// Restarted members catch up from a majority of voters, or else from a roll call of everyone.
    pub fn readmit(&mut self, now: Seconds) {
        let is_ready = |seat: &Seat| matches!(seat.presence, Presence::Restarted { caught_up_at } if caught_up_at <= now);
        let all_answer = self.members().all(|seat| seat.is_voting() || is_ready(&seat));
        if all_answer || self.voters().count() >= self.majority() {
            self.everyone_mut()
                .filter(|seat| is_ready(seat))
                .for_each(|seat| seat.presence = Presence::Voting);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Presence::*;
    use super::*;

    #[test]
    fn a_restart_needs_a_majority_of_voters_or_everyone() {
        let voters_after = |presences: [Presence; 5]| {
            let seats = presences.map(|presence| Seat { machine: 0, presence }).to_vec();
            let mut segment = Segment::new(seats);
            segment.readmit(0);
            segment.voters().count()
        };
        let (back, down) = (Restarted { caught_up_at: 0 }, Down { since: 0 });
        assert_eq!(voters_after([Voting, Voting, Voting, back, down]), 4);
        assert_eq!(voters_after([Voting, Voting, back, back, down]), 2);
        assert_eq!(voters_after([back; 5]), 5);
    }
}
