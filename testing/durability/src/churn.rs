//! How machines go and come back. Each departs independently of all others, at a steady rate, or with its whole site.

use rand::RngExt;
use rand_distr::{Exp1, StandardNormal};

use crate::fleet::{Event, Fleet, Status};
use crate::scenario::SITES;
use crate::segment::Presence;
use crate::{DAY, MachineId, Scenario, Seconds, SegmentId};

/// Down times are log-normal: one in ten is under 9 s, and one in ten over 7 minutes.
const MEDIAN_DOWN_TIME: f64 = 60.0;
const DOWN_TIME_SIGMA: f64 = 1.5;
/// A view change and a catch-up.
const REJOIN: Seconds = 2;
/// The bytes a second that a machine misses at peak load.
const MISSED_WRITES: f64 = 250e3;

impl Fleet {
    pub fn gap_between_departures(&mut self) -> f64 {
        self.rng.sample::<f64, _>(Exp1) / (self.scenario.departure_rate() * self.machines.len() as f64)
    }

    pub fn depart(&mut self) {
        let machine = self.rng.random_range(0..self.machines.len());
        if self.machines[machine].status == Status::Down {
            return;
        }
        let touched = self.concerned_by(machine);
        let (mix, lot, since) = (self.scenario.mix, self.rng.random_range(0..100), self.now);
        self.machines[machine].status = if lot < mix.graceful {
            Status::Leaving
        } else if lot < mix.graceful + mix.restart {
            let spread = (DOWN_TIME_SIGMA * self.rng.sample::<f64, _>(StandardNormal)).exp();
            self.stop(machine, (MEDIAN_DOWN_TIME * spread) as Seconds)
        } else {
            self.mark_seats(machine, Presence::Lost { since });
            self.machines[machine].holds.clear();
            self.machines[machine].thin_seats.clear();
            Status::Up
        };
        self.links.bound_for(machine).into_iter().for_each(|segment| self.withdraw_offer(segment));
        self.light.insert(machine);
        self.finish_leave(machine);
        self.follow_up(touched);
    }

    /// With the chance of one second, all the running machines of some site stop together.
    pub fn risk_site_outage(&mut self) {
        let Scenario { site_outages_a_year, site_outage, .. } = self.scenario;
        if site_outages_a_year == 0 || !self.rng.random_ratio(site_outages_a_year, 365 * DAY) {
            return;
        }
        let site = self.rng.random_range(0..SITES);
        self.dark_until[site] = self.now + site_outage;
        self.outcome.site_outages += 1;
        let mut touched = Vec::new();
        for machine in 0..self.machines.len() {
            if self.scenario.site(machine) == site && self.machines[machine].status != Status::Down {
                touched.extend(self.concerned_by(machine));
                self.machines[machine].status = self.stop(machine, site_outage);
                self.links.bound_for(machine).into_iter().for_each(|segment| self.withdraw_offer(segment));
            }
        }
        self.follow_up(touched);
    }

    pub fn is_at_dark_site(&self, machine: MachineId) -> bool {
        self.now < self.dark_until[self.scenario.site(machine)]
    }

    fn concerned_by(&self, machine: MachineId) -> Vec<SegmentId> {
        [self.machines[machine].segments(), self.links.bound_for(machine)].concat()
    }

    fn stop(&mut self, machine: MachineId, down_for: Seconds) -> Status {
        self.schedule(down_for, Event::Restart { machine, down_for });
        self.mark_seats(machine, Presence::Down { since: self.now });
        Status::Down
    }

    fn follow_up(&mut self, touched: Vec<SegmentId>) {
        self.review_all(&touched);
        if let Some(delay) = self.scenario.seat_delay {
            self.schedule(delay, Event::Review(touched.clone()));
        }
        self.schedule(self.scenario.repair_delay(), Event::Review(touched));
    }

    /// The machine keeps those seats that nobody has taken meanwhile.
    pub fn restart(&mut self, machine: MachineId, down_for: Seconds) {
        let catching_up =
            REJOIN + (f64::from(down_for) * MISSED_WRITES / self.scenario.copy_rate()) as Seconds;
        self.machines[machine].status = Status::Up;
        self.mark_seats(machine, Presence::Restarted { caught_up_at: self.now + catching_up });
        let kept = self.machines[machine].segments();
        self.review_all(&kept);
        self.schedule(catching_up, Event::Review(kept));
    }

    /// A leaver goes with its last seat, and an empty machine takes its place.
    pub fn finish_leave(&mut self, machine: MachineId) {
        let machine = &mut self.machines[machine];
        if machine.status == Status::Leaving && machine.holds.is_empty() {
            machine.status = Status::Up;
        }
    }

    fn mark_seats(&mut self, machine: MachineId, presence: Presence) {
        for segment in self.machines[machine].segments() {
            let seats = self.segments[segment].everyone_mut();
            seats.filter(|seat| seat.is_held_by(machine)).for_each(|seat| seat.presence = presence);
        }
    }
}
