//! Machines, their disks and clocks, and the network between them, in virtual time.
//!
//! The world is a driver like any other: it keeps its side of the contract with [`torc_protocol::Node`],
//! and panics when a node breaks the other side.

mod atomic_calls;
mod cache;
mod calls;
mod clock;
mod commands;
mod disk;
mod disk_speed;
mod eras;
mod gateways;
mod histories;
mod jumps;
mod lease_calls;
mod lease_host;
mod lines;
mod link_use;
mod losses;
mod machine;
mod meter;
mod network;
mod noise;
mod presplits;
mod process;
mod processor;
mod ring_time;
mod runs;
mod schedule;
mod shared_row;
mod tcp;
mod trace;
mod translate;
mod twins;
mod wal;
mod watchers;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::time::Duration;

use torc_protocol::BootToken;
use torc_protocol::SyncTicket;
use torc_protocol::config::Tuning;
use torc_protocol::events::Events;
use torc_protocol::formats::MAX_PACKET_BYTES;
use torc_protocol::identity::NodeId;
use torc_protocol::presplit::Readiness;
use torc_protocol::store::LoadRequest;

use crate::dice::Dice;
use crate::invariants::Invariants;
pub use calls::CallId;
use calls::Calls;
pub(crate) use calls::Ending;
use commands::Commands;
pub use commands::{CommandId, Operator, Transcript};
pub use disk::Image;
use eras::Eras;
pub(crate) use link_use::OneWay;
use machine::Machine;
pub use machine::MachineId;
use network::Network;
pub use network::{Envelope, Fate};
pub(crate) use network::{Links, MessageFault, Partition};
use noise::NoisyFleet;
use process::Input;
pub use process::Turn;
pub use processor::Processor;
use ring_time::RingTime;
use runs::Runs;
pub(crate) use schedule::Schedule;
pub use tcp::Cut;
pub use trace::Trace;
pub use translate::POSSIBLY_STALE;
use twins::Twins;
use watchers::Watchers;

/// More packets in flight than this, for each machine, is a storm that feeds itself.
const MAX_BACKLOG: usize = 20_000;
/// Under light load, a node that sends more than this in one second is asking the same thing over and over.
const MAX_PACKETS_A_SECOND: usize = 20_000;
/// A real node would stand still for a tenth of a second or more over so many scans.
const MAX_SCANS_A_TURN: usize = 20_000;
/// The same for rows.
const MAX_ROWS_A_TURN: usize = 400_000;

/// What stays the same for the whole of a run.
#[derive(Clone, Debug)]
pub(crate) struct RingSpec {
    pub replicas: u8,
    pub nodes: usize,
    /// New machines are dealt to sites in this pattern, over and over.
    pub sites: &'static [u8],
    pub nodes_per_host: usize,
    /// One way, between the two nearest sites.
    pub site_latency: Duration,
    pub clock_skew: Duration,
    pub clock_drift: f64,
    /// How stale the clock readings in packets are, and so how far apart clocks can stay.
    pub clock_lag: Duration,
    /// The share of inputs that wait a moment, for others to join them in one turn.
    pub batching: f64,
    /// Whether syncs go through the real WAL, so that a write can be garbled.
    pub has_wal: bool,
    /// The share of crashes that only kill the process, and leave its boot token.
    pub share_of_kills: f64,
    /// The share of reads that find their rows missing from memory.
    pub cold_share: f64,
    pub tuning: Tuning,
}

/// Background trouble, each as a share of the packets, links or syncs. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
    pub long_delays: f64,
    pub slow_links: f64,
    /// Of the kinds of message: these straggle on every link.
    pub slow_kinds: f64,
    pub slow_syncs: f64,
}

#[expect(
    clippy::large_enum_variant,
    reason = "most events are arrivals, and a box would cost each an allocation"
)]
enum WorldEvent {
    Arrival(Envelope),
    Turn(MachineId),
    /// This watcher asks again.
    Watch(usize),
    Poll(CommandId),
    SyncDone {
        machine: MachineId,
        start: u32,
        ticket: SyncTicket,
        token: BootToken,
        batches: usize,
    },
    LoadDone {
        machine: MachineId,
        start: u32,
        request: LoadRequest,
    },
}

pub struct World {
    pub(crate) spec: RingSpec,
    pub(crate) weather: Weather,
    pub(crate) max_packets_a_second: usize,
    /// No node may send a longer packet. A script that shrinks the size of chunks may shrink this too.
    pub max_packet_bytes: usize,
    /// No turn may scan its store more often. Reads take no time here, so a turn that is too long shows only in this.
    pub max_scans_a_turn: usize,
    /// Nor may it visit more rows.
    pub max_rows_a_turn: usize,
    /// What the nodes have done so far, in about a microsecond of a real processor each.
    pub(crate) effort: u64,
    /// Computing takes no time here, so a ring that would drown in its own work shows only by exceeding this.
    pub(crate) max_effort: u64,
    pub processor: Option<Processor>,
    /// Whether nodes learn how busy that keeps them.
    pub meters_threads: bool,
    /// Real nodes always do. Here most go on trying, which leaves them more chances to give a wrong answer.
    pub refuses_when_cut_off: bool,
    /// For the nodes that start from now on.
    pub lease_settings: torc_leases::Settings,
    uses_leases: std::sync::Arc<std::sync::atomic::AtomicBool>,
    now: Duration,
    dice: Dice,
    schedule: Schedule<WorldEvent>,
    machines: Vec<Machine>,
    network: Network,
    noise: Option<NoisyFleet>,
    calls: Calls,
    watchers: Watchers,
    commands: Commands,
    /// The answer to each such call, by its number.
    presplits: Vec<Option<Readiness>>,
    eras: Eras,
    /// Whether more disks have been lost than the ring is meant to bear.
    pub(crate) is_beyond_budget: bool,
    destroyed: BTreeMap<NodeId, Duration>,
    twins: Vec<Twins>,
    runs: Runs,
    /// Of the processes that have ended.
    past_events: Events,
    /// Set while a node's own code runs, so that a panic can be attributed to it.
    acting: Option<MachineId>,
    /// `None` if they are ignored.
    invariants: Option<Invariants>,
    /// `None` unless it is watched.
    ring_time: Option<RingTime>,
    packets_sent: u64,
    /// Estimated from the packets that were encoded.
    bytes_sent: u64,
    digest: DefaultHasher,
    trace: Trace,
}

