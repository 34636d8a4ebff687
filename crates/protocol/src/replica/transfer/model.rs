//! Copies of two segments take versions in any order, pull from each other and collect garbage, a small step at a time.
//! Each must read like the true history wherever it claims to, and keep nothing but the live keys in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Poll;

use fastrand::Rng;

use super::chunks::next_chunk;
use super::failed::Failed;
use super::ingest::Ingest;
use crate::io::{Disk, Io, Precedence};
use crate::replica::gc::GarbageCollector;
use crate::replica::mvcc::layout::{parse, whole_buckets};
use crate::replica::mvcc::{history, versions};
use crate::replica::server::Server;
use crate::replica::state::{Contents, Replica};
use crate::replica::txn_manager::TxnManager;
use crate::types::memory_store::Memory;
use crate::types::packing::Packing;
use crate::types::{
    Direction, Incarnation, Instant, Key, KeyRange, LeaseId, NodeId, Peer, Sender, Table, Timestamp, Tuning,
    Value,
};
use crate::wire::{
    Ballot, Epoch, Merging, PullPosition, Reply, Row, TaskId, TxnId, Version, View, Watermarks,
};

const KEYS: [&[u8]; 7] = [b"", b"\0", b"a", b"b", b"b\0", b"b\0\0", b"c"];
/// The second segment begins at this one of the keys.
const BORDER: usize = 4;
const NODES: usize = 4;
const SECOND: u64 = 1 << 20;

struct Node {
    io: Io,
    server: Server,
    copies: [Copy; 2],
}

#[derive(Default)]
struct Copy {
    collector: GarbageCollector,
    /// With its source, and what that had been given when it began.
    pull: Option<(Ingest, usize, BTreeSet<Timestamp>)>,
    /// The writes that it must show, even above its resolved timestamp.
    given: BTreeSet<Timestamp>,
}

fn start_of(segment: usize) -> Key {
    Key::from_static(KEYS[segment * BORDER])
}

fn segment_of(row: &Row) -> usize {
    (row.key >= KEYS[BORDER]).into()
}

impl Node {
    fn new(rng: &mut Rng) -> Self {
        let peer = Peer { id: NodeId(0), address: (Ipv4Addr::LOCALHOST, 0).into() };
        let me = Sender { peer, incarnation: Incarnation(1) };
        let tuning =
            Tuning { chunk_rows: rng.usize(1..6), copy_bandwidth: 1, sample_bytes: 64, ..Tuning::default() };
        let disk = Disk::new(Box::new(Memory::default()), None, me.incarnation);
        let mut io = Io::new(me, tuning, rng.fork(), disk, TaskId(0), Instant(0), Timestamp::ZERO);
        let mut server = Server::load(&mut io);
        let border = start_of(1);
        for range in [KeyRange::new(Key::new(), border.clone()), KeyRange { start: border, ..KeyRange::ALL }]
        {
            let view = View {
                range,
                epoch: Epoch::default().next(),
                members: Vec::new(),
                merging: Merging::No,
                txn_gc_ts: Default::default(),
                ancestry: Default::default(),
                covers: Default::default(),
            };
            server.replicas.adopt(&mut io, &Arc::new(view));
        }
        Self { io, server, copies: Default::default() }
    }

    fn replica(&mut self, segment: usize) -> &mut Replica {
        self.server.replicas.get_mut(&start_of(segment)).unwrap()
    }

    fn give(&mut self, row: &Row) {
        let replica = self.server.replicas.get_mut(&row.key).unwrap();
        self.server.participant.apply(&mut self.io, replica, row, None);
        self.copies[segment_of(row)]
            .given
            .extend((replica.contents == Contents::Whole).then_some(row.version.at));
    }

    fn collect_garbage(&mut self, segment: usize) -> bool {
        self.copies[segment].collector.step(&mut self.io, &mut self.server, &start_of(segment))
    }

