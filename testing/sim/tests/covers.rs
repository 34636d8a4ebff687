//! A page of a long listing costs what the page costs, and needs only its own segment and one root.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Response, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_sim::script::{LOSING_NOTHING, Operator, PROMISE, SECOND, heal, lose, put, read, write};
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const ROWS: usize = 600;
const MAJORITY: usize = 2;

/// A listing under `log/`, in about seventy segments on twenty nodes.
struct Log {
    ring: Scenario,
    grows_upwards: bool,
    length: usize,
    calls: usize,
}

impl Log {
    fn new(seed: u64, grows_upwards: bool) -> Self {
        let tuning = Tuning {
            sample_bytes: 16,
            min_segment_bytes: 1024,
            max_segment_bytes: 1024,
            repair_after: 3600 * SECOND,
            history: 10 * SECOND,
            ..Tuning::default()
        };
        let ring = Scenario::calm(seed, Layout::even(20, 3), tuning);
        let mut log = Self { ring, grows_upwards, length: 0, calls: 0 };
        (0..ROWS / 20).for_each(|_| log.append(20));
        log.ring.run_for(60 * SECOND);
        assert!(log.ring.settle().groups.len() > 30);
        log
    }

    fn key(&self, age: usize) -> String {
        format!("log/{:05}", if self.grows_upwards { age } else { 99_999 - age })
    }

    fn next_node(&mut self) -> MachineId {
        self.calls += 1;
        let running = self.ring.running();
        running[self.calls % running.len()]
    }

    fn write(&mut self, keys: Vec<String>) {
        let (via, call) = (self.next_node(), self.calls);
        let row = |key: &String, attempt| put(key, format!("{key} {call:020} {attempt}"));
        write(&mut self.ring, via, |attempt| Request::of(keys.iter().map(|key| row(key, attempt))));
    }

    fn append(&mut self, rows: usize) {
        self.length += rows;
        self.write((self.length - rows..self.length).map(|age| self.key(age)).collect());
    }

    fn newest(&self) -> Read {
        Read { limit: Some(2), descending: self.grows_upwards, ..Read::of(Span::new("log/", "log0")) }
    }

    fn oldest(&self) -> Read {
        Read { descending: !self.grows_upwards, ..self.newest() }
    }

    fn ask(&mut self, via: MachineId, page: Read) -> Response {
        let call = self.ring.submit(via, 0, Request::of([Step::Read(page.clone())]), 2 * SECOND);
        self.ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
        match self.ring.outcome(call) {
            Some(Outcome::Answered(response)) => response.clone(),
            _ => panic!("{page:?} got no answer at {via:?}: {:?}", self.ring.trace_of(call)),
        }
    }

    fn read_until_covered(&mut self, page: Read) {
        for _ in 0..100 {
            self.ask(MachineId(0), page.clone());
            self.ring.run_for(SECOND / 10);
        }
        assert_eq!(self.open_covers(), 1);
    }

    fn open_covers(&self) -> usize {
        let reports = self.ring.running().into_iter().filter_map(|id| self.ring.report(id));
        let covers = reports.flat_map(|report| report.seats).flat_map(|seat| seat.covers);
        let mut open: Vec<_> =
            covers.filter(|cover| cover.is_open).map(|cover| (cover.range, cover.since)).collect();
        open.sort();
        open.dedup();
        open.len()
    }

    /// Seats move after a split. A reader that has just learned of a new member asks a reserve as well, in case that is
    /// still a learner. So this lets the reader learn the views, and waits until they have outlasted that probation.
    fn learn_views(&mut self, page: &Read) {
        let epochs = |ring: &Scenario| Vec::from_iter(Topology::of(ring).groups.iter().map(|it| it.epoch));
        for _ in 0..20 {
            let before = epochs(&self.ring);
            self.ask(MachineId(0), page.clone());
            self.ring.run_for(3 * SECOND);
            if epochs(&self.ring) == before {
                return;
            }
        }
        panic!("the views keep changing");
    }

    /// How many packets carry the reads of one page, from a node that knows the views.
    fn cost_of(&mut self, page: Read) -> usize {
        self.learn_views(&page);
        let packets = Rc::new(Cell::new(0));
        let counter = packets.clone();
        self.ring.intercept(move |packet| {
            counter.set(counter.get() + usize::from(packet.carries(RequestKind::Read)));
            Fate::Deliver
        });
        self.ask(MachineId(0), page);
        heal(&mut self.ring);
        packets.get()
    }

