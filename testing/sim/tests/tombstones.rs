//! What a page costs follows its limit, however many tombstones lie before its rows.

use std::ops::Range;

use torc_checker::{Outcome, Read, Request, Response, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::keys::Key;
use torc_sim::script::{PROMISE, SECOND, drop_of, put, small_and_forgetful};
use torc_sim::{Layout, MachineId, Scenario, Topology};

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

#[test]
fn neither_a_drop_nor_the_pages_after_it_nor_its_collection_go_through_its_keys() {
    let mut ring = filled_ring();
    let before = ring.keys_scanned();
    [0..2000, 2100..KEYS]
        .into_iter()
        .for_each(|numbers| _ = ask(&mut ring, |_| drop_of(span(numbers.clone()))));
    assert_eq!(ring.keys_scanned(), before);
    assert_cheap(&mut ring, first_page(), 2000);
    assert_cheap(&mut ring, Read { descending: true, ..first_page() }, 2099);
    fill(&mut ring, 700..701);
    assert_cheap(&mut ring, first_page(), 700);

    let before = ring.keys_scanned();
    ring.run_for(Tuning::default().history + 60 * SECOND);
    assert!(ring.keys_scanned() - before <= FEW_KEYS, "{} keys", ring.keys_scanned() - before);
    assert_eq!(stored_keys(&ring), Vec::from_iter([700].into_iter().chain(2000..2100)));
    ring.judge().unwrap();
}

/// Those of which any disk has a version.
fn stored_keys(ring: &Scenario) -> Vec<u32> {
    let nodes = Vec::from_iter(ring.running().into_iter().filter_map(|id| ring.node(id)));
    (0..KEYS)
        .filter(|&n| nodes.iter().any(|node| node.newest_version(&Key::from(key(n))).is_some()))
        .collect()
}

#[test]
fn dropped_segments_stay_readable_for_a_hold_and_then_merge() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), small_and_forgetful());
    fill(&mut ring, 0..400);
    assert!(ring.settle().groups.len() > 8);
    let held = read(&mut ring, first_page()).1.revision;
    ring.hold(VIA, held);
    ask(&mut ring, |_| drop_of(span(0..399)));
    ring.run_for(30 * SECOND);
    assert_eq!(
        read(&mut ring, Read { revision: Some(held), ..Read::of(span(0..KEYS)) }).1.answers[0]
            .entries()
            .len(),
        400
    );

    ring.run_for(torc_protocol::api::HOLD_LASTS);
    let merged = ring.await_that(300 * SECOND, |world| match Topology::of(world).groups.len() {
        1 => Ok(()),
        segments => Err(format!("there are still {segments} segments")),
    });
    merged.unwrap();
    assert_eq!(stored_keys(&ring), [399]);
    ring.judge().unwrap();
}

#[test]
fn a_key_that_is_made_again_stays_absent_in_between_once_the_range_tombstone_is_collected() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), small_and_forgetful());
    fill(&mut ring, 0..3);
    ask(&mut ring, |_| drop_of(span(0..2)));
    ring.run_for(2 * SECOND);
    let between = read(&mut ring, first_page()).1.revision;
    ring.hold(VIA, between);
    fill(&mut ring, 0..1);
    ring.run_for(60 * SECOND);
    assert_eq!(stored_keys(&ring), [0, 2]);
    assert_eq!(read(&mut ring, Read { revision: Some(between), ..first_page() }).0, key(2));
    ring.judge().unwrap();
}

#[test]
fn a_late_copy_of_a_drop_deletes_no_later_write() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), small_and_forgetful());
    fill(&mut ring, 0..3);
    let since = read(&mut ring, first_page()).1.revision;
    let request = Request::of([Step::Drop { span: span(0..KEYS), since }]);
    ask(&mut ring, |_| request.clone());
    fill(&mut ring, 7..8);
    for _ in 0..30 {
        assert_eq!(ring.call(VIA, request.clone(), PROMISE), Outcome::Refused);
        ring.run_for(SECOND);
    }
    assert_eq!(read(&mut ring, first_page()).0, key(7));
}
