//! Who gets which seat, and when: the protocol's upkeep, without its messages.
//!
//! Only a majority of voters can replace anyone. A segment without one waits for all its members, and
//! needs an operator if one of them is gone for good.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::fleet::{Event, Fleet, Status};
use crate::links::Reason;
use crate::segment::{Offer, Presence, Seat, Segment};
use crate::{Heirs, MachineId, Order, SegmentId, Source, StandIns};

/// In shares of the seats: a machine below the first is given more, and one above the second is seldom an heir.
const SMALL: f64 = 0.7;
const BUSY: f64 = 1.05;
/// How many others a machine knows of.
const CONTACTS: usize = 72;

impl Fleet {
    pub fn review_all(&mut self, segments: &[SegmentId]) {
        segments.iter().for_each(|&id| self.review(id));
    }

    fn review(&mut self, id: SegmentId) {
        let segment = &mut self.segments[id];
        segment.readmit(self.now);
        let (voters, majority) = (segment.voters().count(), segment.majority());
        self.incident.lost_majority |= voters < majority && !segment.is_stalled;
        segment.is_stalled = voters < majority;
        match voters == majority {
            true => self.on_the_brink.insert(id),
            false => self.on_the_brink.remove(&id),
        };
        if voters >= majority {
            return self.update_offer(id);
        }
        self.withdraw_offer(id);
        if self.segments[id].lost_disks() > 0 {
            self.recover(id);
        }
    }

    /// A copy starts from nothing whenever its seat, its source or its steward changes.
    fn update_offer(&mut self, id: SegmentId) {
        let (segment, vacancy) = (&self.segments[id], self.vacancy(id));
        if let Some(offer) = segment.offer {
            let is_intact = segment.voters().next() == Some(offer.steward)
                && segment.voters().any(|voter| voter == offer.source);
            match vacancy {
                Some((arc, reason)) if is_intact && arc == offer.arc => return self.links.renew(id, reason),
                None if self.may_return(id, offer.arc) && offer.heir == segment.seats[offer.arc].owner => {
                    return self.links.renew(id, Reason::Return);
                }
                _ => self.withdraw_offer(id),
            }
        }
        if let Some((arc, reason)) = vacancy
            && let Some(heir) = self.heir(id, arc)
        {
            self.offer(id, arc, heir, reason);
        }
    }

    fn vacancy(&self, id: SegmentId) -> Option<(usize, Reason)> {
        let segment = &self.segments[id];
        let absences =
            segment.seats.iter().enumerate().filter_map(|(arc, seat)| Some((seat.absent_since()?, arc)));
        let mut overdue = absences.filter(|(since, _)| self.now - since >= self.scenario.patience());
        let empty = match self.scenario.order {
            Order::LowestArc => overdue.next(),
            Order::LongestAbsent => overdue.min(),
        };
        let is_leaving =
            |seat: &Seat| !seat.is_lost() && self.machines[seat.machine].status == Status::Leaving;
        let repair = empty.map(|(_, arc)| (arc, Reason::Repair { voters: segment.voters().count() as u8 }));
        repair.or_else(|| Some((segment.seats.iter().position(is_leaving)?, Reason::Leave)))
    }

    /// If nobody is found, the segment is looked at again later.
    fn heir(&mut self, id: SegmentId, arc: usize) -> Option<MachineId> {
        let (owner, fleet) = (self.segments[id].seats[arc].owner, self.machines.len());
        for step in 0..fleet {
            let candidate = match self.scenario.heirs {
                Heirs::One => (owner + step) % fleet,
                Heirs::Scattered => self.rng.random_range(0..fleet),
            };
            let is_spared = self.scenario.stand_ins == StandIns::Level
                && step < CONTACTS
                && self.fullness(candidate) > BUSY;
            if !is_spared && self.may_hold(id, arc, candidate) {
                return Some(candidate);
            }
        }
        self.schedule(self.scenario.patience(), Event::Review(vec![id]));
        None
    }

    /// Distinct machines, and no majority at one site. Nobody takes a seat that would bar it from its own.
    fn may_hold(&self, id: SegmentId, arc: usize, machine: MachineId) -> bool {
        let segment = &self.segments[id];
        let others = || segment.seats.iter().enumerate().filter(|(at, _)| *at != arc).map(|(_, seat)| seat);
        let site = self.scenario.site(machine);
        self.machines[machine].status == Status::Up
            && !segment.seats.iter().any(|seat| seat.is_held_by(machine))
            && others().all(|seat| seat.owner != machine)
            && others().filter(|seat| self.scenario.site(seat.machine) == site).count() + 1
                < segment.majority()
    }