    /// Cuts off the majority of some segment in the middle, but no member of those at the `spared` keys.
    fn break_the_past(&mut self, spared: &[String]) -> Vec<MachineId> {
        let topology = Topology::of(&self.ring);
        let spared: Vec<_> = spared.iter().flat_map(|key| topology.group_of(key).machines()).collect();
        let groups = (100..ROWS - 100).map(|age| topology.group_of(&self.key(age)).machines());
        let others =
            groups.map(|members| Vec::from_iter(members.into_iter().filter(|it| !spared.contains(it))));
        let victims = others.max_by_key(Vec::len).expect("there are keys")[..MAJORITY].to_vec();
        let cut_off = victims.clone();
        lose(&mut self.ring, move |packet| cut_off.contains(&packet.from) || cut_off.contains(&packet.to));
        victims
    }
}

#[test]
fn pages_at_both_ends_ask_few_segments_and_outlast_the_past() {
    for (seed, grows_upwards) in [(0, true), (1, false)] {
        let mut log = Log::new(seed, grows_upwards);
        assert!(log.cost_of(log.newest()) > 4 * MAJORITY);
        // The root goes to the growing end, although the readers begin at the other.
        log.read_until_covered(log.oldest());
        assert!(log.cost_of(log.newest()) <= MAJORITY);
        assert!(log.cost_of(log.oldest()) <= 2 * MAJORITY);

        // The tail splits several times, while the past is rewritten and purged.
        for round in 0..10 {
            log.append(6);
            log.write(vec![log.key(300 + round)]);
            let purge = Request::of([Step::Delete(Span::key(&log.key(round)))]);
            write(&mut log.ring, MachineId(1), |_| purge.clone());
            log.ask(MachineId(0), log.newest());
        }
        log.append(3);
        log.ring.run_for(5 * SECOND);
        assert!(log.ring.events().get(Event::CoverSplit) > 0);
        assert!(log.cost_of(log.newest()) <= MAJORITY);
        // This page now crosses a border, and asks a few segments ahead.
        assert!(log.cost_of(log.oldest()) <= 8 * MAJORITY);

        // Most of these nodes have never read the listing, and their views of it are missing or out of date.
        let ends: Vec<_> = (0..13).chain(log.length - 3..=log.length).map(|age| log.key(age)).collect();
        let victims = log.break_the_past(&ends);
        for via in log.ring.running().into_iter().filter(|via| !victims.contains(via)) {
            let newest = log.key(log.length);
            log.length += 1;
            write(&mut log.ring, via, |attempt| Request::of([put(&newest, format!("{newest} {attempt}"))]));
            assert_eq!(log.ask(via, log.newest()).answers[0].entries()[0].key, newest);
            assert_eq!(log.ask(via, log.oldest()).answers[0].entries()[0].key, log.key(10));
        }
        log.ring.judge().unwrap();
    }
}

#[test]
fn the_segments_that_a_purge_has_emptied_are_merged_out_of_the_first_pages_way() {
    let mut log = Log::new(7, true);
    log.read_until_covered(log.oldest());
    let purge = Request::of([Step::Delete(Span::new("log/", log.key(ROWS / 3)))]);
    write(&mut log.ring, MachineId(1), |_| purge.clone());
    let purged = KeyRange::new("log/", log.key(ROWS / 3));
    let segments =
        |log: &Log| Topology::of(&log.ring).groups.iter().filter(|it| it.range.overlaps(&purged)).count();
    assert!(segments(&log) > 20);
    for _ in 0..120 {
        log.ask(MachineId(0), log.oldest());
        log.ring.run_for(5 * SECOND);
    }
    assert!(segments(&log) <= 3, "{} are left", segments(&log));
}

#[test]
fn a_later_page_needs_only_its_own_segment_even_without_a_cover() {
    let mut log = Log::new(2, true);
    let revision = log.ask(MachineId(0), log.newest()).revision;
    let later = Read { revision: Some(revision), span: Span::new("log/", log.key(ROWS - 5)), ..log.newest() };
    let victims = log.break_the_past(&[ROWS - 5, ROWS - 10].map(|age| log.key(age)));
    for via in log.ring.running().into_iter().filter(|via| !victims.contains(via)) {
        log.ask(via, later.clone());
    }
    assert_eq!(log.ring.events().get(Event::CoverOpened), 0);
}

