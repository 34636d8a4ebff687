//! What the nodes send for a segment that makes no progress does not grow with the number of things that wait for it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{Kind, MessageKind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const COMMITS: usize = 2000;
const BITS_A_SECOND: u64 = 10_000_000;

/// Five nodes with one segment, and a gateway.
fn ring_and_gateway() -> (Scenario, MachineId) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    // Checking thousands of locks after every turn would take minutes.
    ring.ignore_invariants();
    ring.settle();
    let gateway = ring.add_gateway_at(0);
    write(&mut ring, gateway, |attempt| Request::of([put("first", format!("first {attempt}"))]));
    (ring, gateway)
}

fn append(ring: &mut Scenario, via: MachineId, numbers: std::ops::Range<usize>) {
    for number in numbers {
        let entry = put(&format!("recent/{number:06}"), number.to_string());
        ring.submit(via, 1 + number, Request::of([entry]), PROMISE);
        ring.run_for(SECOND / 2000);
    }
}

fn lose_all(ring: &mut Scenario, kinds: &'static [Kind]) {
    lose(ring, |it| carries_any(it, kinds));
}

fn narrow_lines(ring: &mut Scenario) {
    ring.deepen_lines(SECOND / 10);
    ring.running().into_iter().for_each(|node| ring.limit_line(node, BITS_A_SECOND));
}

fn reboot(ring: &mut Scenario) {
    let nodes = ring.running();
    nodes.iter().for_each(|&node| ring.crash(node));
    nodes.iter().for_each(|&node| ring.start(node));
}

fn retained(ring: &Scenario) -> usize {
    ring.running().into_iter().filter_map(|it| ring.report(it)).map(|it| it.retained_commits).sum()
}

fn intents(ring: &Scenario) -> usize {
    ring.running().into_iter().filter_map(|it| ring.report(it)).map(|it| it.intents).sum()
}

/// For five seconds, no node's line carries more than a tenth of what it could in one direction, in both together.
fn assert_quiet(ring: &mut Scenario) {
    let bytes = |ring: &Scenario| Vec::from_iter(ring.running().iter().map(|&it| ring.bytes_on_line(it)));
    let (before, lookups) = (bytes(ring), ring.events().get(Event::LookupBegun));
    ring.run_for(5 * SECOND);
    let busiest = bytes(ring).iter().zip(before).map(|(now, before)| now - before).max().unwrap();
    let percent = 100 * 8 * busiest / 5 / BITS_A_SECOND;
    let lookups = (ring.events().get(Event::LookupBegun) - lookups) / 5;
    println!("{percent}% of a line, and {lookups} lookups a second");
    assert!(percent < 10 && lookups < 100, "{percent}% of a line, and {lookups} lookups a second");
}

fn assert_serves_and_finishes(ring: &mut Scenario) {
    let began = ring.now();
    write(ring, MachineId(1), |attempt| Request::of([put("last", format!("last {attempt}"))]));
    println!("it serves after {:?}", ring.now() - began);
    let time_left = began + PROMISE - ring.now();
    let finished = ring.await_that(time_left, |world| {
        let reports = world.running().into_iter().filter_map(|it| world.report(it));
        let left: usize = reports.map(|it| it.retained_commits + it.intents).sum();
        (left == 0).then_some(()).ok_or_else(|| format!("{left} commits are unfinished"))
    });
    finished.unwrap();
    println!("all is finished after {:?}", ring.now() - began);
}

/// The gateway's last word is lost, so the managers recover commits that the members have applied already. The members can
/// confirm those only once anti-entropy has passed them, and that is held up.
fn ring_with_retained_commits() -> Scenario {
    let (mut ring, gateway) = ring_and_gateway();
    lose_all(&mut ring, &[Kind::Request(RequestKind::Pull), Kind::Message(MessageKind::TxnFinished)]);
    append(&mut ring, gateway, 0..COMMITS);
    ring.run_for(SECOND);
    ring.crash(gateway);
    ring.run_for(2 * PROMISE);
    assert!(retained(&ring) >= 3 * COMMITS, "only {} are retained", retained(&ring));
    narrow_lines(&mut ring);
    ring
}

#[test]
fn retained_commits_leave_the_links_to_anti_entropy() {
    let mut ring = ring_with_retained_commits();
    assert_quiet(&mut ring);
    heal(&mut ring);
    assert_serves_and_finishes(&mut ring);
}

#[test]
fn a_range_with_thousands_of_retained_commits_serves_soon_after_a_reboot() {
    let mut ring = ring_with_retained_commits();
    heal(&mut ring);
    reboot(&mut ring);
    assert_serves_and_finishes(&mut ring);
    read(&mut ring, MachineId(0), Span::new("recent/", "recent0"));
    ring.judge().unwrap();
}

#[test]
fn retained_commits_leave_the_links_to_catch_ups() {
    let mut ring = ring_with_retained_commits();
    lose_all(&mut ring, &[Kind::Request(RequestKind::SourceStatus)]);
    reboot(&mut ring);
    ring.run_for(SECOND);
    assert_quiet(&mut ring);
    heal(&mut ring);
    assert_serves_and_finishes(&mut ring);
}

