//! Who gets which seat, and when: the protocol's maintenance, without its messages.
//!
//! Only a majority of voters can replace anyone. A segment without one waits for all its members, and
//! needs an operator if one of them is gone for good.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::fleet::{Event, Fleet, Status};
use crate::links::Reason;
use crate::segment::{Offer, Presence, Seat, Segment};
use crate::{MachineId, Seconds, SegmentId};

/// In shares of the seats: a machine below the first is given more, and one above the second is seldom a candidate.
const SMALL: f64 = 0.7;
const BUSY: f64 = 1.05;
/// How many others a machine knows of.
const CONTACTS: usize = 72;
/// A machine declines further segments while it is copying so many. One is usually for balance, and gives way.
const QUEUED_COPIES: usize = 2;
const NEXT_OFFER: Seconds = 15;

impl Fleet {
    pub fn review_all(&mut self, segments: &[SegmentId]) {
        segments.iter().for_each(|&id| self.review(id));
    }

    fn review(&mut self, id: SegmentId) {
        self.segments[id].readmit(self.now);
        self.review_thin_seats(id);
        let segment = &mut self.segments[id];
        let (voters, majority) = (segment.voters().count(), segment.majority());
        self.incident.lost_majority |= voters < majority && !segment.is_stalled;
        segment.is_stalled = voters < majority;
        if voters == majority {
            self.on_the_brink.insert(id);
        } else {
            self.on_the_brink.remove(&id);
        }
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
            let is_intact = segment.full_voters().next() == Some(offer.steward)
                && segment.full_voters().any(|voter| voter == offer.source);
            match vacancy {
                Some((arc, reason)) if is_intact && arc == offer.arc => return self.links.renew(id, reason),
                None if offer.reason == Reason::Balance && self.may_move(id, offer.arc, offer.candidate) => {
                    return self.links.renew(id, Reason::Balance);
                }
                _ => self.withdraw_offer(id),
            }
        }
        let Some((arc, reason)) = vacancy else { return };
        match self.newcomer(id, arc) {
            Some((queued, _)) if queued >= QUEUED_COPIES => {
                self.schedule(NEXT_OFFER, Event::Review(vec![id]))
            }
            Some((_, newcomer)) => self.offer(id, arc, newcomer, reason),
            None => {
                if let Some(candidate) = self.filler(id, arc).or_else(|| self.candidate(id, arc)) {
                    self.offer(id, arc, candidate, reason);
                }
            }
        }
    }

    /// A light machine for which a group that lacks only this copy waits, and how many copies it is making already.
    fn newcomer(&self, id: SegmentId, arc: usize) -> Option<(usize, MachineId)> {
        let segment = &self.segments[id];
        let may_wait = self.fullness(self.filler(id, arc)?) >= SMALL
            && segment.full_voters().count() + 1 == segment.seats.len()
            && self.now - segment.seats[arc].absent_since()? < self.scenario.newcomer_grace;
        let light = self
            .light
            .iter()
            .filter(|&&it| may_wait && self.fullness(it) < SMALL && self.may_hold(id, arc, it));
        light.map(|&machine| (self.links.queued[machine], machine)).min()
    }

    fn vacancy(&self, id: SegmentId) -> Option<(usize, Reason)> {
        let segment = &self.segments[id];
        let absences =
            segment.seats.iter().enumerate().filter_map(|(arc, seat)| Some((seat.absent_since()?, arc)));
        // A seat without a vote comes before a thin one, unless the thin one's copy has begun.
        let can_wait = |arc: usize| {
            segment.member(arc).is_voting() && segment.offer.is_none_or(|offer| offer.arc != arc)
        };
        let overdue = absences.filter(|&(since, arc)| {
            let seat = segment.seats[arc];
            self.now - since >= self.copy_delay(id, arc)
                && (seat.is_lost() || !self.is_at_dark_site(seat.machine))
        });
        let empty = overdue.min_by_key(|&(since, arc)| (can_wait(arc), since, arc));
        let is_leaving =
            |seat: &Seat| !seat.is_lost() && self.machines[seat.machine].status == Status::Leaving;
        let repair =
            empty.map(|(_, arc)| (arc, Reason::Repair { voters: segment.full_voters().count() as u8 }));
        repair.or_else(|| Some((segment.seats.iter().position(is_leaving)?, Reason::Leave)))
    }

    /// If nobody is found, the segment is looked at again later.
    pub fn candidate(&mut self, id: SegmentId, arc: usize) -> Option<MachineId> {
        for step in 0..self.machines.len() {
            let candidate = self.rng.random_range(0..self.machines.len());
            let is_spared = step < CONTACTS && self.fullness(candidate) > BUSY;
            if !is_spared && self.may_hold(id, arc, candidate) {
                return Some(candidate);
            }
        }
        self.schedule(self.scenario.repair_delay(), Event::Review(vec![id]));
        None
    }

    /// Distinct machines, and no majority at one site, whether thin members stay or their holders return. While a
    /// site is dark, a vote matters more than that.
    pub fn may_hold(&self, id: SegmentId, arc: usize, machine: MachineId) -> bool {
        let segment = &self.segments[id];
        let is_at_same_site = |seat: Seat| self.scenario.site(seat.machine) == self.scenario.site(machine);
        let crowds = |&other: &usize| {
            other != arc && (is_at_same_site(segment.seats[other]) || is_at_same_site(segment.member(other)))
        };
        let lacks_a_site =
            self.dark_until.iter().any(|&until| self.now < until) && !segment.member(arc).is_voting();
        self.machines[machine].status == Status::Up
            && !segment.seats.iter().chain(segment.thin.iter().flatten()).any(|seat| seat.is_held_by(machine))
            && (lacks_a_site || (0..segment.seats.len()).filter(crowds).count() + 1 < segment.majority())
    }

    /// For balance, which waits for a whole group.
    fn may_move(&self, id: SegmentId, arc: usize, taker: MachineId) -> bool {
        self.segments[id].seats.iter().all(Seat::is_voting) && self.may_hold(id, arc, taker)
    }

    /// Each machine that has too few seats, and copies nothing else, takes one from a machine with many.
    pub fn balance(&mut self) {
        let is_idle =
            |&taker: &MachineId| self.machines[taker].status == Status::Up && !self.links.is_receiving(taker);
        let idle: Vec<MachineId> = self.light.iter().copied().filter(is_idle).collect();
        idle.into_iter().for_each(|taker| self.fill_up(taker));
    }

    fn fullness(&self, machine: MachineId) -> f64 {
        let seats = self.segments.len() * self.scenario.replicas;
        (self.machines[machine].holds.len() * self.machines.len()) as f64 / seats as f64
    }

    fn fill_up(&mut self, taker: MachineId) {
        if self.fullness(taker) >= SMALL {
            self.light.remove(&taker);
            return;
        }
        let giver = self.rng.random_range(0..self.machines.len());
        let seats = self.machines[giver].holds.iter().filter_map(|&id| {
            let Segment { seats, offer, .. } = &self.segments[id];
            let arc = seats.iter().position(|seat| seat.is_held_by(giver))?;
            (offer.is_none() && self.may_move(id, arc, taker)).then_some((id, arc))
        });
        if self.fullness(giver) > 1.0
            && let Some(&(id, arc)) = seats.collect::<Vec<_>>().choose(&mut self.rng)
        {
            self.offer(id, arc, taker, Reason::Balance);
        }
    }

    fn offer(&mut self, id: SegmentId, arc: usize, candidate: MachineId, reason: Reason) {
        let segment = &mut self.segments[id];
        let source = segment.full_voters().choose(&mut self.rng);
        let (source, steward) =
            source.zip(segment.full_voters().next()).expect("every majority has a full member");
        self.links.begin(id, *segment.offer.insert(Offer { arc, candidate, source, reason, steward }));
    }

    pub fn withdraw_offer(&mut self, id: SegmentId) {
        if self.segments[id].offer.take().is_some() {
            self.links.abandon(id);
        }
    }

    pub fn seat_candidate(&mut self, id: SegmentId) {
        let Offer { arc, candidate, .. } = self.segments[id].offer.take().expect("every copy has its offer");
        if let Some(since) = self.segments[id].seats[arc].absent_since() {
            self.outcome.repair_seconds += u64::from(self.now - since);
        }
        self.reseat(id, arc, candidate);
        self.review(id);
    }

    fn reseat(&mut self, id: SegmentId, arc: usize, candidate: MachineId) {
        self.dismiss_thin_member(id, arc);
        let seat = &mut self.segments[id].seats[arc];
        let before = std::mem::replace(seat, Seat { machine: candidate, presence: Presence::Voting });
        if !before.is_lost() {
            self.machines[before.machine].holds.retain(|&held| held != id);
            self.finish_leave(before.machine);
        }
        self.machines[candidate].holds.push(id);
        self.light.insert(before.machine);
    }

    /// The operator comes at once, and gives up everyone who is not voting.
    fn recover(&mut self, id: SegmentId) {
        self.incident.operator_call = true;
        self.incident.data_at_risk |= self.segments[id].lost_disks() >= self.segments[id].majority();
        self.incident.lost_range |= self.segments[id].full_copies().next().is_none();
        for arc in 0..self.scenario.replicas {
            if !self.segments[id].member(arc).is_voting()
                && let Some(candidate) = self.candidate(id, arc)
            {
                self.reseat(id, arc, candidate);
            }
        }
        self.schedule(1, Event::Review(vec![id]));
    }
}
