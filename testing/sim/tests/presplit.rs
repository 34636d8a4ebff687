//! Before a bulk load the ring makes its segments, and spreads them by the bytes that are to come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::RequestId;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_protocol::presplit::{PLAN_LASTS, Phase, PlannedSegment, Presplit, REPEAT_EVERY};
use torc_protocol::room::Room;
use torc_sim::scenes::assert_seldom_fails;
use torc_sim::script::{put, read, write};
use torc_sim::{Layout, MachineId, Scenario, Topology};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const LARGEST: u64 = 400_000_000;

/// One machine of a job, with its part of the plan.
struct Tool {
    plan: Presplit,
    call: Option<RequestId>,
    next_call: Duration,
    fullest_percent: u32,
}

struct Job {
    ring: Scenario,
    segments: Vec<PlannedSegment>,
    tools: Vec<Tool>,
}

impl Job {
    fn new(layout: Layout, segments: usize, machines: usize) -> Self {
        Self::with_seed(1, layout, segments, machines)
    }

    /// The machines begin within five seconds of each other.
    fn with_seed(seed: u64, layout: Layout, segments: usize, machines: usize) -> Self {
        let mut ring = Scenario::calm(seed, layout, Tuning::default());
        if layout.nodes > 100 {
            ring.ignore_invariants();
        }
        ring.run_for(10 * SECOND);
        let border = |index| format!("load/{index:05}");
        let segments = Vec::from_iter((0..segments).map(|index| PlannedSegment {
            range: KeyRange::new(border(index), border(index + 1)),
            bytes: LARGEST - index as u64 * 7 % 13 * 10_000_000,
        }));
        let tools = segments.chunks(segments.len() / machines).zip(0..).map(|(part, index)| Tool {
            plan: Presplit { segments: part.to_vec(), phase: Phase::Spread },
            call: None,
            next_call: ring.now() + index * 37 % 50 * SECOND / 10,
            fullest_percent: 0,
        });
        Self { tools: tools.collect(), ring, segments }
    }

    fn run_for(&mut self, span: Duration) {
        let Self { ring, tools, .. } = self;
        let until = ring.now() + span;
        while ring.now() < until {
            let running = ring.running();
            for (index, tool) in tools.iter_mut().enumerate() {
                if let Some(readiness) = tool.call.and_then(|call| ring.readiness(call)) {
                    if readiness.unready == 0 && tool.plan.phase == Phase::Spread {
                        tool.plan.phase = Phase::Load;
                    }
                    let pause = if tool.plan.phase == Phase::Spread { SECOND } else { REPEAT_EVERY };
                    (tool.call, tool.next_call) = (None, ring.now() + pause);
                    tool.fullest_percent = readiness.fullest_percent;
                }
                if ring.now() >= tool.next_call {
                    tool.call = Some(ring.presplit(running[(index + 7) % running.len()], tool.plan.clone()));
                    tool.next_call = ring.now() + 40 * SECOND;
                }
            }
            ring.run_for(SECOND / 10);
        }
    }

    fn spread_within(&mut self, time_limit: Duration) {
        let began = self.ring.now();
        while let waiting @ 1.. = self.tools.iter().filter(|tool| tool.plan.phase == Phase::Spread).count() {
            assert!(self.ring.now() - began < time_limit, "{waiting} machines still wait");
            self.run_for(2 * SECOND);
            let (segments, moves) = (Topology::of(&self.ring).groups.len(), self.moves());
            let (seconds, peak) =
                ((self.ring.now() - began).as_secs(), self.most() as f64 / self.mean() as f64);
            println!(
                "{seconds} s: {segments} segments, {moves} moves, peak {peak:.3}, {waiting} machines wait"
            );
        }
        let topology = Topology::of(&self.ring);
        let ranges = BTreeSet::from_iter(topology.groups.iter().map(|group| &group.range));
        assert_eq!(self.segments.iter().find(|planned| !ranges.contains(&planned.range)), None);
        for group in &topology.groups {
            let places = Vec::from_iter(group.machines().into_iter().map(|id| self.ring.location(id)));
            for place in &places {
                assert!(places.iter().filter(|other| other.site == place.site).count() <= 2, "{group}");
                assert_eq!(places.iter().filter(|other| other.host == place.host).count(), 1, "{group}");
            }
        }
    }