#[test]
fn a_page_of_the_past_does_without_a_root_that_is_out_of_reach() {
    let mut log = Log::new(3, true);
    log.read_until_covered(log.newest());
    // A page that crossed a border would rightly cost more.
    let topology = Topology::of(&log.ring);
    let is_in_one_segment =
        |&end: &usize| topology.group_of(&log.key(end - 3)).range.contains(log.key(end).as_bytes());
    let end = (199..).find(is_in_one_segment).expect("segments have several rows");
    let past = Read { span: Span::new("log/", log.key(end)), ..log.newest() };
    assert!(log.cost_of(past.clone()) <= 2 * MAJORITY);

    let root = Topology::of(&log.ring).group_of("log/~").machines();
    let via = log.ring.running().into_iter().find(|via| !root.contains(via)).expect("there are twenty");
    log.ask(via, past.clone());
    // Nodes hold many segments, so the past is cut down to a part that can do without those of the root.
    let topology = Topology::of(&log.ring);
    let victims = root[..MAJORITY].to_vec();
    let is_served = |age: usize| {
        topology.group_of(&log.key(age)).machines().iter().filter(|node| victims.contains(node)).count()
            < MAJORITY
    };
    let first = (0..400).find(|&first| (first..first + 60).all(is_served)).expect("some part is served");
    let past = Read { span: Span::new(log.key(first), log.key(first + 60)), ..past };
    lose(&mut log.ring, move |packet| victims.contains(&packet.to));
    log.ask(via, past);
}

/// A reader beyond the cut may still be relying on the root, so no timeout may let a writer pass it by.
#[test]
fn nothing_is_written_under_a_cover_while_its_root_is_out_of_reach() {
    let mut log = Log::new(3, true);
    log.read_until_covered(log.newest());
    let topology = Topology::of(&log.ring);
    let root = topology.group_of("log/~").machines();
    let is_apart = |key: &String| topology.group_of(key).machines().iter().all(|node| !root.contains(node));
    let key = (0..ROWS).map(|age| log.key(age)).find(is_apart).expect("some segment shares no node with it");
    let via = topology.group_of(&key).machines()[0];
    lose(&mut log.ring, move |packet| root.contains(&packet.from) != root.contains(&packet.to));
    for attempt in 0..20 {
        let outcome = log.ring.call(via, Request::of([put(&key, format!("apart {attempt}"))]), PROMISE);
        assert!(!matches!(outcome, Outcome::Answered(_)), "attempt {attempt} has passed the root by");
    }
    heal(&mut log.ring);
    log.write(vec![key]);
    log.ring.judge().unwrap();
}

/// An open bug: a range without a majority is meant to stop only the requests for its own keys.
#[test]
#[should_panic(expected = "a healthy segment cannot be written while its cover's root is down")]
fn a_healthy_segment_is_written_while_the_root_of_its_cover_is_down() {
    let mut log = Log::new(3, true);
    log.read_until_covered(log.newest());
    let topology = Topology::of(&log.ring);
    let root = topology.group_of("log/~").machines();
    let is_apart = |key: &String| topology.group_of(key).machines().iter().all(|node| !root.contains(node));
    let key = (0..ROWS).map(|age| log.key(age)).find(is_apart).expect("some segment shares no node with it");
    root.iter().for_each(|&member| log.ring.crash(member));
    let (via, deadline) = (topology.group_of(&key).machines()[0], log.ring.now() + 6 * PROMISE);
    let written =
        log.ring.insist(via, deadline, |attempt| Request::of([put(&key, format!("down {attempt}"))]));
    assert!(written.is_some(), "a healthy segment cannot be written while its cover's root is down");
}

#[test]
fn a_cover_that_nobody_reads_is_closed_and_frees_its_writers() {
    let mut log = Log::new(4, true);
    log.read_until_covered(log.newest());
    log.ring.run_for(Duration::from_secs(600));
    assert_eq!(log.open_covers(), 0);
    // The first write at each node finds its cached view out of date.
    let late_write = |log: &mut Log, value: &str| {
        let key = log.key(100);
        write(&mut log.ring, MachineId(0), |attempt| Request::of([put(&key, format!("{value} {attempt}"))]));
        log.ring.events().get(Event::WriteCovered)
    };
    assert_eq!(late_write(&mut log, "one"), late_write(&mut log, "two"));
}

#[test]
fn a_range_with_many_writers_and_few_readers_gets_no_cover() {
    let mut log = Log::new(5, true);
    for step in 0..6000 {
        let request = match step % 200 {
            0 => Step::Read(log.newest()),
            _ => put(&log.key(step * 7 % ROWS), format!("{step:032}")),
        };
        let via = log.next_node();
        log.ring.submit(via, step, Request::of([request]), PROMISE);
        log.ring.run_for(SECOND / 200);
    }
    assert_eq!(log.ring.events().get(Event::WriteCovered), 0);
}

/// A view that is founded anew knows nothing of the cover, so its writers would pass the root by.
#[test]
fn a_recovery_closes_every_cover() {
    let mut log = Log::new(6, true);
    log.read_until_covered(log.newest());
    log.ring.recover(Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert_eq!(log.open_covers(), 0);
    assert_eq!(read(&mut log.ring, MachineId(0), Span::new("log/", "log0")).len(), ROWS);
}