    fn read(&self, key: &Key, at: Timestamp) -> Option<Row> {
        let store = self.io.disk.store();
        let record = store.get(Table::Current, key)?;
        let newest = parse(&record).0.at;
        let record = if newest > at { history::as_of(store, key, newest, at)? } else { record };
        Some(Row { key: key.clone(), version: parse(&record).0, value: Version::strip(record) })
    }

    fn keys_in(&self, table: Table) -> Vec<Key> {
        let mut keys = Vec::new();
        self.io.disk.store().scan(table, &[], None, Direction::Ascending, &mut |key, _| {
            keys.push(Key::copy_from_slice(key));
            ControlFlow::Continue(())
        });
        keys
    }
}

struct Group {
    rng: Rng,
    now: Timestamp,
    truth: Vec<Row>,
    /// The first node gets every write sooner or later, and has its resolved timestamp from that.
    undelivered: Vec<Row>,
    nodes: Vec<Node>,
}

impl Group {
    fn new(mut rng: Rng) -> Self {
        let mut nodes: Vec<_> = (0..NODES).map(|_| Node::new(&mut rng)).collect();
        (0..2).for_each(|segment| nodes[0].replica(segment).contents = Contents::Whole);
        Self { rng, now: Timestamp(SECOND), truth: Vec::new(), undelivered: Vec::new(), nodes }
    }

    fn commit(&mut self) {
        self.now.0 += 1 + (self.rng.u64(..8 * SECOND) >> self.rng.u8(..10));
        let (at, key) =
            (self.now, Key::from_static(KEYS[self.rng.usize(..KEYS.len()).max(self.rng.usize(..4))]));
        let row = match self.rng.u8(..3) {
            0 => Row { key, version: Version::tombstone(at), value: Value::new() },
            _ => Row {
                key,
                version: Version { created: at, generation: 1, ..Version::tombstone(at) },
                value: at.0.to_string().into(),
            },
        };
        self.truth.push(row.clone());
        self.undelivered.push(row);
    }

    fn deliver(&mut self) {
        if !self.undelivered.is_empty() {
            let row = self.undelivered.remove(self.rng.usize(..self.undelivered.len()));
            self.nodes[0].give(&row);
        }
        let resolved_ts = self.undelivered.first().map_or(self.now, |row| row.version.at.previous());
        (0..2).for_each(|segment| {
            self.nodes[0].replica(segment).watermarks.resolved_ts = whole_buckets(resolved_ts)
        });
    }

    fn deliver_all(&mut self) {
        (0..=self.undelivered.len()).for_each(|_| self.deliver());
    }

    /// Nobody waits for the last node, which so falls behind what has been collected.
    fn raise_floors(&mut self, node: usize, segment: usize, lag: u64) {
        let members = self.nodes.iter_mut().enumerate().filter(|&(it, _)| it == node || it < NODES - 1);
        let resolved_ts =
            members.map(|(_, member)| member.replica(segment).watermarks.resolved_ts).min().unwrap();
        let replica = self.nodes[node].replica(segment);
        if replica.contents == Contents::Whole {
            let Watermarks { history_gc_ts, tombstone_gc_ts, .. } = &mut replica.watermarks;
            *history_gc_ts = whole_buckets(Timestamp(self.now.0.saturating_sub(lag))).max(*history_gc_ts);
            *tombstone_gc_ts = resolved_ts.min(*history_gc_ts).max(*tombstone_gc_ts);
        }
    }

    fn begin_pull(&mut self, node: usize, segment: usize, source: usize) {
        let (pull, given) = (Ingest::everything(), &self.nodes[source].copies[segment].given);
        self.nodes[node].copies[segment].pull = Some((pull, source, given.clone()));
    }