    fn bytes_to_come(&self) -> BTreeMap<MachineId, u64> {
        let groups = Topology::of(&self.ring).groups;
        let mut bytes = BTreeMap::new();
        for planned in &self.segments {
            let group = &groups[groups.partition_point(|group| group.range.start <= planned.range.start) - 1];
            group.machines().into_iter().for_each(|id| *bytes.entry(id).or_default() += planned.bytes);
        }
        bytes
    }

    fn most(&self) -> u64 {
        self.bytes_to_come().into_values().max().unwrap()
    }

    fn mean(&self) -> u64 {
        5 * self.segments.iter().map(|planned| planned.bytes).sum::<u64>() / self.ring.running().len() as u64
    }

    fn moves(&self) -> u64 {
        self.ring.events().get(Event::SeatMoved)
    }

    fn demand_even(&self) -> Result<(), String> {
        let is_even = self.most() < self.mean() + 3 * LARGEST;
        is_even.then_some(()).ok_or_else(|| format!("the spread is uneven: {:?}", self.bytes_to_come()))
    }
}

/// `TORC_PRESPLIT_NODES=400` gives the size of Tallgrass's ring.
fn nodes() -> usize {
    std::env::var("TORC_PRESPLIT_NODES").map_or(30, |nodes| nodes.parse().unwrap())
}

#[test]
fn one_machine_has_a_range_spread_evenly_within_a_minute() {
    let mut job = Job::new(Layout::even(nodes(), 5), 11 * nodes(), 1);
    job.spread_within(MINUTE);
    job.demand_even().unwrap();
}

#[test]
fn many_machines_have_their_parts_spread_at_once() {
    let mut job = Job::new(Layout { nodes_per_host: 2, ..Layout::even(nodes(), 5) }, 11 * nodes(), nodes());
    job.spread_within(MINUTE);
    job.demand_even().unwrap();
}

#[test]
fn small_disks_get_what_they_have_room_for_and_all_share_a_shortage() {
    for (usual, most_percent) in [(40_000_000_000, 80), (20_000_000_000, 125)] {
        let mut job = Job::new(Layout::even(12, 5), 132, 1);
        let room = |id: MachineId| if id.0 < 3 { usual / 4 } else { usual };
        for id in job.ring.running() {
            job.ring.set_room(id, Room { spare: room(id), ..Room::default() });
        }
        job.spread_within(MINUTE);
        let fullest =
            job.bytes_to_come().into_iter().map(|(id, bytes)| 100 * bytes / room(id)).max().unwrap();
        assert!(fullest <= most_percent, "{:?}", job.bytes_to_come());
        assert_eq!(u64::from(job.tools[0].fullest_percent), fullest);
    }
}

#[test]
fn segments_stay_put_during_a_load_and_merge_once_it_is_abandoned() {
    let mut job = Job::new(Layout::even(12, 5), 48, 2);
    job.spread_within(MINUTE);
    // The segments on either side of the plan may follow their neighbours.
    let seats = |job: &Job| {
        let mut groups = Topology::of(&job.ring).groups;
        groups.retain(|group| job.segments.iter().any(|planned| planned.range.overlaps(&group.range)));
        Vec::from_iter(groups.into_iter().map(|group| (group.holding_machines(), group.range)))
    };
    let before = seats(&job);
    job.run_for(2 * REPEAT_EVERY);
    job.ring.add_machine();
    job.ring.kill(MachineId(1));
    job.ring.start(MachineId(1));
    job.run_for(2 * PLAN_LASTS);
    assert_eq!(seats(&job), before);

    job.tools.clear();
    let deadline = job.ring.now() + 20 * MINUTE;
    while let segments @ 2.. = Topology::of(&job.ring).groups.len() {
        assert!(job.ring.now() < deadline, "{segments} segments are left");
        job.run_for(MINUTE / 4);
    }
}

