//! Real nodes with real stores, on one thread and a made-up clock.
//!
//! There are no sockets and no gRPC, and the caches hold everything, so nothing differs from one run to the next.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tempfile::TempDir;
use torc_protocol::api::{Answer, Refusal, Transaction};
use torc_protocol::config::{Config, Tuning};
use torc_protocol::formats::{Versioned, WIRE};
use torc_protocol::identity::Location;
use torc_protocol::store::{LoadTicket, Loaded};
use torc_protocol::time::{Instant, Timestamp};
use torc_protocol::{Node, Output, Packet, RequestId, SyncTicket};
use torc_storage::{DiskStore, Folder, Loader, Sizes, Syncer};

use crate::store::{Counted, SharedTally};
use crate::tally::Work;

pub const REPLICAS: u8 = 5;
pub const SECOND: Duration = Duration::from_secs(1);
const SITES: [&str; 3] = ["north", "east", "west"];
const SEGMENT_BYTES: u64 = 4 << 20;
const FIRST_PORT: u16 = 1000;
const WALL_CLOCK: Timestamp = Timestamp(1_800_000_000_000_000);

/// How long things take. Each is rounded up to whole turns.
#[derive(Clone, Copy)]
pub struct Timing {
    pub turn: Duration,
    pub sync: Duration,
    /// Between the first two sites. The third is twice as far from the first, and three times as far from the second.
    pub round_trip: Duration,
}

enum Input {
    Packet(Vec<u8>),
    Request(RequestId, Transaction),
    Synced(SyncTicket),
    Loaded(LoadTicket, Vec<Loaded>),
}

struct Member {
    node: Node,
    syncer: Syncer,
    loader: Loader,
    tally: SharedTally,
    inputs: BTreeMap<Instant, Vec<Input>>,
    outputs: Vec<Output>,
    wake: Instant,
}

pub struct Ring {
    members: Vec<Member>,
    timing: Timing,
    /// Whether a packet counts for its receiver too.
    counts_arrivals: bool,
    now: Instant,
    /// Dropped after the stores.
    folder: TempDir,
}

fn address(number: usize) -> SocketAddr {
    ([127, 0, 0, 1], FIRST_PORT + number as u16).into()
}

impl Ring {
    pub fn new(timing: Timing, counts_arrivals: bool) -> Result<Self> {
        Ok(Self {
            members: Vec::new(),
            timing,
            counts_arrivals,
            now: Instant(0),
            folder: tempfile::tempdir()?,
        })
    }

    /// The first one founds the ring. Returns its number.
    pub fn add(&mut self, is_gateway: bool) -> Result<usize> {
        let number = self.members.len();
        let data = Folder::claim(&self.folder.path().join(number.to_string()))?;
        let store = DiskStore::open_with(data, Sizes { cache: 1 << 40, wal_file: 1 << 40 })?;
        let (syncer, loader, tally) = (store.syncer(), store.loader(), SharedTally::default());
        let config = Config {
            address: address(number),
            client_address: ([127, 0, 0, 2], address(number).port()).into(),
            location: Location { site: SITES[number % SITES.len()].into(), host: number.to_string().into() },
            is_gateway,
            found_with_replicas: (number == 0).then_some(REPLICAS),
            seeds: Vec::from_iter((number > 0).then(|| address(0))),
            // No seat moves for the sake of its load, or a copy might swamp the counts.
            tuning: Tuning { light_work: 1 << 40, max_segment_bytes: SEGMENT_BYTES, ..Tuning::default() },
        };
        let store = Box::new(Counted(store, tally.clone()));
        let wall = WALL_CLOCK + (self.now - Instant(0));
        let node = Node::start(config, store, None, number as u64, self.now, wall);
        let (inputs, outputs, wake) = (BTreeMap::new(), Vec::new(), self.now);
        self.members.push(Member { node, syncer, loader, tally, inputs, outputs, wake });
        Ok(number)
    }

    pub fn tallies(&self) -> impl Iterator<Item = &SharedTally> {
        self.members.iter().map(|member| &member.tally)
    }

    pub fn submit(&mut self, at: usize, request: RequestId, transaction: Transaction) {
        self.members[at].expect(self.now, Input::Request(request, transaction));
    }

    /// Gives a turn to each node that has anything to do, and returns their answers.
    pub fn turn(&mut self) -> Vec<(RequestId, Result<Answer, Refusal>)> {
        let Self { members, timing, counts_arrivals, now, .. } = self;
        *now = *now + timing.turn;
        let (now, mut answers) = (*now, Vec::new());
        for number in 0..members.len() {
            let member = &mut members[number];
            // Another thread would write the log out. To do so as often as the node asks would only take longer.
            if now.0.is_multiple_of(10 * SECOND.as_micros() as u64) {
                member.syncer.sync();
            }
            if member.wake > now {
                continue;
            }
            let allocated = allocation_counter::measure(|| member.take_turn(now));
            member.tally.get().add(Work::Allocation, allocated.count_total as usize);
            let mut outputs = std::mem::take(&mut member.outputs);
            for output in outputs.drain(..) {
                let member = &mut members[number];
                match output {
                    Output::Send { to, packet, .. } => {
                        let (to, mut bytes) = (usize::from(to.port() - FIRST_PORT), Vec::new());
                        packet.encode(WIRE.newest, &mut bytes);
                        for end in [number].into_iter().chain(counts_arrivals.then_some(to)) {
                            members[end].tally.get().add_packet(&packet, bytes.len());
                        }
                        members[to].expect(now + timing.delay(number, to), Input::Packet(bytes));
                    }
                    Output::Sync(ticket, _) => {
                        let every = timing.sync.as_micros() as u64;
                        member.expect(Instant((now.0 + 1).next_multiple_of(every)), Input::Synced(ticket))
                    }
                    Output::Load(load) => {
                        let rows = member.loader.load_some(load.misses, load.rows);
                        member.expect(now + timing.turn, Input::Loaded(load.ticket, rows));
                    }
                    Output::Answer { request, result, .. } => answers.push((request, result)),
                    _ => {}
                }
            }
            members[number].outputs = outputs;
        }
        answers
    }
}

impl Timing {
    fn delay(&self, from: usize, to: usize) -> Duration {
        let (from, to) = (from % SITES.len(), to % SITES.len());
        self.turn.max(self.round_trip / 2 * if from == to { 0 } else { (from + to) as u32 })
    }
}

impl Member {
    fn expect(&mut self, at: Instant, input: Input) {
        self.inputs.entry(at).or_default().push(input);
        self.wake = self.wake.min(at);
    }

    fn take_turn(&mut self, now: Instant) {
        while let Some(due) = self.inputs.first_entry().filter(|first| *first.key() <= now) {
            for input in due.remove() {
                match input {
                    Input::Packet(bytes) => {
                        self.node.receive(now, Packet::decode(WIRE.newest, &bytes).expect("a node sent it"))
                    }
                    Input::Request(id, transaction) => self.node.submit(now, id, transaction, 10 * SECOND),
                    Input::Synced(ticket) => self.node.synced(now, ticket),
                    Input::Loaded(ticket, rows) => self.node.loaded(now, ticket, rows),
                }
            }
        }
        self.node.take_outputs(now, &mut self.outputs);
        self.wake = self.node.next_wake().min(self.inputs.keys().next().copied().unwrap_or(Instant::NEVER));
    }
}