    /// Exchanges one chunk. Returns whether a pull is still under way.
    fn pull(&mut self, node: usize, segment: usize) -> bool {
        let key = &start_of(segment);
        let Some((mut pull, from, given)) = self.nodes[node].copies[segment].pull.take() else {
            return false;
        };
        if matches!(pull.position, PullPosition::Keys(..)) {
            self.start_over(node, segment);
        }
        if self.nodes[node].replica(segment).is_being_wiped() {
            self.nodes[node].collect_garbage(segment);
        }
        let Ok([Node { io, server, copies }, source]) = self.nodes.get_disjoint_mut([node, from]) else {
            return false;
        };
        let cursor = pull.cursor(io, server.replicas.get(key).unwrap(), 1, false).unwrap();
        match next_chunk(
            &mut source.io,
            source.server.replicas.get(key).unwrap(),
            &source.server.participant.range_tombstones,
            &cursor,
            Precedence::Bulk,
        ) {
            Reply::ChangeIndexTruncated => pull.begin_full_copy(),
            Reply::Chunk(chunk) => match pull.absorb(io, server, key, pull.open(*chunk).unwrap()) {
                Ok(false) => {}
                Ok(true) => {
                    copies[segment].given.extend(given);
                    return false;
                }
                Err(Failed) => return false,
            },
            _ => return false,
        }
        copies[segment].pull = Some((pull, from, given));
        true
    }

    fn pull_everything(&mut self, node: usize, segment: usize, source: usize) {
        self.begin_pull(node, segment, source);
        while self.pull(node, segment) {}
    }

    fn check(&mut self, node: usize, key: &Key, back: u64) {
        let (node, segment) = (&mut self.nodes[node], usize::from(*key >= KEYS[BORDER]));
        let Replica { contents: Contents::Whole, watermarks, .. } = *node.replica(segment) else { return };
        let at = Timestamp(self.now.0.saturating_sub(back)).max(watermarks.history_gc_ts);
        let writes = || self.truth.iter().rev().filter(|row| row.key == key && row.version.at <= at);
        // A resolved timestamp does not vouch for what a later version has made garbage.
        let is_garbage = writes()
            .any(|row| watermarks.resolved_ts < row.version.at && row.version.at <= watermarks.history_gc_ts);
        let is_due = |at| {
            if at <= watermarks.resolved_ts { !is_garbage } else { node.copies[segment].given.contains(&at) }
        };
        let due = writes().map(|row| row.version.at).find(|&at| is_due(at));
        let mut allowed = writes().filter(|row| Some(row.version.at) >= due);
        let is_right = match node.read(key, at) {
            Some(found) => allowed.any(|row| (row.version, &row.value) == (found.version, &found.value)),
            None => {
                due.is_none()
                    || allowed
                        .any(|row| !row.version.is_live() && row.version.at <= watermarks.tombstone_gc_ts)
            }
        };
        assert!(
            is_right,
            "{key:?} at {at:?} is {:?}, with {due:?} due and {watermarks:?}",
            node.read(key, at)
        );
    }

    fn step(&mut self, history: u64) {
        let (node, segment, lag) = (self.rng.usize(..NODES), self.rng.usize(..2), self.rng.u64(..=history));
        match self.rng.u8(..40) {
            0..4 => self.commit(),
            4..8 => self.deliver(),
            8..12 if !self.truth.is_empty() => {
                let back = self.rng.usize(..self.truth.len().min(30));
                self.nodes[node].give(&self.truth[self.truth.len() - 1 - back]);
            }
            12 => self.raise_floors(node, segment, history + lag),
            13..17 => _ = self.nodes[node].collect_garbage(segment),
            17..20 if node > 0 && self.nodes[node].copies[segment].pull.is_none() => {
                let source = self.rng.usize(..NODES);
                self.begin_pull(node, segment, source);
            }
            20 if node == NODES - 1 && self.rng.u8(..4) == 0 => self.wipe(node, segment),
            _ => _ = self.pull(node, segment),
        }
        for (key, back) in KEYS.into_iter().flat_map(|key| [(key, lag), (key, 4 * lag)]) {
            self.check(node, &Key::from_static(key), back);
        }
    }

