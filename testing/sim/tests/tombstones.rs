//! What a page costs follows its limit, however many tombstones lie before its rows.

use std::ops::Range;

use torc_checker::{Outcome, Read, Request, Response, Span, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, SECOND, put};
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const LIMIT: usize = 5;
/// For each of three replicas: the page, and a bounded number of tombstones at each end of a tombstone run.
const FEW_KEYS: usize = 3 * (LIMIT + 2 * 32);
const KEYS: u32 = 4000;

fn key(number: u32) -> String {
    format!("k{number:04}")
}

fn span(numbers: Range<u32>) -> Span {
    Span::new(key(numbers.start), key(numbers.end))
}

fn ask(ring: &mut Scenario, request: impl FnMut(usize) -> Request) -> Response {
    let deadline = ring.now() + PROMISE;
    ring.insist(VIA, deadline, request).expect("the call should succeed in time")
}

fn fill(ring: &mut Scenario, numbers: Range<u32>) {
    let now = ring.now();
    ask(ring, |attempt| Request::of(numbers.clone().map(|n| put(&key(n), format!("{n} {attempt} {now:?}")))));
}

fn delete(ring: &mut Scenario, numbers: Range<u32>) {
    ask(ring, |_| Request::of([Step::Delete(span(numbers.clone()))]));
}

fn filled_ring() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    fill(&mut ring, 0..KEYS);
    ring.settle();
    ring
}

fn first_page() -> Read {
    Read { limit: Some(LIMIT), ..Read::of(span(0..KEYS)) }
}

/// The page's first key, the whole response, and how many keys the replicas went through.
fn read(ring: &mut Scenario, page: Read) -> (String, Response, usize) {
    ring.run_for(SECOND / 5);
    let before = ring.keys_scanned();
    let response = ask(ring, |_| Request::of([Step::Read(page.clone())]));
    (response.answers[0].entries()[0].key.clone(), response, ring.keys_scanned() - before)
}

#[track_caller]
fn assert_cheap(ring: &mut Scenario, page: Read, first: u32) -> Response {
    let (found, response, scanned) = read(ring, page);
    assert_eq!(found, key(first));
    assert!(scanned <= FEW_KEYS, "a page of {LIMIT} went through {scanned} keys");
    response
}

#[test]
fn even_the_first_page_after_a_great_delete_is_cheap() {
    let mut ring = filled_ring();
    [1000..2000, 0..1000, 2100..KEYS].into_iter().for_each(|numbers| delete(&mut ring, numbers));
    assert_cheap(&mut ring, first_page(), 2000);
    assert_cheap(&mut ring, Read { descending: true, ..first_page() }, 2099);

    fill(&mut ring, 700..701);
    assert_cheap(&mut ring, first_page(), 700);
    ring.judge().unwrap();
}

#[test]
fn the_head_of_a_queue_stays_cheap_to_read_and_to_take() {
    const TAKEN: u32 = 20;
    let mut ring = filled_ring();
    let mut earlier = None;
    for head in (TAKEN..KEYS / 2).step_by(TAKEN as usize) {
        let before = ring.keys_scanned();
        delete(&mut ring, 0..head);
        let scanned = ring.keys_scanned() - before;
        assert!(scanned < 5 * FEW_KEYS, "taking {TAKEN} went through {scanned} keys");
        let revision = assert_cheap(&mut ring, first_page(), head).revision;
        if let Some(revision) = earlier.replace(revision) {
            assert_cheap(&mut ring, Read { revision: Some(revision), ..first_page() }, head - TAKEN);
        }
    }
    ring.judge().unwrap();
}

#[test]
fn after_a_restart_only_the_first_reader_walks_the_tombstones() {
    let mut ring = filled_ring();
    delete(&mut ring, 0..3000);
    for node in ring.running() {
        ring.crash(node);
        ring.start(node);
        ring.settle();
    }
    read(&mut ring, first_page());
    assert_cheap(&mut ring, first_page(), 3000);
}

/// With so few rows in a reply, these tombstones take as many replies as a million do by default.
#[test]
fn the_first_page_after_a_restart_is_in_time_however_many_keys_were_deleted() {
    let mut ring = filled_ring();
    delete(&mut ring, 0..KEYS - 10);
    ring.retune(|tuning| tuning.page_rows = 8);
    let page = || Request::of([Step::Read(first_page())]);
    ring.run_for(SECOND);
    assert!(matches!(ring.call(VIA, page(), SECOND), Outcome::Answered(_)), "it is slow without a restart");

    for node in ring.running() {
        ring.crash(node);
        ring.start(node);
        ring.settle();
    }
    let began = ring.now();
    let is_answered = matches!(ring.call(VIA, page(), PROMISE), Outcome::Answered(_));
    let took = ring.now() - began;
    assert!(is_answered || took > PROMISE - SECOND, "it has failed after only {took:?}");
    assert!(matches!(ring.call(VIA, page(), PROMISE), Outcome::Answered(_)), "a retry fails too");
    assert!(is_answered, "the first read after the restart has timed out");
}

#[test]
fn a_key_that_is_written_among_tombstones_is_found_after_a_power_cut() {
    let mut ring = filled_ring();
    delete(&mut ring, 0..3000);
    for first in [2500, 1500, 1499, 0] {
        fill(&mut ring, first..first + 1);
        let nodes = ring.running();
        nodes.iter().for_each(|&node| ring.crash(node));
        nodes.iter().for_each(|&node| ring.start(node));
        ring.settle();
        assert_eq!(read(&mut ring, first_page()).0, key(first));
    }
    ring.judge().unwrap();
}
