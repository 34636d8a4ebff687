//! A data folder is copied, and the copy is started while the original's process still exists.

use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

use crate::crash_loops::ring_with_slow_copies;

fn start_copy_of(ring: &mut Scenario, original: MachineId) -> MachineId {
    let image = ring.copy_disk(original).expect("it has a disk");
    let site = ring.site(original);
    let copy = ring.add_machine_at(site);
    ring.roll_back(copy, image);
    ring.start(copy);
    copy
}

fn votes(ring: &Scenario, node: MachineId) -> bool {
    ring.report(node).is_some_and(|report| report.seats.iter().any(|seat| seat.voting))
}

fn runs(ring: &Scenario, node: MachineId) -> bool {
    ring.running().contains(&node)
}

#[test]
fn a_run_that_gets_its_seat_back_knows_what_its_copy_voted_for() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let machines = [0, 1, 2, 3, 4].map(MachineId);
    let [a, b, c, d, original] = machines;
    let (informed, ignorant) = ([a, b], [c, d]);
    ring.settle();
    write(&mut ring, a, |attempt| Request::of([put("k", format!("old {attempt}"))]));
    ring.run_for(3 * SECOND);
    ring.pause(original);
    let copy = start_copy_of(&mut ring, original);
    assert!(ring.step_until(PROMISE, |ring| votes(ring, copy)));

    lose(&mut ring, move |it| ignorant.contains(&it.from) != ignorant.contains(&it.to));
    write(&mut ring, a, |attempt| Request::of([put("k", format!("new {attempt}"))]));
    ring.run_for(SECOND);
    ring.crash(copy);

    // The original hears everyone, but the two pairs cannot tell each other anything.
    lose(&mut ring, move |it| {
        it.from != original && it.to != original && informed.contains(&it.from) != informed.contains(&it.to)
    });
    let epoch_at = |ring: &Scenario, node| ring.report(node).expect("it runs").seats[0].epoch;
    let copys_epoch = epoch_at(&ring, a);
    ring.resume(original);
    assert!(ring.step_until(PROMISE, |ring| epoch_at(ring, original) > copys_epoch));

    // Now it makes a majority with the two that missed the write, and that majority moves on.
    lose(&mut ring, move |it| informed.contains(&it.from) != informed.contains(&it.to));
    ring.call(c, Request::of([put("other", "raises their level")]), 2 * SECOND);
    ring.run_for(3 * SECOND);
    heal(&mut ring);
    ring.run_for(60 * SECOND);
    for via in machines {
        assert!(matches!(ring.call(via, Request::of([get("k")]), PROMISE), Outcome::Answered(_)));
    }
    ring.judge().unwrap();
}

#[test]
fn a_copy_of_a_running_node_stops_and_changes_nothing() {
    for seed in 0..8 {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
        ring.settle();
        let views = ring.events().get(Event::ViewChosen);
        let copy = start_copy_of(&mut ring, MachineId(4));
        for n in 0..600 {
            let step = if n % 10 == 0 { put("k", n.to_string()) } else { get("k") };
            let nodes = ring.running();
            ring.submit(nodes[n % nodes.len()], n, Request::of([step]), 2 * SECOND);
            ring.run_for(Duration::from_millis(5));
        }
        ring.run_for(PROMISE);
        assert!(!runs(&ring, copy) && votes(&ring, MachineId(4)));
        assert_eq!(ring.events().get(Event::ViewChosen), views);
        ring.judge().unwrap();
    }
}

#[test]
fn a_node_that_wakes_to_find_its_copy_seated_stops() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let original = MachineId(4);
    ring.settle();
    ring.pause(original);
    let copy = start_copy_of(&mut ring, original);
    assert!(ring.step_until(PROMISE, |ring| votes(ring, copy)));
    ring.resume(original);
    ring.run_for(PROMISE);
    assert!(!runs(&ring, original) && votes(&ring, copy));
}

/// Neither can ask the other, so they go on taking the seat in turns.
#[test]
fn two_runs_that_cannot_talk_do_not_stop_repairs() {
    let (mut ring, members) = ring_with_slow_copies();
    let (dead, original) = (members[0], members[4]);
    let copy = start_copy_of(&mut ring, original);
    lose(&mut ring, move |it| [it.from, it.to].iter().all(|end| [original, copy].contains(end)));
    ring.destroy(dead);
    ring.run_for(90 * SECOND);
    assert!(!Topology::of(&ring).group_of("m").holding_machines().contains(&dead));
}

/// No view names either of them, so they can only hear of each other from their peers.
#[test]
fn of_two_runs_of_a_spare_one_stops() {
    for seed in 0..16 {
        let mut ring = Scenario::calm(seed, Layout::even(30, 5), Tuning::default());
        let members = ring.settle().group_of("k").machines();
        let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("25 are spares");
        let copy = start_copy_of(&mut ring, spare);
        ring.run_for(PROMISE);
        assert_ne!(runs(&ring, spare), runs(&ring, copy), "seed {seed}");
    }
}

/// The original is cut off from its copy alone, or from the copy and some of the members.
#[test]
fn writes_go_on_beside_two_runs_that_cannot_talk() {
    for companions in [None, Some(1), Some(2)] {
        let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
        let members = ring.settle().group_of("k").machines();
        let original = members[4];
        let copy = start_copy_of(&mut ring, original);
        let side = members[4 - companions.unwrap_or(0)..].to_vec();
        lose(&mut ring, move |it| match companions {
            None => [it.from, it.to].iter().all(|end| [original, copy].contains(end)),
            Some(_) => side.contains(&it.from) != side.contains(&it.to),
        });
        for n in 0..150 {
            let deadline = ring.now() + SECOND;
            let request = |attempt| Request::of([put("k", format!("{n} {attempt}"))]);
            assert!(ring.insist(members[2], deadline, request).is_some(), "with {companions:?}, write {n}");
            ring.run_for(SECOND / 5);
        }
        heal(&mut ring);
        ring.run_for(2 * PROMISE);
        assert_ne!(runs(&ring, original), runs(&ring, copy));
        ring.judge().unwrap();
    }
}

/// The copy may lack what the original has voted for, and the original cannot know that the copy has not voted since.
#[test]
fn an_even_partition_just_after_a_copy_is_seated_stops_writes_only_while_it_lasts() {
    let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
    let settled = ring.settle().group_of("k").clone();
    let members = settled.machines();
    let original = members[4];
    let copy = start_copy_of(&mut ring, original);
    lose(&mut ring, move |it| [it.from, it.to].iter().all(|end| [original, copy].contains(end)));
    assert!(ring.step_until(PROMISE, |ring| Topology::of(ring).group_of("k").epoch > settled.epoch));

    let side = members[2..].to_vec();
    lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    let is_written = |ring: &mut Scenario, via: MachineId, within: Duration| {
        let now = ring.now();
        ring.insist(via, now + within, |attempt| Request::of([put("k", format!("{now:?} {attempt}"))]))
            .is_some()
    };
    assert!(!is_written(&mut ring, members[0], 5 * SECOND) && !is_written(&mut ring, members[2], 5 * SECOND));
    heal(&mut ring);
    assert!(is_written(&mut ring, members[0], 3 * SECOND));
    ring.judge().unwrap();
}