    fn wipe(&mut self, node: usize, segment: usize) {
        let wiped = &mut self.nodes[node];
        while wiped.replica(segment).contents != Contents::Nothing {
            wiped.server.drop_contents(&mut wiped.io, &start_of(segment));
            wiped.collect_garbage(segment);
        }
        self.start_over(node, segment);
    }

    /// A copy that is replaced owes nothing any more, not even to those who are pulling from it.
    fn start_over(&mut self, node: usize, segment: usize) {
        self.nodes[node].copies[segment] = Copy::default();
        let pulls = self.nodes.iter_mut().filter_map(|other| other.copies[segment].pull.as_mut());
        pulls.filter(|(_, source, _)| *source == node).for_each(|(.., given)| given.clear());
    }

    fn settle(&mut self) {
        self.now.0 += 2 * SECOND;
        self.deliver_all();
        let copies = || (0..NODES).flat_map(|node| [(node, 0), (node, 1)]);
        copies().for_each(|(node, segment)| self.pull_everything(node, segment, 0));
        // One copy is made between the rise of its source's GC timestamps and the collection.
        self.raise_floors(0, 1, 0);
        self.wipe(NODES - 1, 1);
        self.pull_everything(NODES - 1, 1, 0);
        for (node, segment) in copies() {
            self.raise_floors(node, segment, 0);
            while self.nodes[node].collect_garbage(segment) {}
        }
        let last: BTreeMap<_, _> = self.truth.iter().map(|row| (row.key.clone(), row.version)).collect();
        let live: Vec<_> = last.keys().filter(|key| last[*key].is_live()).cloned().collect();
        for node in &self.nodes {
            assert_eq!(node.keys_in(Table::Current), live);
            assert!(live.iter().all(|key| node.read(key, self.now).unwrap().version == last[key]));
            assert!(node.keys_in(Table::Sample).iter().all(|key| live.contains(key)));
            let timelines = [Table::History, Table::ChangeIndex, Table::Deletions];
            assert_eq!(timelines.map(|table| node.keys_in(table).len()), [0; _]);
        }
    }
}

#[test]
fn copies_read_like_the_true_history_and_keep_nothing_else() {
    for seed in 0..48 {
        println!("seed {seed}");
        let mut group = Group::new(Rng::with_seed(seed));
        (0..3000).for_each(|_| group.step(SECOND << (seed % 8)));
        group.settle();
    }
}

#[test]
fn a_full_copy_may_change_its_source_after_any_chunk() {
    let mut changes = 0;
    for seed in 0..48 {
        println!("seed {seed}");
        let mut group = Group::new(Rng::with_seed(seed));
        for _ in 0..3000 {
            group.step(SECOND << (seed % 8));
            let (node, segment, source) =
                (group.rng.usize(..NODES), group.rng.usize(..2), group.rng.usize(..NODES));
            let theirs = group.nodes[source].copies[segment].given.clone();
            if let Some((pull, from, given)) = &mut group.nodes[node].copies[segment].pull
                && pull.is_half_way()
                && source != node
            {
                (*from, *given) = (source, theirs);
                changes += 1;
            }
        }
        group.settle();
    }
    assert!(changes > 1000, "only {changes} changes");
}

#[test]
fn a_source_that_is_replaced_between_two_chunks_gives_no_resolved_ts() {
    let mut group = Group::new(Rng::with_seed(0));
    [1, 2].into_iter().for_each(|behind| group.pull_everything(behind, 0, 0));
    (0..100).for_each(|_| group.commit());
    group.deliver_all();
    group.pull_everything(3, 0, 0);

    group.begin_pull(1, 0, 3);
    assert!(group.pull(1, 0));
    group.wipe(3, 0);
    group.pull_everything(3, 0, 2);
    while group.pull(1, 0) {}
    assert_eq!(group.nodes[1].replica(0).watermarks.resolved_ts, Timestamp::ZERO);
}