#[test]
fn recoveries_leave_the_links_to_catch_ups() {
    let (mut ring, gateway) = ring_and_gateway();
    lose_all(&mut ring, &[Kind::Reply(ReplyKind::Prepared), Kind::Request(RequestKind::PromiseVotes)]);
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    append(&mut ring, gateway, 0..COMMITS);
    ring.crash(gateway);
    ring.run_for(SECOND / 5);
    assert!(intents(&ring) >= COMMITS, "only {} intents", intents(&ring));
    narrow_lines(&mut ring);
    lose_all(&mut ring, &[Kind::Request(RequestKind::SourceStatus)]);
    reboot(&mut ring);
    ring.run_for(SECOND);
    assert_quiet(&mut ring);
    heal(&mut ring);
    assert_serves_and_finishes(&mut ring);
}

/// Promise 5 does not depend on how many older commits are waiting in the same segment.
#[test]
fn an_orphan_does_not_queue_behind_retained_commits() {
    let mut ring = ring_with_retained_commits();
    let gateway = ring.add_gateway_at(1);
    write(&mut ring, gateway, |attempt| Request::of([put("second", format!("second {attempt}"))]));
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    lose_all(&mut ring, &[Kind::Request(RequestKind::Pull), Kind::Reply(ReplyKind::Prepared)]);
    ring.submit(gateway, 0, Request::of([put("orphan", "left")]), PROMISE);
    ring.run_for(SECOND / 5);
    ring.crash(gateway);
    assert!(intents(&ring) > 0);
    lose_all(&mut ring, &[Kind::Request(RequestKind::Pull)]);
    assert!(ring.step_until(PROMISE / 2, |ring| intents(ring) == 0), "its key is still locked");
}

/// A member has been away, so nothing was collected, and it has to fetch many pages of records.
fn learner_behind_a_pile_of_records() -> (Scenario, MachineId, MachineId) {
    let (mut ring, gateway) = ring_and_gateway();
    // A page then has 48 records.
    ring.retune(|tuning| tuning.chunk_rows = 4);
    let learner = MachineId(4);
    ring.crash(learner);
    append(&mut ring, gateway, 0..500);
    ring.run_for(SECOND);
    (ring, gateway, learner)
}

fn votes(ring: &Scenario, node: MachineId) -> bool {
    let topology = Topology::of(ring);
    topology.voters(topology.group_of("recent/")).contains(&node)
}

#[test]
fn a_catch_up_keeps_its_progress_through_lost_pages() {
    let (mut ring, _, learner) = learner_behind_a_pile_of_records();
    // After every third page of a source, none arrives for longer than one download keeps asking.
    let pages = Rc::new(RefCell::new(BTreeMap::<MachineId, usize>::new()));
    let counted = pages.clone();
    ring.intercept(move |it| {
        let mut counted = counted.borrow_mut();
        let (count, is_page) = (counted.entry(it.from).or_default(), it.carries(ReplyKind::TxnStatePage));
        *count += usize::from(is_page);
        if is_page && *count > 3 { Fate::Drop } else { Fate::Deliver }
    });
    ring.start(learner);
    for _ in 0..8 {
        ring.run_for(8 * SECOND);
        pages.borrow_mut().clear();
    }
    assert!(votes(&ring, learner), "it begins anew each time");
}

#[test]
fn a_catch_up_does_not_chase_new_records() {
    let (mut ring, gateway, learner) = learner_behind_a_pile_of_records();
    // Each page takes so long that the clients have added more than it holds.
    ring.intercept(|it| if it.carries(ReplyKind::TxnStatePage) { Fate::Hold } else { Fate::Deliver });
    ring.start(learner);
    for round in 0..100 {
        append(&mut ring, gateway, 500 + 150 * round..500 + 150 * (round + 1));
        ring.run_for(SECOND / 8);
        ring.release(|_| true);
        if votes(&ring, learner) {
            return;
        }
    }
    panic!("it has no vote after 20 s");
}

/// An overloaded node lowers its rate for copies about so far. The rows are to scale: 16 in a chunk, and 400 a second.
#[test]
fn anti_entropy_keeps_up_with_a_busy_segment_at_the_lowest_rate_for_copies() {
    let (mut ring, gateway) = ring_and_gateway();
    ring.retune(|tuning| (tuning.copy_bandwidth, tuning.chunk_rows) = (2 << 20, 16));
    for batch in 0..400 {
        let entries = (0..40).map(|n| put(&format!("recent/{batch:03}{n:02}"), format!("{batch} {n}")));
        ring.submit(gateway, 1 + batch, Request::of(entries), PROMISE);
        ring.run_for(SECOND / 10);
    }
    let Outcome::Answered(now) = ring.call(gateway, Request::of([put("now", "now")]), PROMISE) else {
        panic!("the write has failed");
    };
    for node in ring.running() {
        let resolved_ts = ring.report(node).unwrap().seats.iter().map(|seat| seat.resolved_ts).min().unwrap();
        let lag = (now.revision.cast_unsigned() - resolved_ts.0) / 1_000_000;
        assert!(lag < 10, "{node:?} is {lag} s behind");
    }
}
