//! One large value that every node reads while it keeps changing.

use std::cell::RefCell;
use std::rc::Rc;

use rayon::prelude::*;
use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{Kind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, carries_any, get, heal, put};
use torc_sim::{CallId, Fate, Layout, Scenario};

const NODES: usize = 36;
const VALUE_BYTES: usize = 70_000;
const READS_PER_VERSION: usize = 100;

fn ring(seed: u64) -> Scenario {
    let mut ring = Scenario::calm(seed, Layout::even(NODES, 5), Tuning::default());
    ring.settle();
    ring
}

/// Writes a version, and has all nodes read for half a second.
fn publish(ring: &mut Scenario, version: usize) -> Vec<CallId> {
    let nodes = ring.running();
    let value = format!("{version}{}", " ".repeat(VALUE_BYTES));
    ring.submit(nodes[version], 0, Request::of([put("news", value)]), PROMISE);
    let read = |number: usize| {
        ring.run_for(SECOND / 2 / READS_PER_VERSION as u32);
        ring.submit(nodes[number % nodes.len()], 1, Request::of([get("news")]), PROMISE)
    };
    (0..READS_PER_VERSION).map(read).collect()
}

#[test]
fn no_node_sends_many_copies_of_a_version() {
    let mut ring = ring(1);
    publish(&mut ring, 0);
    let copies = Rc::new(RefCell::new([0; NODES]));
    let counted = copies.clone();
    ring.intercept(move |envelope| {
        let replies = envelope.packet.sizes().into_iter().filter(|(kind, _)| matches!(kind, Kind::Reply(_)));
        counted.borrow_mut()[envelope.from.0] += replies.map(|(_, bytes)| bytes / VALUE_BYTES).sum::<usize>();
        Fate::Deliver
    });
    let calls: Vec<_> = (1..=4).flat_map(|version| publish(&mut ring, version)).collect();
    ring.run_for(SECOND / 4);
    assert!(calls.iter().all(|&call| ring.time_to_answer(call).is_some()));
    assert!(copies.borrow().iter().all(|&sent| sent <= 4 * 5), "copies of four versions: {copies:?}");
    ring.judge().unwrap();
}

/// A reader whose nearest replica lacks the newest version asks another one again.
#[test]
fn it_is_seldom_sent_whole_although_two_replicas_miss_the_writes() {
    let mut ring = ring(1);
    let replicas = ring.settle().group_of("news").machines();
    let behind = Vec::from_iter(replicas.iter().copied().take(2));
    publish(&mut ring, 0);
    let sent = Rc::new(RefCell::new(Vec::new()));
    let noted = sent.clone();
    ring.intercept(move |envelope| {
        noted.borrow_mut().extend(envelope.packet.sizes());
        let is_write = carries_any(envelope, &[RequestKind::Prepare, RequestKind::Decide]);
        if is_write && behind.contains(&envelope.to) { Fate::Drop } else { Fate::Deliver }
    });
    let calls: Vec<_> = (1..=4).flat_map(|version| publish(&mut ring, version)).collect();
    ring.run_for(SECOND);
    assert!(calls.iter().all(|&call| ring.time_to_answer(call).is_some()));
    let count = |wanted: Kind, least: usize| {
        sent.borrow().iter().filter(|&&(kind, bytes)| kind == wanted && bytes >= least).count()
    };
    let whole = count(Kind::Reply(ReplyKind::Newest), VALUE_BYTES);
    let refetches = count(Kind::Request(RequestKind::Refetch), 0);
    heal(&mut ring);
    ring.judge().unwrap();
    assert!(whole <= 4 * 2, "too many copies of four versions: {whole} whole, for {refetches} refetches");
}

#[test]
fn its_readers_get_it_although_those_who_pass_it_on_vanish() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut ring = ring(seed);
        let replicas = ring.settle().group_of("news").machines();
        let mut packets = 0;
        ring.intercept(move |_| {
            packets += 1;
            [Fate::Drop, Fate::Hold, Fate::Echo].get(packets % 97).copied().unwrap_or(Fate::Deliver)
        });
        for version in 0..3 {
            publish(&mut ring, version);
            ring.release(|_| true);
        }
        // These are the first to have the next version, so all others are sent to them.
        heal(&mut ring);
        let (victims, others): (Vec<_>, Vec<_>) =
            ring.running().into_iter().partition(|node| node.0 < NODES / 2 && !replicas.contains(node));
        ring.call(others[0], Request::of([put("news", "x".repeat(VALUE_BYTES))]), PROMISE);
        for &via in victims.iter().cycle().take(READS_PER_VERSION) {
            ring.submit(via, 1, Request::of([get("news")]), PROMISE);
            ring.run_for(SECOND / 200);
        }
        victims.iter().for_each(|&node| ring.crash(node));
        let calls = Vec::from_iter(
            others.iter().map(|&via| ring.submit(via, 1, Request::of([get("news")]), PROMISE)),
        );
        ring.run_for(SECOND / 3);
        assert!(calls.iter().all(|&call| ring.time_to_answer(call).is_some()), "seed {seed}");
        assert!(ring.events().get(Event::ValuePassedOn) > 0);
        ring.run_for(PROMISE);
        ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// Anybody can write two texts to which a fast hash gives one name. These are such a pair for XXH3.
#[test]
fn it_is_not_mistaken_for_one_that_was_made_to_have_its_name() {
    let mut ring = ring(1);
    let nodes = ring.running();
    for (one, other) in [("paaa0", "9BWR1"), ("paaa1", "9BWR0")] {
        let value = format!("{:32}{one:64}{other}{}", "", " ".repeat(VALUE_BYTES));
        ring.call(nodes[0], Request::of([put("news", value)]), PROMISE);
        for &via in nodes.iter().cycle().take(READS_PER_VERSION) {
            ring.submit(via, 1, Request::of([get("news")]), PROMISE);
            ring.run_for(SECOND / 200);
        }
    }
    ring.run_for(SECOND);
    assert!(ring.events().get(Event::ValueReused) > 0);
    ring.judge().unwrap();
}