/// A stale read names the resolved timestamp, so a copy must not stay at a version that was replaced before that.
#[test]
fn a_pull_of_a_time_that_the_source_has_collected_brings_the_later_versions() {
    let mut group = Group::new(Rng::with_seed(0));
    let mut times = Vec::new();
    for value in ["first", "second", "third"] {
        let version = Version { created: group.now, generation: 1, ..Version::tombstone(group.now) };
        group.undelivered.push(Row { key: Key::from_static(b"a"), version, value: value.into() });
        group.now.0 += 4 * SECOND;
        group.deliver_all();
        times.push(whole_buckets(group.now.previous()));
        if value == "first" {
            group.pull_everything(1, 0, 0);
        }
    }
    group.raise_floors(0, 0, 0);
    while group.nodes[0].collect_garbage(0) {}

    group.nodes[1].copies[0].pull = Some((Ingest::recent(times[1]), 0, BTreeSet::new()));
    while group.pull(1, 0) {}
    assert!(group.nodes[1].replica(0).watermarks.resolved_ts >= times[1]);
    assert_eq!(group.nodes[1].read(&Key::from_static(b"a"), group.now).unwrap().value, "third");
}

#[test]
fn a_thin_copy_that_is_filled_at_the_second_try_lists_every_change_that_it_claims_to() {
    let mut group = Group::new(Rng::with_seed(0));
    let (thin, behind, former) = (1, 2, 3);
    [thin, former].into_iter().for_each(|node| group.pull_everything(node, 0, 0));
    group.nodes[thin].replica(0).thin_cursor = Some(Timestamp(8 * SECOND));
    let version = Version { created: group.now, generation: 1, ..Version::tombstone(group.now) };
    let keys = ["a", "b"].map(Key::from);
    group.undelivered.extend(keys.iter().map(|key| Row { key: key.clone(), version, value: Value::new() }));
    group.now.0 += 4 * SECOND;
    group.deliver_all();
    group.pull_everything(behind, 0, 0);
    let first = &mut group.nodes[0];
    first.io.tuning.chunk_rows = 1;
    let collected = &mut first.replica(0).watermarks;
    (collected.history_gc_ts, collected.tombstone_gc_ts) = (collected.resolved_ts, collected.resolved_ts);

    group.begin_pull(thin, 0, 0);
    assert!(group.pull(thin, 0));
    group.pull_everything(thin, 0, behind);
    group.pull_everything(former, 0, thin);
    assert!(keys.iter().all(|key| group.nodes[former].read(key, group.now).is_some()));
}

#[test]
fn a_packed_value_with_a_lease_counts_as_it_was_written() {
    let mut group = Group::new(Rng::with_seed(0));
    let node = &mut group.nodes[0];
    let sizes = [(1, 9000), (2, 5000)].map(|(generation, length)| {
        let value = Packing::Always.pack(&vec![0; length]).unwrap();
        let at = Timestamp(generation * SECOND);
        let version =
            Version { at, created: Timestamp(SECOND), generation, lease: LeaseId(1), is_packed: true };
        node.give(&Row { key: "a".into(), version, value });
        node.replica(0).stats.bytes / 1000
    });
    assert_eq!(sizes, [9, 5]);
}

/// A merge can end the wipe after any of its steps.
#[test]
fn an_open_record_stays_in_memory_for_as_long_as_it_is_on_the_disk() {
    let mut node = Node::new(&mut Rng::with_seed(0));
    let (key, id) = (start_of(0), TxnId { at: Timestamp(SECOND), nonce: 0 });
    let replica = node.server.replicas.get_mut(&key).unwrap();
    replica.contents = Contents::Whole;
    node.server.manager.on_ballot(&mut node.io, replica, id, &key, Ballot::default(), Some(Arc::default()));
    assert!(TxnManager::load(&node.io).is_open(id));
    while node.replica(0).contents != Contents::Nothing {
        node.server.drop_contents(&mut node.io, &key);
        assert!(node.server.manager.is_open(id) || !TxnManager::load(&node.io).is_open(id));
        node.collect_garbage(0);
    }
    assert!(!node.server.manager.is_open(id));
}

