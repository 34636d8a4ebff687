//! Tallgrass's placement, with 55 seats a node and a ten-thousandth of the bytes: a load, and then machines that are replaced.
//!
//! Copies, deaths and the waits for them are six times as fast as on the fleet, and times are reported as they would be there.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::presplit::{Phase, PlannedSegment, Presplit, REPEAT_EVERY};

use super::holdings::Holdings;
use crate::dice::Dice;
use crate::scenario::{Layout, Scenario};
use crate::script::{SECOND, put};
use crate::topology::Topology;
use crate::world::MachineId;

const SHRINKAGE: u64 = 10_000;
const SPEED: u32 = 6;
/// What a donor's link gives a copy, in bytes a second.
const LINK: u64 = 16_000_000;
const SEGMENTS_PER_NODE: usize = 11;
const ROW_BYTES: usize = 3_400;
/// A byte of the articles, which are the first stretch of the keys, makes so many times the work of another.
const WORK_OF_ARTICLES: f64 = 15.0;
const READS_PER_NODE: u32 = 25;
const SLOW_ONCE_IN: Duration = Duration::from_secs(3600);
const SLOW_FOR: Duration = Duration::from_secs(60);
/// A node forgets its symptoms no faster than on the fleet, so this is scaled less than the other times.
const SICK_AFTER: Duration = Duration::from_secs(45);
/// A loading tool waits no longer for its ranges.
const LONGEST_PRESPLIT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Loading {
    /// A tool on each machine has its part of the keys spread, and then loads it
    Presplit,
    /// Puts in the order of the keys
    Sorted,
    /// Puts in a random order
    Shuffled,
}

pub struct Fleet {
    pub ring: Scenario,
    /// Of each planned segment.
    rows: Vec<usize>,
    dice: Dice,
    has_clients: bool,
    slow_spells: usize,
}

/// Peaks are of the node with the most, as a multiple of the mean.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evenness {
    pub peak_articles: f64,
    /// In whichever twelfth of the keys has the highest.
    pub peak_twelfth: f64,
    /// As reads of the articles would make it. They are computed from the placement.
    pub peak_work: f64,
    pub peak_bytes: f64,
}

/// A series of deaths.
#[derive(Clone, Copy, Debug)]
pub struct Churn {
    /// The mean of the moments before each next death.
    pub evenness: Evenness,
    /// For each byte that the dead held.
    pub copied: f64,
    /// The median times from a death until one of its seats has a full copy again, and until all have.
    pub seat_is_back: Duration,
    pub node_is_back: Duration,
}

impl Fleet {
    pub fn new(seed: u64, nodes: usize) -> Self {
        let usual = Tuning::default();
        let tuning = Tuning {
            copy_bandwidth: LINK * u64::from(SPEED) / SHRINKAGE,
            min_segment_bytes: usual.min_segment_bytes / SHRINKAGE,
            max_segment_bytes: usual.max_segment_bytes / SHRINKAGE,
            reboot_grace: usual.reboot_grace / SPEED,
            site_grace: usual.site_grace / SPEED,
            sample_bytes: 1000,
            chunk_rows: 1,
            history: 20 * SECOND,
            ..usual
        };
        let (mut ring, mut dice) = (Scenario::calm(seed, Layout::even(nodes, 5), tuning), Dice::new(seed));
        ring.ignore_invariants();
        ring.run_for(10 * SECOND);
        let rows = Vec::from_iter((0..SEGMENTS_PER_NODE * nodes).map(|_| dice.among(8..=12)));
        Self { ring, rows, dice, has_clients: false, slow_spells: 0 }
    }

    pub fn load(&mut self, loading: Loading) {
        let rows_of =
            |(segment, &rows)| Vec::from_iter((0..rows).map(|row| format!("{}/{row:02}", border(segment))));
        let segments = Vec::from_iter(self.rows.iter().enumerate().map(rows_of));
        if loading == Loading::Presplit {
            self.presplit();
            self.write(segments, 11 * SECOND);
            return self.announce(Phase::Done);
        }
        let keys = if loading == Loading::Sorted {
            segments.concat()
        } else {
            self.dice.shuffled(segments.concat())
        };
        // Sorted keys all go to one group, from which the copies have to carry them away.
        let bytes = (keys.len() * ROW_BYTES) as u64;
        let seconds =
            if loading == Loading::Sorted { 2 * bytes / self.ring.spec.tuning.copy_bandwidth } else { 300 };
        self.write(keys.into_iter().map(|key| vec![key]).collect(), Duration::from_secs(seconds));
    }

