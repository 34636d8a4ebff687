//! The state of the fleet, the clock that drives it, and what is measured along the way.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use crate::links::Links;
use crate::scenario::SITES;
use crate::segment::{Presence, Seat, Segment};
use crate::{DAY, MachineId, Outcome, Scenario, Seconds, SegmentId};

/// Long enough for nearly every machine to have departed, so that the founding layout is forgotten.
const WARM_UP: Seconds = 2 * DAY;
const SAMPLE_RISK_EVERY: Seconds = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Status {
    #[default]
    Up,
    Leaving,
    Down,
}

/// A place on the ring. When its machine goes for good, an empty one takes it at once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Machine {
    pub status: Status,
    pub holds: Vec<SegmentId>,
    pub thin_seats: Vec<SegmentId>,
}

impl Machine {
    pub fn segments(&self) -> Vec<SegmentId> {
        [&self.holds[..], &self.thin_seats[..]].concat()
    }
}

#[derive(Debug)]
pub(crate) enum Event {
    Review(Vec<SegmentId>),
    Restart { machine: MachineId, down_for: Seconds },
}

/// What has happened in the present second. However many segments it hits, it is one incident.
#[derive(Debug, Default)]
pub(crate) struct Incident {
    pub lost_majority: bool,
    pub operator_call: bool,
    pub data_at_risk: bool,
    pub lost_range: bool,
}

/// What else hangs on a machine whose vote some segment cannot spare.
#[derive(Debug, Default)]
struct Stake {
    /// A member is gone for good, so even a restart would need an operator.
    no_roll_call: bool,
    /// Its loss would be that of a majority of the disks.
    recent_writes: bool,
    last_full_copy: bool,
}

#[derive(Debug)]
pub(crate) struct Fleet {
    pub scenario: Scenario,
    pub rng: Xoshiro256PlusPlus,
    pub now: Seconds,
    pub machines: Vec<Machine>,
    pub segments: Vec<Segment>,
    pub links: Links,
    /// Machines that may have too few seats.
    pub light: BTreeSet<MachineId>,
    /// Segments with a bare majority.
    pub on_the_brink: BTreeSet<SegmentId>,
    /// By site: when its last outage ends.
    pub dark_until: [Seconds; SITES],
    pub incident: Incident,
    pub outcome: Outcome,
    agenda: BTreeMap<Seconds, Vec<Event>>,
    next_departure: f64,
}

pub fn simulate(scenario: Scenario, days: u32, seed: u64) -> Outcome {
    let mut fleet = Fleet::found(scenario, seed);
    (0..WARM_UP).for_each(|_| fleet.tick());
    fleet.outcome = Outcome::default();
    (0..days * DAY).for_each(|_| fleet.tick());
    fleet.conclude(days)
}

impl Fleet {
    fn found(scenario: Scenario, seed: u64) -> Self {
        let mut machines = vec![Machine::default(); scenario.machines];
        let found_segment = |id| {
            let seat = |arc| {
                let machine = scenario.first_holder(id, arc);
                machines[machine].holds.push(id);
                Seat { machine, presence: Presence::Voting }
            };
            Segment::new((0..scenario.replicas).map(seat).collect())
        };
        Self {
            scenario,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: 0,
            segments: (0..scenario.segments()).map(found_segment).collect(),
            machines,
            links: Links::new(scenario),
            light: BTreeSet::new(),
            on_the_brink: BTreeSet::new(),
            dark_until: [0; SITES],
            incident: Incident::default(),
            outcome: Outcome::default(),
            agenda: BTreeMap::new(),
            next_departure: 0.0,
        }
    }

    pub fn schedule(&mut self, delay: Seconds, event: Event) {
        self.agenda.entry(self.now + delay.max(1)).or_default().push(event);
    }

    fn tick(&mut self) {
        self.now += 1;
        let (moved, complete) = self.links.carry();
        self.outcome.bytes_copied += moved;
        complete.into_iter().for_each(|segment| self.seat_candidate(segment));
        self.balance();
        for event in self.agenda.remove(&self.now).unwrap_or_default() {
            match event {
                Event::Review(segments) => self.review_all(&segments),
                Event::Restart { machine, down_for } => self.restart(machine, down_for),
            }
        }
        while self.next_departure < f64::from(self.now) {
            self.depart();
            self.next_departure += self.gap_between_departures();
        }
        self.risk_site_outage();
        let incident = std::mem::take(&mut self.incident);
        self.outcome.lost_majorities += u32::from(incident.lost_majority);
        self.outcome.operator_calls += u32::from(incident.operator_call);
        self.outcome.calls_with_data_at_risk += u32::from(incident.data_at_risk);
        self.outcome.lost_ranges += u32::from(incident.lost_range);
        if self.now.is_multiple_of(SAMPLE_RISK_EVERY) {
            self.sample_risk();
        }
    }

    /// Adds the chance that a machine stops now whose vote some majority cannot spare. Near misses
    /// are far more common than lost majorities, so this sum settles long before their count does.
    fn sample_risk(&mut self) {
        let mut pivotal: BTreeMap<MachineId, Stake> = BTreeMap::new();
        for segment in self.on_the_brink.iter().map(|&id| &self.segments[id]) {
            for voter in segment.voters() {
                let stake = pivotal.entry(voter).or_default();
                stake.no_roll_call |= segment.lost_disks() > 0;
                stake.recent_writes |= segment.lost_disks() + 1 >= segment.majority();
                stake.last_full_copy |= segment.full_copies().eq([voter]);
            }
        }
        let chance = |percent: u8| {
            f64::from(percent) / 100.0 * self.scenario.departure_rate() * f64::from(SAMPLE_RISK_EVERY)
        };
        let (restart, loss) = (chance(self.scenario.mix.restart), chance(self.scenario.mix.loss));
        for stake in pivotal.into_values() {
            self.outcome.expected_lost_majorities += loss + restart;
            self.outcome.expected_operator_calls += if stake.no_roll_call { loss + restart } else { loss };
            if stake.recent_writes {
                self.outcome.expected_calls_with_data_at_risk += loss;
            }
            if stake.last_full_copy {
                self.outcome.expected_lost_ranges += loss;
            }
        }
    }

    fn conclude(self, days: u32) -> Outcome {
        let members = |segment: &Segment| segment.seats.iter().map(|seat| seat.machine).collect();
        let groups: BTreeSet<BTreeSet<MachineId>> = self.segments.iter().map(members).collect();
        let most_seats = self.machines.iter().map(|machine| machine.holds.len()).max().unwrap_or(0);
        Outcome {
            days,
            machines: self.machines.len(),
            distinct_groups: groups.len(),
            heaviest_bytes: most_seats as f64 * self.scenario.segment_bytes(),
            ..self.outcome
        }
    }
}