#[test]
fn a_full_copy_gets_a_key_that_is_overwritten_between_two_chunks() {
    let mut group = Group::new(Rng::with_seed(0));
    let row = |key: &'static str, at| {
        let version = Version { created: at, generation: 1, ..Version::tombstone(at) };
        Row { key: key.into(), version, value: Value::new() }
    };
    group.undelivered.extend(["a", "b"].map(|key| row(key, group.now)));
    group.now.0 += 4 * SECOND;
    group.deliver_all();
    group.nodes[0].io.tuning.chunk_rows = 1;
    group.begin_pull(1, 0, 0);
    while group.nodes[1].keys_in(Table::Current).is_empty() {
        assert!(group.pull(1, 0));
    }

    group.nodes[0].give(&row("b", group.now));
    group.now.0 += 4 * SECOND;
    group.raise_floors(0, 0, 0);
    while group.nodes[1].replica(0).contents != Contents::Whole {
        assert!(group.pull(1, 0));
    }
    assert_eq!(group.nodes[1].keys_in(Table::Current), ["a", "b"]);
}

#[test]
fn a_pass_for_a_missed_repair_brings_no_deleted_key_back() {
    for seed in 0..48 {
        println!("seed {seed}");
        let mut group = Group::new(Rng::with_seed(seed));
        for round in 1..30 {
            (0..100).for_each(|_| group.step(SECOND << (seed % 8)));
            group.nodes[0].replica(round % 2).repair_round = Timestamp(round as u64);
        }
        group.settle();
        assert!(group.nodes.iter_mut().all(|node| node.replica(1).repair_round == Timestamp(29)));
    }
}

/// The copy is a former member's, a newcomer's or a thin member's, and has got so many chunks when its source is repaired.
#[test]
fn no_copy_is_finished_without_the_rows_of_a_repair_that_it_has_missed() {
    for (is_thin, chunks) in [(false, 99), (false, 8), (true, 2)] {
        let mut group = Group::new(Rng::with_seed(0));
        if is_thin {
            group.pull_everything(1, 0, 0);
            group.nodes[1].replica(0).thin_cursor = Some(Timestamp(4 * SECOND));
        }
        let version = Version { created: group.now, generation: 1, ..Version::tombstone(group.now) };
        let row = |key: u8| Row { key: Key::from(vec![b'a', key]), version, value: Value::new() };
        group.undelivered.extend((1..20).map(row));
        group.now.0 += 4 * SECOND;
        group.deliver_all();
        group.nodes[0].io.tuning.chunk_rows = 1;
        group.begin_pull(1, 0, 0);
        (0..chunks).for_each(|_| _ = group.pull(1, 0));
        assert!(group.nodes[1].read(&row(1).key, group.now).is_some());

        let Node { io, server, .. } = &mut group.nodes[0];
        let repaired = server.replicas.get_mut(&start_of(0)).unwrap();
        server.participant.store(io, repaired, &row(0), None);
        assert!(repaired.note_compared(io, group.now, KeyRange::ALL));
        if !group.pull(1, 0) {
            group.begin_pull(1, 0, 0);
        }
        while group.pull(1, 0) {
            let node = &mut group.nodes[1];
            assert!(!is_thin || node.replica(0).is_thin() || node.keys_in(Table::Current).len() == 20);
        }
        assert_eq!(group.nodes[1].keys_in(Table::Current).len(), 20);
        assert_eq!(group.nodes[1].replica(0).repair_round, group.now);
    }
}