    fn plans(&self, phase: Phase) -> Vec<Presplit> {
        let segments = Vec::from_iter(self.rows.iter().enumerate().map(|(index, rows)| PlannedSegment {
            range: KeyRange::new(border(index), border(index + 1)),
            bytes: (rows * ROW_BYTES) as u64,
        }));
        segments.chunks(SEGMENTS_PER_NODE).map(|part| Presplit { segments: part.to_vec(), phase }).collect()
    }

    fn announce(&mut self, phase: Phase) {
        for (tool, plan) in self.plans(phase).into_iter().enumerate() {
            self.ring.presplit(MachineId(tool), plan);
        }
    }

    /// Each tool holds its part still as soon as that is ready.
    fn presplit(&mut self) {
        let (mut plans, began) = (self.plans(Phase::Spread), self.ring.now());
        let mut calls = vec![(None, began); plans.len()];
        while plans.iter().any(|plan| plan.phase == Phase::Spread)
            && self.ring.now() < began + LONGEST_PRESPLIT
        {
            for (tool, (plan, (call, due))) in plans.iter_mut().zip(&mut calls).enumerate() {
                if let Some(readiness) = call.and_then(|call| self.ring.readiness(call)) {
                    if readiness.unready == 0 {
                        plan.phase = Phase::Load;
                    }
                    let pause = if plan.phase == Phase::Load { REPEAT_EVERY } else { SECOND };
                    (*call, *due) = (None, self.ring.now() + pause);
                }
                if self.ring.now() >= *due {
                    *call = Some(self.ring.presplit(MachineId(tool), plan.clone()));
                    *due = self.ring.now() + 40 * SECOND;
                }
            }
            self.ring.run_for(SECOND / 4);
        }
        self.announce(Phase::Load);
    }

    /// Writes each batch of keys in one transaction, evenly within `span`, and then again those that have failed.
    fn write(&mut self, mut batches: Vec<Vec<String>>, span: Duration) {
        let pause = span / batches.len() as u32;
        for attempt in 0.. {
            let row =
                |key: &String| put(key, format!("{:1$}", format!("{key} {attempt}"), ROW_BYTES - key.len()));
            let calls = Vec::from_iter(batches.iter().enumerate().map(|(client, keys)| {
                let via = MachineId(client % self.ring.spec.nodes);
                let call = self.ring.submit(via, client, Request::of(keys.iter().map(row)), 10 * SECOND);
                self.ring.run_for(pause);
                call
            }));
            self.ring.run_for(11 * SECOND);
            let mut outcomes = calls.into_iter().map(|call| self.ring.outcome(call));
            batches.retain(|_| !matches!(outcomes.next(), Some(Some(Outcome::Answered(_)))));
            if batches.is_empty() {
                break;
            }
        }
    }

    /// `span` is in the fleet's time.
    pub fn rest(&mut self, span: Duration) {
        self.run_for(span / SPEED);
    }

    /// From now on clients read, and each machine is slow now and then, although not for long enough to fall sick.
    pub fn open_to_clients(&mut self) {
        self.has_clients = true;
        self.ring.retune(|tuning| (tuning.sick_after, tuning.light_work) = (SICK_AFTER, 20));
    }

    fn run_for(&mut self, span: Duration) {
        let (until, nodes) = (self.ring.now() + span, self.ring.running());
        let pause = SECOND / READS_PER_NODE / nodes.len() as u32;
        while self.has_clients && self.ring.now() < until {
            let node = nodes[self.dice.among(0..=nodes.len() - 1)];
            let part = if self.dice.chance(0.6) { 12 } else { 1 };
            let segment = self.dice.among(0..=self.rows.len() / part - 1);
            let key = format!("{}/{:02}", border(segment), self.dice.among(0..=self.rows[segment] - 1));
            self.ring.submit(node, 0, Request::of([Step::Read(Read::of(Span::key(&key)))]), SECOND);
            if self.dice.chance(f64::from(SPEED) / f64::from(READS_PER_NODE) / SLOW_ONCE_IN.as_secs_f64()) {
                // In turn, since two spells in a row would make a node sick.
                self.slow_spells += 1;
                self.ring.overload(
                    nodes[self.slow_spells % nodes.len()],
                    Duration::from_millis(60),
                    SLOW_FOR / SPEED,
                );
            }
            self.ring.run_for(pause);
        }
        let rest = until.saturating_sub(self.ring.now());
        self.ring.run_for(rest);
    }