fn spread_through_crashes(seed: u64) -> Result<(), String> {
    let seconds = [1, 4, 6][seed as usize % 3];
    let mut job = Job::with_seed(seed, Layout::even(12, 5), 48, 2);
    let members = Topology::of(&job.ring).groups[0].machines();
    job.run_for(seconds * SECOND);
    for victim in [members[0], members[3], MachineId(7)] {
        job.ring.crash(victim);
        job.run_for(SECOND);
        job.ring.start(victim);
    }
    job.spread_within(2 * MINUTE);
    job.demand_even()
}

#[test]
fn the_spreading_goes_on_when_its_steward_and_other_nodes_crash() {
    assert_seldom_fails(0, 30, spread_through_crashes);
}

#[test]
fn a_file_whose_copies_would_swamp_a_member_is_refused_at_once() {
    let mut job = Job::new(Layout::even(5, 5), 60, 1);
    job.spread_within(2 * MINUTE);
    let mut noise = fastrand::Rng::with_seed(1);
    let entry =
        |index| (format!("load/{index:05}"), String::from_iter((0..60_000).map(|_| noise.alphanumeric())));
    let call =
        job.ring.submit(MachineId(0), 1, Request::load((0..60).map(entry).collect()).unwrap(), 2 * MINUTE);
    job.ring.run_for(SECOND / 2);
    assert!(matches!(job.ring.outcome(call), Some(Outcome::Refused)));
}

/// No plan with such a border passes the check any longer, but an earlier release has left them in some rings.
#[test]
fn an_overlong_border_is_merged_away() {
    assert_seldom_fails(0, 12, |seed| {
        let tuning = Tuning { min_segment_bytes: 16 << 10, sample_bytes: 256, ..Tuning::default() };
        let mut ring = Scenario::calm(seed, Layout::even(12, 5), tuning);
        ring.settle();
        let long = format!("k40{}", "x".repeat(5000));
        let ranges = [KeyRange::new("k".to_owned(), long.clone()), KeyRange::new(long, "l".to_owned())];
        let segments = Vec::from(ranges.map(|range| PlannedSegment { range, bytes: LARGEST }));
        let has_it = |topology: Topology| topology.groups.iter().any(|group| group.range.start.len() > 5000);
        ring.presplit(MachineId(0), Presplit { segments: segments.clone(), phase: Phase::Spread });
        ring.run_for(20 * SECOND);
        assert!(has_it(Topology::of(&ring)));
        let value = |number, attempt| format!("{number} {attempt} {}", "v".repeat(300));
        write(&mut ring, MachineId(0), |attempt| {
            Request::of((0..80).map(|number| put(&format!("k{number:02}"), value(number, attempt))))
        });
        ring.presplit(MachineId(0), Presplit { segments, phase: Phase::Done });
        ring.await_that(5 * MINUTE, |world| match has_it(Topology::of(world)) {
            true => Err("the border is still there".into()),
            false => Ok(()),
        })?;
        assert_eq!(read(&mut ring, MachineId(0), Span::new("k", "l")).len(), 80);
        ring.judge()
    });
}

#[test]
fn a_plan_with_long_borders_gives_a_node_only_a_few_seats() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    let border = |index| format!("{index:03}{}", "x".repeat(4000));
    let planned =
        |index| PlannedSegment { range: KeyRange::new(border(index), border(index + 1)), bytes: 2 << 20 };
    ring.presplit(MachineId(0), Presplit { segments: (0..300).map(planned).collect(), phase: Phase::Spread });
    ring.run_for(40 * SECOND);
    let segments = Topology::of(&ring).groups.len();
    assert!((30..200).contains(&segments), "{segments} segments");
}
