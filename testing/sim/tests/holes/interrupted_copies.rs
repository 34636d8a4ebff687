//! A copy that takes long must neither be thrown away for a passing reason, nor wait for one that matters less.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use torc_checker::Request;
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::report::{CopyReport, Purpose};
use torc_sim::scenes::{first_scene, scenes};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

use crate::crash_loops::{ring_with_slow_copies_and, seeded_ring_with_slow_copies};

/// Of the segment of `ring_with_slow_copies_and`.
const BULK: u64 = 830_000;

fn is_repaired(ring: &Scenario) -> bool {
    let topology = Topology::of(ring);
    let group = topology.group_of("m");
    group.holding_machines().iter().all(|machine| ring.running().contains(machine))
}

/// The first two dead members' seats are filled in place. No thin member can take the third one's.
#[test]
fn wrong_suspicions_do_not_make_a_repair_start_again() {
    for deaths in [1, 3] {
        let tuning = Tuning { suspect_rate: 0.05, reboot_grace: SECOND, ..Tuning::default() };
        let (mut ring, members) = ring_with_slow_copies_and(tuning);
        let before = ring.events().get(Event::BytesCopied);
        for &dead in &members[..deaths] {
            let site = ring.site(dead);
            ring.add_machine_at(site);
            ring.destroy(dead);
            ring.run_for(4 * SECOND);
        }
        for _ in 0..120 {
            ring.run_for(SECOND);
            if is_repaired(&ring) {
                break;
            }
        }
        let copies = (ring.events().get(Event::BytesCopied) - before) as f64 / BULK as f64;
        assert!(is_repaired(&ring) && copies < 1.3 * deaths as f64, "{copies} copies for {deaths} deaths");
    }
}

/// Another would offer the seat to a second node.
#[test]
fn a_steward_that_is_wrongly_suspected_keeps_its_job() {
    for seed in 0..24 {
        let tuning = Tuning { suspect_rate: 0.1, reboot_grace: SECOND, ..Tuning::default() };
        let (mut ring, members) = seeded_ring_with_slow_copies(seed, tuning);
        let (before, site) = (ring.events().get(Event::BytesCopied), ring.site(members[0]));
        ring.add_machine_at(site);
        ring.destroy(members[0]);
        ring.run_for(6 * PROMISE);
        let copies = (ring.events().get(Event::BytesCopied) - before) as f64 / BULK as f64;
        assert!(is_repaired(&ring) && copies < 1.1, "seed {seed}: {copies} copies");
    }
}