    pub fn evenness(&self) -> Evenness {
        let holdings = Holdings::of(&self.ring);
        Evenness {
            peak_articles: holdings.peak_of(0),
            peak_twelfth: holdings.worst_peak(),
            peak_work: holdings.peak(|stretch| if stretch == 0 { WORK_OF_ARTICLES } else { 1.0 }),
            peak_bytes: holdings.peak(|_| 1.0),
        }
    }

    /// All that has been copied, as a multiple of what the ring holds.
    pub fn copied(&self) -> f64 {
        let held = 5 * ROW_BYTES * self.rows.iter().sum::<usize>();
        self.ring.events().get(Event::BytesCopied) as f64 / held as f64
    }

    /// Once in each `gap` of the fleet's time, a random node is destroyed, and an empty one starts at its site.
    pub fn churn(&mut self, deaths: usize, gap: Duration) -> Churn {
        let (mut lacking, mut seat_times, mut node_times) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut lost, mut readings) = (0, Vec::new());
        let copied_before = self.ring.events().get(Event::BytesCopied);
        for _ in 0..deaths {
            let running = self.ring.running();
            let victim = running[self.dice.among(0..=running.len() - 1)];
            lost += self.ring.report(victim).map_or(0, |report| report.bytes);
            let (site, died_at) = (self.ring.site(victim), self.ring.now());
            let groups = Topology::of(&self.ring).groups.into_iter();
            let bereft = groups.filter(|group| group.holding_machines().contains(&victim));
            lacking.extend(bereft.map(|group| (victim, group.range.start, died_at)));
            self.ring.destroy(victim);
            self.ring.add_machine_at(site);
            while self.ring.now() < died_at + gap / SPEED {
                self.run_for(SECOND);
                let (groups, now) = (Topology::of(&self.ring).groups, self.ring.now());
                let is_back = |(victim, start, _): &mut (MachineId, Key, Duration)| {
                    let group = groups.iter().find(|group| group.range.contains(start));
                    group.is_some_and(|group| !group.holding_machines().contains(victim))
                };
                for (victim, _, since) in lacking.extract_if(.., is_back) {
                    seat_times.push((now - since) * SPEED);
                    node_times.insert(victim, (now - since) * SPEED);
                }
            }
            readings.push(self.evenness());
        }
        node_times.retain(|victim, _| lacking.iter().all(|(it, ..)| it != victim));
        let mean = |of: fn(&Evenness) -> f64| readings.iter().map(of).sum::<f64>() / deaths as f64;
        Churn {
            evenness: Evenness {
                peak_articles: mean(|it| it.peak_articles),
                peak_twelfth: mean(|it| it.peak_twelfth),
                peak_work: mean(|it| it.peak_work),
                peak_bytes: mean(|it| it.peak_bytes),
            },
            copied: (self.ring.events().get(Event::BytesCopied) - copied_before) as f64 / lost.max(1) as f64,
            seat_is_back: median(seat_times),
            node_is_back: median(node_times.into_values().collect()),
        }
    }
}

fn border(segment: usize) -> String {
    format!("k/{segment:05}")
}

/// It is for ever if nothing has come back.
fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times.get(times.len() / 2).copied().unwrap_or(Duration::MAX)
}

impl fmt::Display for Evenness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peak_articles, peak_twelfth, peak_work, peak_bytes } = self;
        write!(
            f,
            "peaks: articles {peak_articles:.2}, any twelfth {peak_twelfth:.2}, work {peak_work:.2}, bytes {peak_bytes:.2}"
        )
    }
}

impl fmt::Display for Churn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { evenness, copied, seat_is_back, node_is_back } = self;
        write!(f, "{evenness}; {copied:.2} copied for each byte lost; ")?;
        write!(
            f,
            "a seat is back after {} s, a node after {} s",
            seat_is_back.as_secs(),
            node_is_back.as_secs()
        )
    }
}