#[test]
fn a_full_member_does_not_catch_up_without_a_repair_that_it_has_missed() {
    for (bytes, fits_the_reserve) in [(10, true), (3 << 20, false)] {
        let (mut group, key) = (Group::new(Rng::with_seed(0)), &start_of(0));
        let version = Version { created: group.now, generation: 1, ..Version::tombstone(group.now) };
        group.now.0 += 4 * SECOND;
        group.deliver_all();
        group.pull_everything(1, 0, 0);
        let [source, full] = group.nodes.get_disjoint_mut([0, 1]).unwrap();
        let Server { replicas, participant, .. } = &mut source.server;
        let repaired = replicas.get_mut(key).unwrap();
        let row = Row { key: "a".into(), version, value: vec![0; bytes].into() };
        participant.store(&mut source.io, repaired, &row, None);
        assert!(repaired.note_compared(&mut source.io, group.now, KeyRange::ALL));

        for (quota, must_succeed) in [(1, fits_the_reserve), (u64::MAX, true)] {
            full.io.disk.note_holdings(1000, quota);
            let mut pull = Ingest::recent(Timestamp::MAX);
            pull.has_its_past = true;
            let mut outcome = Ok(false);
            while let Ok(false) = outcome {
                let cursor = pull.cursor(&full.io, full.server.replicas.get(key).unwrap(), 1, false).unwrap();
                let reply = next_chunk(
                    &mut source.io,
                    repaired,
                    &participant.range_tombstones,
                    &cursor,
                    Precedence::Bulk,
                );
                let Reply::Chunk(chunk) = reply else { panic!("{reply:?}") };
                outcome = pull.absorb(&mut full.io, &mut full.server, key, pull.open(*chunk).unwrap());
            }
            assert_eq!(
                outcome.is_ok(),
                full.read(&row.key, group.now).is_some(),
                "it would vote without the key"
            );
            assert_eq!(outcome.is_ok(), must_succeed);
        }
    }
}

#[test]
fn a_round_of_repair_counts_only_for_a_copy_that_was_compared_in_all_its_keys() {
    let Node { io, server, .. } = &mut Node::new(&mut Rng::with_seed(0));
    let (replica, round) = (server.replicas.get_mut(&start_of(0)).unwrap(), Timestamp(1));
    let (first, rest) = replica.range.split_after(&Key::from("a"), Direction::Ascending);
    assert!(!replica.note_compared(io, round, rest.clone()));
    assert!(replica.note_compared(io, round, first));
    assert!(!replica.note_compared(io, round.next(), rest.clone()));
    assert_eq!(replica.repair_round, Timestamp::ZERO);
    assert!(replica.note_compared(io, round, rest));
    assert_eq!(Server::load(io).replicas.get(&start_of(0)).unwrap().repair_round, round);
}

#[test]
fn the_newest_version_of_a_busy_second_is_found_in_steps() {
    const ROWS: usize = 150_000;
    let Node { io, server, .. } = &mut Node::new(&mut Rng::with_seed(0));
    let (replica, mut batch) = (server.replicas.get_mut(&start_of(0)).unwrap(), Vec::new());
    for number in 0..ROWS {
        let version = Version::tombstone(Timestamp(SECOND + number as u64));
        let row = Row { key: format!("{number:06}").into(), version, value: Value::new() };
        versions::index(replica, &row, &mut batch);
    }
    io.disk.write(batch);
    // After a restart it knows only of that second's first version.
    replica.note_version(io, &"000000".into(), Timestamp(SECOND));
    let mut search = Default::default();
    let newest = loop {
        let before = io.disk.store().visits();
        let polled = replica.newest_versions(io, &mut search);
        assert!(io.disk.store().visits() - before < ROWS / 2, "one turn passes most of the rows");
        if let Poll::Ready(newest) = polled {
            break newest;
        }
    };
    assert_eq!(newest[0].key, "149999");
}
