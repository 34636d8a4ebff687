//! A node with hundreds of seats must not drown in its own repairs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::Request;
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Processor, Scenario, Topology};

fn ring_of_small_segments(nodes: usize) -> Scenario {
    let mut ring = Scenario::calm(0, Layout::even(3, 3), small_and_forgetful());
    for batch in 0..100 {
        write(&mut ring, MachineId(1), |attempt| {
            Request::of((0..8).map(|n| put(&format!("m{batch:03}{n}"), format!("{attempt} {n:0300}"))))
        });
    }
    assert!(ring.settle().groups.len() > 128);
    for _ in 3..nodes {
        ring.add_machine();
    }
    ring
}

#[test]
fn a_node_tries_only_a_few_failed_catch_ups_again_at_a_time() {
    let mut ring = ring_of_small_segments(3);
    let questions = Rc::new(Cell::new(0));
    let counted = questions.clone();
    lose(&mut ring, move |it| {
        let asked = it.kinds().filter(|&kind| kind == RequestKind::SourceStatus.into()).count();
        counted.set(counted.get() + asked);
        asked > 0
    });
    ring.crash(MachineId(0));
    ring.start(MachineId(0));
    ring.run_for(2 * PROMISE);
    questions.set(0);
    ring.run_for(PROMISE);
    assert!((1..1500).contains(&questions.get()), "it asked {} times in ten seconds", questions.get());
    heal(&mut ring);
    let whole = ring.await_that(PROMISE / 2, |world| {
        let topology = Topology::of(world);
        topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, 3))
    });
    whole.unwrap();
}

#[test]
fn small_segments_are_spread_over_the_nodes() {
    let mut ring = ring_of_small_segments(6);
    ring.run_for(12 * PROMISE);
    let groups = Topology::of(&ring).groups;
    let seats = |node| groups.iter().filter(|group| group.machines().contains(&node)).count();
    let seats = Vec::from_iter(ring.running().into_iter().map(seats));
    assert!(seats.iter().all(|&it| it > groups.len() / 4), "the nodes have {seats:?} seats");
}

/// Each node gets a small part of a core, which is plenty for the idle ring.
fn comes_back_on_slow_processors(fault: impl Fn(&mut Scenario)) {
    let mut ring = ring_of_small_segments(6);
    ring.run_for(SECOND);
    let cost = Duration::from_millis(3);
    ring.processor =
        Some(Processor { packet: cost / 4, message: cost, client_request: cost, kilobyte: cost });
    ring.run_for(PROMISE / 2);
    fault(&mut ring);
    let whole = ring.await_that(30 * PROMISE, |world| {
        let topology = Topology::of(world);
        topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, 3))
    });
    whole.unwrap();
    write(&mut ring, MachineId(4), |attempt| Request::of([put("m0500", attempt.to_string())]));
}

#[test]
fn slow_nodes_get_over_a_pause() {
    comes_back_on_slow_processors(|ring| {
        ring.pause(MachineId(0));
        ring.run_for(PROMISE);
        ring.resume(MachineId(0));
    });
}

#[test]
fn slow_nodes_get_over_a_death() {
    comes_back_on_slow_processors(|ring| ring.destroy(MachineId(0)));
}

#[test]
fn slow_nodes_get_over_a_kill_of_all() {
    comes_back_on_slow_processors(|ring| {
        let nodes = ring.running();
        nodes.iter().for_each(|&node| ring.kill(node));
        nodes.iter().for_each(|&node| ring.start(node));
    });
}

/// Every node that hears no majority keeps asking the same few members.
fn pause_a_group_among_spares(cost: Duration) {
    let mut ring = Scenario::calm(0, Layout::even(60, 3), Tuning::default());
    ring.refuses_when_cut_off = true;
    let members = ring.settle().groups[0].machines();
    ring.processor =
        Some(Processor { packet: cost / 4, message: cost, client_request: cost, kilobyte: cost });
    ring.run_for(PROMISE);
    write(&mut ring, MachineId(50), |attempt| Request::of([put("before", attempt.to_string())]));
    members.iter().for_each(|&node| ring.pause(node));
    ring.run_for(2 * PROMISE);
    members.iter().for_each(|&node| ring.resume(node));
    ring.run_for(6 * PROMISE);
    write(&mut ring, MachineId(50), |attempt| Request::of([put("after", attempt.to_string())]));
}

#[test]
fn a_crowd_of_spares_lets_a_slow_group_come_back() {
    pause_a_group_among_spares(Duration::from_millis(3));
}

#[test]
fn a_crowd_of_spares_lets_a_very_slow_group_come_back() {
    pause_a_group_among_spares(Duration::from_millis(6));
}

#[test]
fn one_slow_member_does_not_hold_up_the_replacement_of_a_dead_one() {
    let mut ring = Scenario::calm(0, Layout::even(9, 5), Tuning::default());
    let [dead, .., slow] = ring.settle().group_of("a").machines()[..] else { unreachable!("five members") };
    // What it sends in each tenth of a second is let go later and later, so that it never seems silent.
    let (held, mut queue) = (Rc::new(Cell::new(0_usize)), std::collections::VecDeque::new());
    let counted = held.clone();
    ring.intercept(move |it| {
        counted.set(counted.get() + usize::from(it.from == slow && it.to != slow));
        if it.from == slow && it.to != slow { torc_sim::Fate::Hold } else { torc_sim::Fate::Deliver }
    });
    for tick in 0..500 {
        ring.run_for(SECOND / 10);
        queue.push_back(held.take());
        if tick % 5 != 0 || tick >= 250 {
            let left = Cell::new(queue.pop_front().unwrap());
            ring.release(|_| left.replace(left.get().saturating_sub(1)) > 0);
        }
        if tick == 380 {
            ring.crash(dead);
        }
    }
    assert!(
        !Topology::of(&ring).group_of("a").machines().contains(&dead),
        "it still has its seat after 12 s"
    );
}

/// Anti-entropy and the collector load their rows from the disk, and each load wakes maintenance.
#[test]
fn a_load_from_the_disk_costs_no_look_at_every_segment() {
    let mut ring = ring_of_small_segments(3);
    let segments = Topology::of(&ring).groups.len() as u64;
    let looks = |ring: &Scenario| ring.node(MachineId(0)).expect("it runs").count_looks();
    ring.running().into_iter().for_each(|node| ring.shrink_cache(node, 1.0));
    let (before, began) = (looks(&ring), ring.now());
    for round in 0..300 {
        let key = format!("m{:03}{}", round % 100, round % 8);
        write(&mut ring, MachineId(1), |attempt| Request::of([put(&key, format!("{round} {attempt:0300}"))]));
    }
    let each = (looks(&ring) - before) / segments / (ring.now() - began).as_secs();
    assert!(each < 400, "it has looked at each of {segments} segments {each} times a second");
}