/// A newcomer has just begun to copy a segment for balance, at a few rows a second.
fn ring_that_balances_slowly(seed: u64, chunk_rows: usize) -> (Scenario, MachineId, CopyReport) {
    let tuning = Tuning { copy_bandwidth: 500, chunk_rows, ..small_and_forgetful() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    for batch in 0..4 {
        let row = |attempt, n| put(&format!("k{batch}/{n}"), format!("{attempt} {batch} {n:040}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..32).map(|n| row(attempt, n))));
    }
    ring.settle();
    let newcomer = ring.add_machine();
    assert!(ring.step_until(6 * PROMISE, |ring| !copies(ring, newcomer).is_empty()));
    let copy = copies(&ring, newcomer).remove(0);
    assert_eq!(copy.purpose, Purpose::Balance);
    (ring, newcomer, copy)
}

fn copies(ring: &Scenario, node: MachineId) -> Vec<CopyReport> {
    ring.report(node).expect("it runs").copies
}

fn assert_gives_way((mut ring, newcomer, first): (Scenario, MachineId, CopyReport)) {
    let members = Topology::of(&ring).group_of("k0").machines();
    ring.leave(members[(usize::from(first.arc) + 1) % 5]);
    ring.run_for(3 * SECOND);
    let copy = copies(&ring, newcomer).into_iter().find(|copy| copy.start == first.start);
    assert_eq!(copy.map(|copy| copy.purpose), Some(Purpose::Leave), "the copy for balance goes on");
}

#[test]
fn a_copy_for_balance_gives_way_to_a_leave_from_the_same_segment() {
    assert_gives_way(first_scene(|seed| {
        Some(ring_that_balances_slowly(seed, 2)).filter(|it| is_offered_first(&it.2))
    }));
}

#[test]
#[should_panic(expected = "the copy for balance goes on")]
fn a_copy_for_balance_gives_way_although_the_leaver_offers_other_segments_first() {
    let rings = scenes(|seed| Some(ring_that_balances_slowly(seed, 2)).filter(|it| !is_offered_first(&it.2)));
    rings.take(20).for_each(assert_gives_way);
}

/// The newcomer has room for only two of the leaver's segments at a time, and is offered the lowest two first.
fn is_offered_first(copy: &CopyReport) -> bool {
    copy.start[..] <= b"k0/2"[..]
}

/// A chunk for balance is charged for its rows too, and the charge holds up the node's other copies.
#[test]
fn one_chunk_for_balance_does_not_keep_a_repair_waiting() {
    let (mut ring, _, first) = ring_that_balances_slowly(1, 16);
    ring.run_for(SECOND);
    let members = Topology::of(&ring).group_of("k0").machines();
    ring.destroy(members[(usize::from(first.arc) + 1) % 5]);
    let began = ring.now();
    ring.settle();
    assert!(ring.now() - began < 60 * SECOND, "the repair took {:?}", ring.now() - began);
}

/// A source charges a move for balance for each search of the history, far beyond the bytes that it sends.
#[test]
fn a_source_does_not_make_a_repair_pay_for_its_moves_for_balance() {
    let tuning =
        Tuning { copy_bandwidth: 1000, chunk_rows: 4, history: 3600 * SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    for version in 0..3 {
        let row = |attempt, n| put(&format!("k{n:03}"), format!("{attempt} {version} {n:040}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..100).map(|n| row(attempt, n))));
    }
    let dead = ring.settle().group_of("k").machines()[4];
    ring.add_machine();
    ring.run_for(6 * PROMISE);
    ring.destroy(dead);
    let began = ring.now();
    ring.settle();
    assert!(ring.now() - began < 60 * SECOND, "the repair took {:?}", ring.now() - began);
}

/// The cause of seed 1360's failure. The restarted member lacks nothing, but needs many chunks to find that out.
#[test]
fn a_catch_up_that_fetches_nothing_does_not_queue_behind_other_copies() {
    // In a quarter of all seeds it meets no queue.
    (1..=6).for_each(catch_up_beside_a_repair);
}

/// Within one site the two hundred round trips take next to no time, so the limit is on the waits alone.
fn catch_up_beside_a_repair(seed: u64) {
    let tuning = Tuning { copy_bandwidth: 500, chunk_rows: 4, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    let [via, _, dead, restarted, behind] = ring.settle().group_of("k").machines()[..] else {
        panic!("there are five")
    };
    ring.kill(behind);
    // Without anti-entropy none of these writes is resolved, so a catch-up has to compare them all.
    lose(&mut ring, |it| it.carries(RequestKind::Pull));
    for batch in 0..8 {
        let row = |attempt, n| put(&format!("k{batch}/{n}"), format!("{attempt} {batch} {n:040}"));
        write(&mut ring, via, |attempt| Request::of((0..50).map(|n| row(attempt, n))));
    }
    ring.run_for(SECOND);
    ring.kill(restarted);
    ring.destroy(dead);
    ring.start(behind);
    ring.start(restarted);
    ring.run_for(3 * SECOND);
    heal(&mut ring);
    let votes =
        |ring: &Scenario| ring.report(restarted).expect("it runs").seats.iter().all(|seat| seat.voting);
    assert!(!votes(&ring));
    assert!(ring.step_until(SECOND, votes), "the group is still without a majority");
    write(&mut ring, via, |attempt| Request::of([put("k", attempt.to_string())]));
    ring.judge().unwrap();
}

/// Each chunk takes its source eight seconds to make up for, as it would with a crowd of other pullers.
#[test]
fn a_copy_does_not_queue_at_one_source_while_others_are_idle() {
    let tuning = Tuning { copy_bandwidth: 1000, chunk_bytes: 1000, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(6, 5) }, tuning);
    for n in 0..12 {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(&format!("m{n}"), format!("{n} {attempt:8000}"))])
        });
    }
    let members = ring.settle().group_of("m").machines();
    let sources = Rc::new(RefCell::new(BTreeSet::new()));
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one has no seat");
    ring.destroy(members[0]);
    assert!(ring.step_until(PROMISE, |ring| Topology::of(ring).group_of("m").thin_machines() == [spare]));
    ring.run_for(70 * SECOND);
    let noted = sources.clone();
    lose(&mut ring, move |it| {
        if it.from == spare && it.carries(RequestKind::Pull) {
            noted.borrow_mut().insert(it.to);
        }
        false
    });
    ring.run_for(60 * SECOND);
    assert!(!copies(&ring, spare).is_empty(), "the copy should still be under way");
    assert!(sources.borrow().len() > 1, "only {sources:?} has been asked");
    assert!(ring.step_until(60 * SECOND, is_repaired), "the copy has begun anew");
    ring.assert_equal_copies();
}