    fn may_return(&self, id: SegmentId, arc: usize) -> bool {
        let seats = &self.segments[id].seats;
        self.scenario.stand_ins != StandIns::Stay
            && seats.iter().all(Seat::is_voting)
            && self.may_hold(id, arc, seats[arc].owner)
    }

    /// Each owner that copies nothing else asks for one of its seats back.
    pub fn fetch_back(&mut self) {
        let is_idle =
            |&owner: &MachineId| self.machines[owner].status == Status::Up && !self.links.is_receiving(owner);
        let idle: Vec<MachineId> = self.owed.iter().copied().filter(is_idle).collect();
        for owner in idle {
            if self.scenario.stand_ins == StandIns::Level {
                self.fill_up(owner);
                continue;
            }
            let stretch = self.machines[owner].stretch.iter().copied();
            let mut away =
                stretch.filter(|&(id, arc)| !self.segments[id].seats[arc].is_held_by(owner)).peekable();
            if self.scenario.stand_ins == StandIns::Stay || away.peek().is_none() {
                self.owed.remove(&owner);
            } else if let Some((id, arc)) =
                away.find(|&(id, arc)| self.segments[id].offer.is_none() && self.may_return(id, arc))
            {
                self.offer(id, arc, owner, Reason::Return);
            }
        }
    }

    fn fullness(&self, machine: MachineId) -> f64 {
        let seats = self.segments.len() * self.scenario.replicas;
        (self.machines[machine].holds.len() * self.machines.len()) as f64 / seats as f64
    }

    fn fill_up(&mut self, taker: MachineId) {
        if self.fullness(taker) >= SMALL {
            self.owed.remove(&taker);
            return;
        }
        let giver = self.rng.random_range(0..self.machines.len());
        let seats = self.machines[giver].holds.iter().filter_map(|&id| {
            let Segment { seats, offer, .. } = &self.segments[id];
            let arc = seats.iter().position(|seat| seat.is_held_by(giver))?;
            (offer.is_none() && seats.iter().all(Seat::is_voting) && self.may_hold(id, arc, taker))
                .then_some((id, arc))
        });
        if self.fullness(giver) > 1.0
            && let Some(&(id, arc)) = seats.collect::<Vec<_>>().choose(&mut self.rng)
        {
            self.segments[id].seats[arc].owner = taker;
            self.offer(id, arc, taker, Reason::Return);
        }
    }

    fn offer(&mut self, id: SegmentId, arc: usize, heir: MachineId, reason: Reason) {
        let (segment, scenario) = (&mut self.segments[id], &self.scenario);
        let is_preferred = |&voter: &MachineId| {
            scenario.source == Source::SameSite && scenario.site(voter) == scenario.site(heir)
        };
        let preferred = segment.voters().filter(is_preferred).choose(&mut self.rng);
        let source = preferred.or_else(|| segment.voters().choose(&mut self.rng));
        let (source, steward) = source.zip(segment.voters().next()).expect("only a majority makes offers");
        self.links.begin(id, *segment.offer.insert(Offer { arc, heir, source, steward }), reason);
    }

    pub fn withdraw_offer(&mut self, id: SegmentId) {
        if self.segments[id].offer.take().is_some() {
            self.links.abandon(id);
        }
    }

    pub fn seat_heir(&mut self, id: SegmentId) {
        let Offer { arc, heir, .. } = self.segments[id].offer.take().expect("every copy has its offer");
        if let Some(since) = self.segments[id].seats[arc].absent_since() {
            self.outcome.repair_seconds += u64::from(self.now - since);
        }
        self.reseat(id, arc, heir);
        self.review(id);
    }

    fn reseat(&mut self, id: SegmentId, arc: usize, heir: MachineId) {
        let seat = &mut self.segments[id].seats[arc];
        let before = std::mem::replace(seat, Seat { machine: heir, presence: Presence::Voting, ..*seat });
        if !before.is_lost() {
            self.machines[before.machine].holds.retain(|&held| held != id);
            self.finish_leave(before.machine);
        }
        self.machines[heir].holds.push(id);
        if self.scenario.stand_ins == StandIns::Level {
            self.segments[id].seats[arc].owner = heir;
            self.owed.insert(before.machine);
        } else {
            self.owed.insert(before.owner);
        }
    }

    /// The operator comes at once, and gives up everyone who is not voting.
    fn recover(&mut self, id: SegmentId) {
        self.incident.operator_call = true;
        self.incident.data_at_risk |= self.segments[id].lost_disks() >= self.segments[id].majority();
        for arc in 0..self.scenario.replicas {
            if !self.segments[id].seats[arc].is_voting()
                && let Some(heir) = self.heir(id, arc)
            {
                self.reseat(id, arc, heir);
            }
        }
        self.schedule(1, Event::Review(vec![id]));
    }
}
