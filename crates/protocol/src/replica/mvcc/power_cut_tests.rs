//! Versions reach a disk in every way and in any order, and the power fails after any batch. A scan that hops over the
//! saved runs of tombstones must find what a plain walk finds.

#![expect(clippy::disallowed_types, reason = "a store must be `Send`, and its log has to outlive it")]

use std::net::Ipv4Addr;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use fastrand::Rng;

use super::layout::parse;
use super::tombstone_runs::TombstoneRuns;
use super::versions::{collect_tombstone, deletion_of, newest, scan_current};
use crate::io::{Disk, Io};
use crate::replica::server::Server;
use crate::replica::state::Contents;
use crate::types::memory_store::Memory;
use crate::types::store::Visitor;
use crate::types::{
    Change, Direction, Incarnation, Instant, Key, KeyRange, NodeId, Peer, Sender, Store, Table, Timestamp,
    Tuning, Value,
};
use crate::wire::{Epoch, Merging, Row, TaskId, Version, View};

type Log = Arc<Mutex<Vec<Vec<Change>>>>;

/// Keeps all its batches, and checks after each what a restart would find.
struct CheckedStore {
    rows: Memory,
    log: Log,
}

impl Store for CheckedStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.rows.scan(table, start, end, direction, visit);
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.log.lock().unwrap().push(batch.clone());
        self.rows.write(batch);
        let mut saved = TombstoneRuns::load(&self.rows, &Tuning::default());
        check_scan(&mut saved, &self.rows, &KeyRange::ALL, Direction::Ascending, Timestamp::MAX);
    }
}

/// Returns how many rows the scan has hopped over.
fn check_scan(
    runs: &mut TombstoneRuns,
    store: &dyn Store,
    range: &KeyRange,
    direction: Direction,
    at: Timestamp,
) -> usize {
    let mut visited = Vec::new();
    let latest_hopped = runs.scan(store, range, direction, at, |key, _| {
        visited.push(key.to_vec());
        ControlFlow::Continue(())
    });
    let (mut visited, mut hopped) = (visited.into_iter().peekable(), 0);
    scan_current(store, range, direction, |key, record| {
        if visited.next_if(|visited| visited == key).is_none() {
            let version = parse(record).0;
            assert!(!version.is_live() && version.at <= latest_hopped.min(at), "{key:?} hides {version:?}");
            hopped += 1;
        }
        ControlFlow::Continue(())
    });
    assert_eq!(visited.next(), None);
    hopped
}

struct Node {
    io: Io,
    server: Server,
    log: Log,
}

impl Node {
    /// Each start has another idea of what a long run is.
    fn start(rng: &mut Rng, log: Log) -> Self {
        let mut rows = Memory::default();
        log.lock().unwrap().iter().for_each(|batch| rows.write(batch.clone()));
        let peer = Peer { id: NodeId(0), address: (Ipv4Addr::LOCALHOST, 0).into() };
        let me = Sender { peer, incarnation: Incarnation(1) };
        let tuning = Tuning { page_rows: 64 * rng.usize(1..4), ..Tuning::default() };
        let disk = Disk::new(Box::new(CheckedStore { rows, log: log.clone() }), None, me.incarnation);
        let mut io = Io::new(me, tuning, rng.fork(), disk, TaskId(0), Instant(0), Timestamp::ZERO);
        let mut server = Server::load(&mut io);
        let view = View {
            range: KeyRange::ALL,
            epoch: Epoch::default().next(),
            members: Vec::new(),
            merging: Merging::No,
            txn_gc_ts: Default::default(),
            ancestry: Default::default(),
            covers: Default::default(),
        };
        server.replicas.adopt(&mut io, &Arc::new(view));
        server.replicas.get_mut(&Key::new()).unwrap().contents = Contents::Whole;
        Self { io, server, log }
    }

    fn step(&mut self, rng: &mut Rng, now: u64) {
        let Self { io, server: Server { replicas, participant, .. }, .. } = self;
        let replica = replicas.get_mut(&Key::new()).unwrap();
        let range = any_range(rng);
        match rng.u8(..20) {
            0 => {
                io.disk.write(vec![deletion_of(Table::Current, &range)]);
                for chunk in
                    copy_of(rng, &range, now).chunk_by(|one, next| one.key.first() == next.key.first())
                {
                    participant.restore(io, replica, None, chunk);
                }
            }
            1 => participant.fill(io, replica, &copy_of(rng, &range, now), Timestamp::ZERO),
            2..5 => {
                let (key, mut batch) = (any_key(rng), Vec::new());
                let at = newest(io, &key).map(|version| version.at).unwrap_or_default();
                collect_tombstone(io, replica, &key, at, &mut batch);
                io.disk.write(batch);
            }
            5..10 => {
                let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
                let at = Timestamp(rng.u64(now / 2..2 * now));
                check_scan(&mut participant.tombstone_runs, io.disk.store(), &range, direction, at);
            }
            _ => {
                let (key, at) = (any_key(rng), if rng.bool() { now } else { rng.u64(1..=now) });
                participant.apply(io, replica, &any_version(rng, key, at), None);
            }
        }
    }
}

/// Among them are the empty key, and keys that follow each other with no room between.
fn all_keys() -> impl Iterator<Item = Key> {
    let pairs = (0..15).flat_map(|byte| [vec![byte], vec![byte, 0]]);
    [Vec::new()].into_iter().chain(pairs).map(Key::from)
}

fn any_key(rng: &mut Rng) -> Key {
    rng.choice(Vec::from_iter(all_keys())).unwrap()
}

fn any_range(rng: &mut Rng) -> KeyRange {
    let (one, other) = (any_key(rng), any_key(rng));
    if one < other { KeyRange::new(one, other) } else { KeyRange { start: other, ..KeyRange::ALL } }
}

fn any_version(rng: &mut Rng, key: Key, at: u64) -> Row {
    let version = Version { generation: (rng.u8(..6) == 0).into(), ..Version::tombstone(Timestamp(at)) };
    Row { key, version, value: Value::new() }
}

/// Up to two versions of each key, the newer first.
fn copy_of(rng: &mut Rng, range: &KeyRange, now: u64) -> Vec<Row> {
    let mut rows = Vec::new();
    for key in all_keys().filter(|key| range.contains(key)) {
        let at = rng.u64(2..=now);
        rows.extend((0..rng.u64(..=2)).map(|back| any_version(rng, key.clone(), at - back)));
    }
    rows
}

#[test]
fn no_power_cut_leaves_a_run_that_hides_a_key() {
    let mut hopped_after_restarts = 0;
    for seed in 0..100 {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let mut node = Node::start(&mut rng, Log::default());
        for now in 2..400 {
            node.step(&mut rng, now);
            if rng.u8(..30) == 0 {
                let written = node.log.lock().unwrap().len();
                node.log.lock().unwrap().truncate(written.saturating_sub(rng.usize(..10)));
                node = Node::start(&mut rng, node.log);
                let (runs, store) = (&mut node.server.participant.tombstone_runs, node.io.disk.store());
                hopped_after_restarts +=
                    check_scan(runs, store, &KeyRange::ALL, Direction::Descending, Timestamp::MAX);
            }
        }
    }
    assert!(hopped_after_restarts > 1000, "only {hopped_after_restarts} rows were hopped over");
}