impl World {
    /// A world without machines. The first to be added founds the ring.
    pub(crate) fn new(spec: RingSpec, mut dice: Dice, trace: Trace) -> Self {
        let mut network = Network::default();
        network.slow_link_salt = dice.seed();
        Self {
            spec,
            weather: Weather::default(),
            max_packets_a_second: MAX_PACKETS_A_SECOND,
            max_packet_bytes: MAX_PACKET_BYTES,
            max_scans_a_turn: MAX_SCANS_A_TURN,
            max_rows_a_turn: MAX_ROWS_A_TURN,
            effort: 0,
            max_effort: u64::MAX,
            processor: None,
            meters_threads: false,
            refuses_when_cut_off: false,
            lease_settings: Default::default(),
            uses_leases: Default::default(),
            now: Duration::ZERO,
            dice,
            schedule: Schedule::default(),
            machines: Vec::new(),
            network,
            noise: None,
            calls: Calls::default(),
            watchers: Watchers::default(),
            commands: Commands::default(),
            presplits: Vec::new(),
            eras: Eras::default(),
            is_beyond_budget: false,
            destroyed: BTreeMap::new(),
            past_events: Events::default(),
            acting: None,
            invariants: Some(Invariants::default()),
            ring_time: None,
            twins: Vec::new(),
            runs: Runs::default(),
            packets_sent: 0,
            bytes_sent: 0,
            digest: DefaultHasher::new(),
            trace,
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// From now on only the answers are judged, and not the nodes' own state.
    pub fn ignore_invariants(&mut self) {
        self.invariants = None;
    }

    /// Changes the settings of every node, whether it runs now or starts later.
    pub fn retune(&mut self, change: impl Fn(&mut Tuning)) {
        change(&mut self.spec.tuning);
        for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
            change(process.node.tuning_mut());
        }
    }

    /// Changes the settings of the nodes that start from now on, and of no others.
    pub fn retune_later_starts(&mut self, change: impl Fn(&mut Tuning)) {
        change(&mut self.spec.tuning);
    }

    /// Runs until some node has taken one turn. Gives `None` once the time is `until`.
    pub fn step(&mut self, until: Duration) -> Option<Turn> {
        assert!(self.schedule.backlog() <= MAX_BACKLOG * self.machines.len(), "a storm of packets");
        while let Some((at, event)) = self.schedule.take_due(until) {
            self.now = at;
            match event {
                WorldEvent::Turn(machine) => return Some(self.take_turn(machine)),
                WorldEvent::Watch(watcher) => self.follow(watcher),
                WorldEvent::Poll(command) => self.poll_command(command),
                WorldEvent::Arrival(Envelope { from, to, packet, .. }) => {
                    self.note_hearing(to, from);
                    self.feed(to, Input::Packet { from, packet });
                }
                WorldEvent::LoadDone { machine, start, request } => self.finish_load(machine, start, request),
                WorldEvent::SyncDone { machine, start, ticket, token, batches } => {
                    self.finish_sync(machine, start, ticket, token, batches);
                }
            }
        }
        self.now = self.now.max(until);
        None
    }

    pub fn run_for(&mut self, span: Duration) {
        let until = self.now + span;
        while self.step(until).is_some() {}
    }

    /// Asks `demand` now and then until it is met, or gives its last complaint when `time_limit` ends.
    pub fn await_that(
        &mut self,
        time_limit: Duration,
        mut demand: impl FnMut(&mut World) -> Result<(), String>,
    ) -> Result<(), String> {
        let began = self.now;
        while let Err(complaint) = demand(self) {
            let waited = self.now - began;
            if waited >= time_limit {
                return Err(format!("after {} s, {complaint}", waited.as_secs()));
            }
            self.run_for(Duration::from_millis(200 + waited.as_millis() as u64 / 50));
        }
        Ok(())
    }

    /// Summed over every process that has ever run.
    pub fn events(&self) -> Events {
        let mut events = self.past_events.clone();
        for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            events.add_all(process.node.events());
        }
        events
    }

    pub(crate) fn acting(&self) -> Option<MachineId> {
        self.acting
    }

    pub(crate) fn packets_sent(&self) -> u64 {
        self.packets_sent
    }

    pub(crate) fn bytes_sent(&self) -> u64 {
        self.bytes_sent
    }

    /// Differs between two runs that sent or answered anything differently.
    pub(crate) fn digest(&self) -> u64 {
        self.digest.finish()
    }
}
